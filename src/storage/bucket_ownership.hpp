// Ties a bucket to one database, or marks it as a location of backups. See docs/storage-format.md.
#pragma once

#include "catalog/catalog.hpp"
#include "object_store/object_store.hpp"

namespace splitplan {

inline constexpr const char* kBackupPrefix = "backups/";

/// Throws INVALID_ARGUMENT if the bucket belongs to another database than the catalog, whose head is `head`, and
/// OBJECT_NOT_FOUND if it holds no database. `head` must be a commit. Changes nothing.
void CheckBucketOwner(Catalog& catalog, ObjectStore& object_store, const proto::CommitRecord& head);

/// Like CheckBucketOwner, and then stores the database's id wherever it is missing. Returns the id.
std::string ClaimBucket(Catalog& catalog, ObjectStore& object_store, const proto::CommitRecord& head);

std::string MakeDatabaseIdKey(const std::string& database_id);

/// Returns true if an endpoint has `database_id`. The empty string matches any id.
bool HasDatabaseId(ObjectStore& object_store, const std::string& database_id = "");

/// Gives the bucket a new id, unless it has one. A catalog that is restored from the bucket takes that id.
void InitializeDatabaseId(ObjectStore& object_store);

/// Returns a transaction that applies only to a catalog with `database_id`.
EtcdTransaction MakeDatabaseTransaction(const std::string& database_id);

/// Throws INVALID_ARGUMENT if the bucket is a location of backups, which a database's collection would delete.
void RequireNoBackups(ObjectStore& object_store);

/// Throws INVALID_ARGUMENT if `repository` holds a database. Otherwise no database can use it afterwards.
void ClaimBackupLocation(ObjectStore& repository);

}  // namespace splitplan
