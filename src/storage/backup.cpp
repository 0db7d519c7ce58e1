#include "storage/backup.hpp"

#include <absl/strings/strip.h>
#include <absl/time/clock.h>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "storage/bucket_ownership.hpp"
#include "storage/catalog_restore.hpp"
#include "storage/damage_reports.hpp"
#include "storage/expired_batches.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"
#include "storage/record_object.hpp"
#include "storage/retention_check.hpp"
#include "storage/snapshot_objects.hpp"

namespace splitplan {
namespace {

constexpr const char* kBackupSuffix = ".backup";
constexpr const char* kRestoreClaimPrefix = "restores/";
/// Each holds one object in memory.
constexpr size_t kCopyThreadCount = 8;

/// Reads the tree from `store`, where a cache could hide its loss.
SnapshotObjects ListStoredObjects(ObjectStore& store, const proto::CommitRecord& head) {
    ManifestStore manifests(store, 0);
    return ListSnapshotObjects(manifests, head.snapshot());
}

/// Skips a derived object that is missing or corrupt.
void ForEachObject(const SnapshotObjects& objects,
                   const std::function<void(const std::string& key, const ObjectChecksums&)>& function) {
    const std::vector<std::reference_wrapper<const SnapshotObjects::value_type>> entries(objects.begin(),
                                                                                         objects.end());
    RunParallelLoop(entries.size(), kCopyThreadCount, [&](size_t index) {
        const auto& [key, checksums] = entries[index].get();
        try {
            function(key, checksums);
        } catch (const Error& error) {
            if (!checksums.IsDerived() || !IsDataLoss(error)) {
                throw;
            }
        }
    });
}

std::string ReadValidObject(ObjectStore& store, const std::string& key, const ObjectChecksums& checksums) {
    std::string content = store.GetObject(key);
    if (!checksums.IsValidContent(content)) {
        throw Error(ErrorCode::kCorruptObject,
                    "object_key={} does not match its checksums; replace it with an intact copy", key);
    }
    return content;
}

bool HasValidObject(ObjectStore& store, const std::string& key, const ObjectChecksums& checksums) {
    try {
        return store.HasObject(key) && checksums.IsValidContent(store.GetObject(key));
    } catch (const Error& error) {
        if (!IsDataLoss(error)) {
            throw;
        }
        return false;
    }
}

void CopyObjects(const SnapshotObjects& objects, ObjectStore& source, ObjectStore& destination, BackupResult& result) {
    std::mutex mutex;
    ForEachObject(objects, [&](const std::string& key, const ObjectChecksums& checksums) {
        if (HasValidObject(destination, key, checksums)) {
            return;
        }
        destination.PutObject(key, ReadValidObject(source, key, checksums));
        const size_t byte_count = ReadValidObject(destination, key, checksums).size();
        const std::scoped_lock lock(mutex);
        ++result.copied_object_count;
        result.copied_bytes += byte_count;
    });
}

/// Removes the objects that the latest backup verified and that still exist. A damaged backup removes none.
void ExcludeSharedObjects(ObjectStore& repository, SnapshotObjects& objects) {
    const std::vector<std::string> backup_ids = ListBackupIds(repository);
    if (backup_ids.empty()) {
        return;
    }
    try {
        const auto shared_objects =
            ListStoredObjects(repository, ReadBackupRecord(repository, backup_ids.back()).head());
        for (const std::string& key : repository.ListObjects(kDataPrefix, "")) {
            if (shared_objects.contains(key)) {
                objects.erase(key);
            }
        }
    } catch (const Error& error) {
        if (!IsDataLoss(error)) {
            throw;
        }
    }
}

proto::BackupRecord MakeBackupRecord(Database& database, const PinnedSnapshot& snapshot) {
    proto::BackupRecord backup;
    *backup.mutable_head() = snapshot.GetRecord();
    bool is_history_complete = false;
    database.GetCatalog().ScanHistory(1, [&](const proto::CommitRecord& record) {
        is_history_complete = record.snapshot().manifest_key() == snapshot.GetReference().manifest_key();
        const bool is_earlier = record.snapshot().snapshot_id() < snapshot.GetId();
        if (is_earlier && !record.batch_id().empty()) {
            *backup.add_earlier_batches() = record;
        }
        return is_earlier;
    });
    // A collection stores a fingerprint before it deletes the record, so this order misses no batch.
    for (std::string& fingerprint : ListExpiredBatches(database.GetObjectStore())) {
        backup.add_expired_batch_fingerprints(std::move(fingerprint));
    }
    database.PinHead();  // Fails while the catalog is empty, outdated or being restored.
    if (!is_history_complete) {
        throw Error(ErrorCode::kUnavailable, "the catalog no longer lists snapshot_id={}; repeat the backup",
                    snapshot.GetId());
    }
    // Only batches below the horizon have fingerprints, so this excludes those of commits after `snapshot`.
    database.CheckRetained(snapshot.GetId());
    return backup;
}

BackupResult MakeResult(std::string backup_id, const proto::CommitRecord& head, const SnapshotObjects& objects) {
    return {.backup_id = std::move(backup_id),
            .snapshot_id = head.snapshot().snapshot_id(),
            .object_count = objects.size()};
}

/// The id starts with the current time, or with a later one if it would not sort after every id in `repository`.
std::string MakeBackupId(ObjectStore& repository, uint64_t snapshot_id) {
    constexpr const char* kTimeFormat = "%E4Y%m%dT%H%M%E6SZ";
    absl::Time time = absl::Now();
    for (const std::string& backup_id : ListBackupIds(repository)) {
        if (absl::Time other_time;
            absl::ParseTime(kTimeFormat, backup_id.substr(0, backup_id.find('-')), &other_time, nullptr)) {
            time = std::max(time, other_time + absl::Microseconds(1));
        }
    }
    return std::format("{}-{}", absl::FormatTime(kTimeFormat, time, absl::UTCTimeZone()), snapshot_id);
}

/// Accepts the commit records of an interrupted restore of `backup`.
void RequireEmptyDatabase(Catalog& catalog, CommitLog& commit_log, const proto::BackupRecord& backup) {
    uint64_t snapshot_id = catalog.ReadHead().head.value_or(proto::CommitRecord()).snapshot().snapshot_id();
    std::vector<LogPosition> positions = commit_log.ListPositions();
    std::erase_if(positions, [](const LogPosition& position) { return position.snapshot_id == 0; });
    // RestoreCatalog stores its own record, which changes no table, before it sets the head.
    while (snapshot_id == 0 && !positions.empty() && positions.back() > GetLogPosition(backup.head()) &&
           commit_log.ReadRecord(positions.back()).operation() == "restore") {
        positions.pop_back();
    }
    if (snapshot_id == 0 && !positions.empty()) {
        const std::string manifest_key = commit_log.ReadRecord(positions.back()).snapshot().manifest_key();
        const auto is_last_record = [&](const auto& record) {
            return record.snapshot().manifest_key() == manifest_key;
        };
        if (!is_last_record(backup.head()) && std::ranges::none_of(backup.earlier_batches(), is_last_record)) {
            snapshot_id = positions.back().snapshot_id;
        }
    }
    if (snapshot_id > 0) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the database already has snapshot_id={}; restore the backup into a new cluster", snapshot_id);
    }
}

void RequireNoOtherRestore(ObjectStore& object_store, const std::string& backup_id) {
    for (const std::string& key : object_store.ListObjectsAtAllEndpoints(kRestoreClaimPrefix)) {
        const auto claim = absl::StripPrefix(key, kRestoreClaimPrefix);
        if (const auto other_id = claim.substr(0, claim.rfind('/')); other_id != backup_id) {
            throw Error(ErrorCode::kInvalidArgument,
                        "the bucket has an unfinished restore of backup_id={}; repeat that restore, or restore "
                        "backup_id={} into a new cluster",
                        other_id, backup_id);
        }
    }
}

/// Succeeds for at most one `backup_id` in a bucket. A claim never expires, because a paused restore cannot be told
/// from one that has crashed.
void ClaimRestore(ObjectStore& object_store, const std::string& backup_id) {
    RequireNoOtherRestore(object_store, backup_id);  // A crash can leave a refused claim, so this avoids most.
    // Each command has its own key, so it cannot delete the claim of another restore of the same backup.
    const std::string key = std::format("{}{}/{}", kRestoreClaimPrefix, backup_id, GenerateRandomId());
    ReachFaultPoint("backup.before_restore_claim");
    object_store.PutObject(key, "");
    try {
        RequireNoOtherRestore(object_store, backup_id);
    } catch (const Error&) {
        object_store.DeleteObjects({key});  // It would block the repetition of the other restore.
        throw;
    }
}

}  // namespace

BackupResult CreateBackup(Database& database, ObjectStore& repository, SharedObjectCheck check) {
    const SnapshotPointer snapshot = database.PinHead();
    if (snapshot->GetId() == 0) {
        throw Error(ErrorCode::kInvalidArgument, "the database has no commit; there is nothing to back up");
    }
    ClaimBackupLocation(repository);
    SnapshotObjects objects = ReadRetainedSnapshot(
        database, *snapshot, [&] { return ListSnapshotObjects(database.GetManifests(), snapshot->GetReference()); });
    BackupResult result = MakeResult(MakeBackupId(repository, snapshot->GetId()), snapshot->GetRecord(), objects);
    if (check == SharedObjectCheck::kExistence) {
        ExcludeSharedObjects(repository, objects);
    }
    ReachFaultPoint("backup.before_copy");
    ReadRetainedSnapshot(database, *snapshot,
                         [&] { CopyObjects(objects, database.GetObjectStore(), repository, result); });
    ReachFaultPoint("backup.before_record");
    ClaimBackupLocation(repository);  // A first commit can have checked the location before the first claim.
    WriteRecordObject(repository, kBackupPrefix + result.backup_id + kBackupSuffix,
                      MakeBackupRecord(database, *snapshot));
    return result;
}

std::vector<std::string> ListBackupIds(ObjectStore& repository) {
    std::vector<std::string> backup_ids;
    for (std::string_view key : repository.ListObjects(kBackupPrefix, "")) {
        if (absl::ConsumeSuffix(&key, kBackupSuffix)) {
            backup_ids.emplace_back(absl::StripPrefix(key, kBackupPrefix));
        }
    }
    return backup_ids;
}

proto::BackupRecord ReadBackupRecord(ObjectStore& repository, const std::string& backup_id) {
    const std::string key = kBackupPrefix + backup_id + kBackupSuffix;
    proto::BackupRecord backup;
    ReadRecordObject(repository, key, backup);
    CheckFormatVersion(backup.head().format_version(), key);
    return backup;
}

BackupResult VerifyBackup(ObjectStore& repository, const std::string& backup_id) {
    const proto::CommitRecord head = ReadBackupRecord(repository, backup_id).head();
    const SnapshotObjects objects = ListStoredObjects(repository, head);
    ForEachObject(objects, std::bind_front(ReadValidObject, std::ref(repository)));
    return MakeResult(backup_id, head, objects);
}

BackupResult RestoreBackup(ObjectStore& repository, const std::string& backup_id, Catalog& catalog,
                           ObjectStore& object_store) {
    const proto::BackupRecord backup = ReadBackupRecord(repository, backup_id);
    const SnapshotObjects objects = ListStoredObjects(repository, backup.head());
    CommitLog commit_log(object_store);
    RequireNoBackups(object_store);
    RequireEmptyDatabase(catalog, commit_log, backup);
    RequireNoOtherRestore(object_store, backup_id);
    // The fences stop commits, and the collection that would delete objects of unregistered writers.
    for (uint64_t epoch = 2; epoch <= backup.head().snapshot().catalog_epoch() + 1; ++epoch) {
        commit_log.WriteFence(epoch);
    }
    // A commit that checked for fences earlier could still swap the head, and put its record among the backup's.
    for (const LeaseId lease_id : catalog.ListWriters()) {
        catalog.DeregisterWriter(lease_id);
    }
    RequireEmptyDatabase(catalog, commit_log, backup);  // A commit can have swapped the head in the meantime.

    BackupResult result = MakeResult(backup_id, backup.head(), objects);
    CopyObjects(objects, repository, object_store, result);
    ReachFaultPoint("backup.after_restored_objects");
    RequireEmptyDatabase(catalog, commit_log, backup);
    ClaimRestore(object_store, backup_id);
    // During a pause from here on, only a restore of the same backup can finish, and it writes the same objects.
    const auto& fingerprints = backup.expired_batch_fingerprints();
    BucketWriter writer(object_store);
    WriteExpiredBatches(writer, std::vector(fingerprints.begin(), fingerprints.end()));
    ReachFaultPoint("backup.before_restored_horizon");
    // With this horizon, RestoreCatalog refuses the log until it has the head's record.
    commit_log.WriteHorizon(result.snapshot_id);
    RunParallelLoop(backup.earlier_batches_size(), kCopyThreadCount,
                    [&](size_t index) { commit_log.WriteRecord(backup.earlier_batches(static_cast<int>(index))); });
    InitializeDatabaseId(object_store);
    ReachFaultPoint("backup.before_restored_head");
    RequireEmptyDatabase(catalog, commit_log, backup);
    commit_log.WriteRecord(backup.head());
    RestoreCatalog(catalog, object_store, {}, TokenPolicy::kKeep);
    return result;
}

}  // namespace splitplan
