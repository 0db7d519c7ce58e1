#include "storage/bucket_ownership.hpp"

#include <algorithm>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "storage/commit_log.hpp"

namespace splitplan {
namespace {

/// Catalog::ClearDatabase deletes it, so a restored catalog takes the id of its bucket.
constexpr const char* kCatalogIdKey = "database/id";
constexpr const char* kIdPrefix = "database_id/";
constexpr const char* kCatalogClusterPrefix = "catalog_clusters/";
constexpr const char* kBackupMarkerKey = "backups/location";

/// Release 0.1.0 let a database start in a bucket with backups.
bool IsBackupLocation(ObjectStore& object_store) {
    return !object_store.ListObjects(kBackupPrefix, "").empty() && CommitLog(object_store).ListPositions({}).empty();
}

/// Returns true if `head` was committed to this bucket. Manifest keys are random, but a backup has them too.
bool HoldsCommit(ObjectStore& object_store, const proto::CommitRecord& head) {
    if (const auto is_equal = CommitLog(object_store).CompareWithRecord(head)) {
        return *is_equal;
    }
    const std::string& key = head.snapshot().manifest_key();
    return (object_store.HasObject(key) || !object_store.ListObjectsAtAllEndpoints(key).empty()) &&
           !IsBackupLocation(object_store);
}

/// Returns true if `head` or its parent has a record, as every swap of the head requires. A manifest alone can be a
/// delayed write to a bucket that has replaced the commit's.
bool HoldsRecentRecord(ObjectStore& object_store, const proto::CommitRecord& head) {
    CommitLog commit_log(object_store);
    const LogPosition position = GetLogPosition(head);
    const LogPosition parent{.catalog_epoch = position.catalog_epoch, .snapshot_id = position.snapshot_id - 1};
    return parent.snapshot_id == 0 || commit_log.HasRecord(position) || commit_log.HasRecord(parent) ||
           std::ranges::any_of(commit_log.ListPositionsAtAllEndpoints(parent),
                               [&](const LogPosition& other) { return other <= position; });
}

/// etcd keeps its cluster id on its disks, so those from before the database had an id also have it. It depends only on
/// the members' addresses, so the catalogs of several databases can share it.
std::string ReadCatalogClusterPrefix(Catalog& catalog) {
    const auto response = catalog.GetClient().RunTransaction(EtcdTransaction().ReadRange({.begin = kCatalogIdKey}));
    // The project's subset of etcd's protocol does not declare ResponseHeader.cluster_id.
    constexpr int kClusterIdFieldNumber = 1;
    const auto& fields = response.header().unknown_fields();
    for (int index = 0; index < fields.field_count(); ++index) {
        if (fields.field(index).number() == kClusterIdFieldNumber) {
            return std::format("{}{:016x}-", kCatalogClusterPrefix, fields.field(index).varint());
        }
    }
    throw Error(ErrorCode::kUnavailable, "the catalog's response has no cluster_id");
}

/// A commit's time and random manifest key distinguish databases. A backup copies them to another cluster.
std::string MakeOriginKey(const std::string& cluster_prefix, const proto::CommitRecord& record) {
    return cluster_prefix + EncodeHex(ComputeDigest(std::format("{} {}", record.commit_time_microseconds(),
                                                                record.snapshot().manifest_key())));
}

/// Records the catalog's oldest commit, which any earlier disk of the catalog has, unless it predates that commit.
void WriteCatalogOrigin(Catalog& catalog, ObjectStore& object_store) {
    catalog.ScanHistory(0, [&](const proto::CommitRecord& record) {
        object_store.PutObject(MakeOriginKey(ReadCatalogClusterPrefix(catalog), record), "");
        return false;
    });
}

bool HasCatalogOrigin(Catalog& catalog, ObjectStore& object_store) {
    const std::string prefix = ReadCatalogClusterPrefix(catalog);
    const std::vector<std::string> keys = object_store.ListObjects(prefix, "");
    bool has_origin = false;
    catalog.ScanHistory(0, [&](const proto::CommitRecord& record) {
        has_origin = std::ranges::binary_search(keys, MakeOriginKey(prefix, record));
        return !has_origin && !keys.empty();
    });
    return has_origin;
}

/// Returns true if `head` is too old to compare, and its catalog once received this bucket's id.
bool IsCollectedHead(Catalog& catalog, ObjectStore& object_store, const proto::CommitRecord& head) {
    CommitLog commit_log(object_store);
    return HasCatalogOrigin(catalog, object_store) && head.snapshot().snapshot_id() < commit_log.ReadHorizon() &&
           !commit_log.CompareWithRecord(head).has_value();
}

[[noreturn]] void ThrowForeignBucket(ObjectStore& object_store, const proto::CommitRecord& head, bool has_id) {
    if (has_id || !CommitLog(object_store).ListPositions().empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the bucket holds another database than the catalog, which is at snapshot_id={}; correct the "
                    "object_store settings. To adopt this bucket's database, empty the catalog's disks and restore it",
                    head.snapshot().snapshot_id());
    }
    RequireNoBackups(object_store);
    throw Error(ErrorCode::kObjectNotFound,
                "the bucket holds no database, and lacks object_key={} of the catalog's snapshot_id={}; correct the "
                "object_store settings, or restore a backup into a new cluster",
                head.snapshot().manifest_key(), head.snapshot().snapshot_id());
}

struct DatabaseIds {
    std::optional<std::string> in_catalog;
    std::optional<std::string> in_bucket;
};

DatabaseIds ReadMatchingIds(Catalog& catalog, ObjectStore& object_store, const proto::CommitRecord& head) {
    // The catalog receives a new id before the bucket does, so this order never sees it only in the bucket.
    const std::vector<std::string> keys = object_store.ListObjects(kIdPrefix, "");
    DatabaseIds ids{.in_catalog = catalog.GetClient().GetValue(kCatalogIdKey)};
    if (ids.in_catalog && std::ranges::count(keys, kIdPrefix + *ids.in_catalog) > 0) {
        ids.in_bucket = ids.in_catalog;
        return ids;
    }
    if (((!ids.in_catalog || (keys.empty() && HoldsRecentRecord(object_store, head))) &&
         HoldsCommit(object_store, head)) ||
        (!ids.in_catalog && !keys.empty() && IsCollectedHead(catalog, object_store, head))) {
        if (!keys.empty()) {
            ids.in_bucket = keys.front().substr(std::string_view(kIdPrefix).size());
        }
        return ids;
    }
    const std::vector<std::string> all_keys = object_store.ListObjectsAtAllEndpoints(kIdPrefix);
    if (!ids.in_catalog || std::ranges::count(all_keys, kIdPrefix + *ids.in_catalog) == 0) {
        ThrowForeignBucket(object_store, head, !all_keys.empty());
    }
    return ids;
}

}  // namespace

void CheckBucketOwner(Catalog& catalog, ObjectStore& object_store, const proto::CommitRecord& head) {
    ReadMatchingIds(catalog, object_store, head);
}

std::string ClaimBucket(Catalog& catalog, ObjectStore& object_store, const proto::CommitRecord& head) {
    DatabaseIds ids = ReadMatchingIds(catalog, object_store, head);
    if (!ids.in_catalog) {
        WriteCatalogOrigin(catalog, object_store);
        // A catalog that is replaced meanwhile receives no id.
        catalog.GetClient().RunTransaction(EtcdTransaction()
                                               .RequireAbsent({.begin = kCatalogIdKey})
                                               .RequirePresent("database/head")
                                               .PutValue(kCatalogIdKey, ids.in_bucket.value_or(GenerateRandomId())));
        ids.in_catalog = catalog.GetClient().GetValue(kCatalogIdKey);
    }
    if (!ids.in_catalog) {
        throw Error(ErrorCode::kUnavailable, "the catalog lost its head at snapshot_id={} during a check of the bucket",
                    head.snapshot().snapshot_id());
    }
    if (ids.in_catalog != ids.in_bucket) {
        object_store.PutObject(kIdPrefix + *ids.in_catalog, "");
    }
    return *ids.in_catalog;
}

std::string MakeDatabaseIdKey(const std::string& database_id) { return kIdPrefix + database_id; }

bool HasDatabaseId(ObjectStore& object_store, const std::string& database_id) {
    const std::string key = MakeDatabaseIdKey(database_id);
    return (!database_id.empty() && object_store.HasObject(key)) ||
           !object_store.ListObjectsAtAllEndpoints(key).empty();
}

void InitializeDatabaseId(ObjectStore& object_store) {
    if (!HasDatabaseId(object_store)) {
        object_store.PutObject(kIdPrefix + GenerateRandomId(), "");
    }
}

EtcdTransaction MakeDatabaseTransaction(const std::string& database_id) {
    return EtcdTransaction().RequireValue(kCatalogIdKey, etcdserverpb::Compare::EQUAL, database_id);
}

void RequireNoBackups(ObjectStore& object_store) {
    if (IsBackupLocation(object_store)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the bucket holds backups, which a database's garbage collection would delete; give the cluster "
                    "an empty bucket, and run `splitplan backup restore` to copy a backup into it");
    }
}

void ClaimBackupLocation(ObjectStore& repository) {
    if (!repository.ListObjects(kIdPrefix, "").empty() || !CommitLog(repository).ListPositions({}).empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the backup's location holds a database, whose garbage collection would delete the backup; "
                    "choose another location");
    }
    if (!repository.HasObject(kBackupMarkerKey)) {
        repository.PutObject(kBackupMarkerKey, "");
    }
}

}  // namespace splitplan
