// Copies one snapshot to a repository, which is another object store, and from there into an empty database.
// Objects keep their keys, so the backups of a repository share them. A backup exists once its record does.
#pragma once

#include "proto/backup.pb.h"
#include "storage/database.hpp"

namespace splitplan {

struct BackupResult {
    std::string backup_id;
    uint64_t snapshot_id = 0;
    uint64_t object_count = 0;
    uint64_t copied_object_count = 0;
    uint64_t copied_bytes = 0;
};

/// What CreateBackup does with the objects that the repository's latest backup has verified.
enum class SharedObjectCheck : uint8_t { kExistence, kContent };

/// Pins the head and copies the objects that `repository` lacks or holds corrupted. Safe to interrupt and to run
/// concurrently with anything.
BackupResult CreateBackup(Database& database, ObjectStore& repository, SharedObjectCheck check);

/// Returns the ids in order of creation.
std::vector<std::string> ListBackupIds(ObjectStore& repository);

proto::BackupRecord ReadBackupRecord(ObjectStore& repository, const std::string& backup_id);

/// Reads every object of a backup. Throws OBJECT_NOT_FOUND or CORRUPT_OBJECT.
BackupResult VerifyBackup(ObjectStore& repository, const std::string& backup_id);

/// Throws INVALID_ARGUMENT, and changes nothing, if the database has a commit or a restore of another backup has copied
/// all its objects. Coordinators refuse calls until it has finished. Safe to repeat after a failure.
BackupResult RestoreBackup(ObjectStore& repository, const std::string& backup_id, Catalog& catalog,
                           ObjectStore& object_store);

}  // namespace splitplan
