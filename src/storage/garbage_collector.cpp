#include "storage/garbage_collector.hpp"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/error.hpp"
#include "catalog/history_expiry.hpp"
#include "storage/bucket_ownership.hpp"
#include "storage/expired_batches.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"
#include "storage/snapshot_objects.hpp"
#include "storage/table_change.hpp"

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kPinPollInterval = 50ms;

/// Returns the latest snapshot that is known to be at least `age` old, or 0.
uint64_t FindSnapshotOfAge(Database& database, std::chrono::seconds age) {
    return age == 0s ? database.PinHead()->GetId() : database.GetHeadTimeline().FindSnapshotOfAge(age).value_or(0);
}

/// Returns a transaction that does not apply to the catalog of a database that has replaced `database`.
EtcdTransaction MakeOwnerTransaction(Database& database) {
    return MakeDatabaseTransaction(database.GetCommitLog().GetWriter().GetDatabaseId());
}

void AdvanceHorizon(Database& database, const CollectionOptions& options) {
    database.AdvancePin();
    database.SaveHeadTimeline();
    const uint64_t target_id = FindSnapshotOfAge(database, options.retention);
    const auto deadline = std::chrono::steady_clock::now() + options.pin_advance_timeout;
    database.AdvancePin();
    while (true) {
        const std::vector<PinEntry> pins = database.GetCatalog().ListPins();
        const bool is_blocked = !pins.empty() && pins.front().snapshot_id < target_id;
        if (!is_blocked || !pins.front().holder.starts_with(kNodeHolderPrefix) ||
            std::chrono::steady_clock::now() >= deadline) {
            ReachFaultPoint("collection.before_horizon");
            AdvanceCatalogHorizon(database.GetCatalog().GetClient(), is_blocked ? pins.front().snapshot_id : target_id,
                                  options.command_lease_id, MakeOwnerTransaction(database));
            return;
        }
        std::this_thread::sleep_for(kPinPollInterval);
    }
}

/// The pin keeps a concurrent collection from deleting the manifests and history that this one reads.
SnapshotPointer PinHorizon(Database& database) {
    while (true) {
        const uint64_t horizon = database.GetCatalog().ReadHorizon();
        try {
            return database.PinSnapshot(horizon);
        } catch (const Error&) {
            if (database.GetCatalog().ReadHorizon() == horizon) {
                throw;
            }
        }
    }
}

void ExcludeWriters(std::vector<std::string>& object_keys, const absl::flat_hash_set<std::string>& writer_prefixes) {
    std::erase_if(object_keys, [&](const std::string& key) { return writer_prefixes.contains(GetWriterPrefix(key)); });
}

/// The deletion of objects does not depend on this listing, which is an optional feature of a store.
std::vector<IncompleteUpload> TryListUploads(ObjectStore& object_store) {
    try {
        return object_store.ListIncompleteUploads(kDataPrefix);
    } catch (const Error& error) {
        spdlog::warn("this collection aborts no incomplete upload: {}", error.what());
        return {};
    }
}

/// Returns the keys of the objects and of the `uploads` whose writers can no longer commit.
std::vector<std::string> ListCandidateKeys(Database& database, const std::vector<IncompleteUpload>& uploads) {
    std::vector<std::string> object_keys = database.GetObjectStore().ListObjects(kDataPrefix, "");
    std::ranges::transform(uploads, std::back_inserter(object_keys), &IncompleteUpload::key);
    std::ranges::sort(object_keys);
    object_keys.erase(std::ranges::unique(object_keys).begin(), object_keys.end());
    std::erase_if(object_keys, [](const std::string& key) { return !IsDataObjectKey(key); });
    ReachFaultPoint("collection.before_writer_check");
    absl::flat_hash_set<std::string> writer_prefixes;
    for (const LeaseId lease_id : database.GetCatalog().ListWriters()) {
        writer_prefixes.insert(MakeWriterPrefix(lease_id));
    }
    ExcludeWriters(object_keys, writer_prefixes);
    return object_keys;
}

/// A commit other than a rollback adds only its writer's objects to its parent's. So only the horizon and the rollbacks
/// are traversed, however long the history is.
void ExcludeRetainedObjects(Database& database, const PinnedSnapshot& horizon, std::vector<std::string>& object_keys) {
    const uint64_t head_id = database.PinHead()->GetId();
    uint64_t next_id = horizon.GetId() + 1;
    absl::flat_hash_set<std::string> writer_prefixes;
    std::vector traversed_snapshots{horizon.GetReference()};
    database.GetCatalog().ScanHistory(next_id, [&](const proto::CommitRecord& record) {
        if (record.operation() == kRollbackOperationName) {
            traversed_snapshots.push_back(record.snapshot());
        }
        writer_prefixes.emplace(GetWriterPrefix(record.snapshot().manifest_key()));
        next_id += record.snapshot().snapshot_id() == next_id ? 1 : 0;
        return true;
    });
    if (next_id <= head_id) {
        throw Error(ErrorCode::kUnavailable, "the catalog lost snapshot_id={} during collection; nothing was deleted",
                    next_id);
    }
    ExcludeWriters(object_keys, writer_prefixes);
    for (const proto::SnapshotReference& snapshot : traversed_snapshots) {
        std::set<std::string> content_keys;
        const auto objects = ListSnapshotObjects(database.GetManifests(), snapshot, &content_keys);
        std::erase_if(object_keys,
                      [&](const std::string& key) { return objects.contains(key) || content_keys.contains(key); });
    }
}

/// Deletes the objects and the `uploads` with `object_keys`, which are sorted. The upload of any other key stays,
/// because its abort could delete a committed object. Returns the number of keys that the object store refused.
size_t DeleteKeys(Database& database, const std::vector<std::string>& object_keys,
                  const std::vector<IncompleteUpload>& uploads) {
    absl::flat_hash_set<std::string> refused_keys;
    for (const IncompleteUpload& upload : uploads) {
        if (std::ranges::binary_search(object_keys, upload.key) && !database.GetObjectStore().AbortUpload(upload)) {
            refused_keys.insert(upload.key);
        }
    }
    std::ranges::move(database.GetCommitLog().GetWriter().DeleteObjects(object_keys),
                      std::inserter(refused_keys, refused_keys.end()));
    return refused_keys.size();
}

/// Returns an epoch start that covers every earlier epoch, if all their commits and the restore that ended them have
/// expired. An earlier release stored none when it expired a restore's record.
std::optional<LogPosition> FindExpiredEpochStart(Catalog& catalog) {
    std::optional<LogPosition> start;
    catalog.ScanHistory(1, [&](const proto::CommitRecord& oldest_record) {
        if (oldest_record.snapshot().catalog_epoch() > 1 && oldest_record.operation() != "restore") {
            start = {.catalog_epoch = oldest_record.snapshot().catalog_epoch(), .snapshot_id = 1};
        }
        return false;
    });
    return start;
}

/// Returns the number of records that the object store refused to delete. Their batch ids stay.
size_t ExpireBatchIds(Database& database, uint64_t horizon, const CollectionOptions& options) {
    const uint64_t head_id = database.PinHead()->GetId();
    const uint64_t last_old_id = FindSnapshotOfAge(database, options.batch_id_retention);
    std::vector<proto::CommitRecord> records;
    database.GetCatalog().ScanHistory(0, [&](const proto::CommitRecord& record) {
        const uint64_t snapshot_id = record.snapshot().snapshot_id();
        if (snapshot_id >= horizon || snapshot_id + options.min_batch_id_count > head_id || snapshot_id > last_old_id) {
            return false;
        }
        records.push_back(record);
        return true;
    });
    // The lease outlasts the selection, so `records` holds no commit that followed the command.
    if (options.command_lease_id && !database.GetCatalog().FindWriterHolder(*options.command_lease_id)) {
        throw Error(ErrorCode::kLeaseExpired, "lease_id={} ended during the collection; repeat the command",
                    *options.command_lease_id);
    }
    WriteExpiredBatches(database.GetCommitLog().GetWriter(), MakeBatchFingerprints(records));
    const auto deleted_records = database.GetCommitLog().DeleteRecords(records);
    ReachFaultPoint("collection.before_batch_expiry");
    DeleteCatalogRecords(database.GetCatalog().GetClient(), deleted_records, MakeOwnerTransaction(database));
    return records.size() - deleted_records.size();
}

}  // namespace

CollectionResult CollectGarbage(Database& database, const CollectionOptions& options) {
    const proto::CommitRecord initial_head = database.PinHead()->GetRecord();
    database.VerifyHead(initial_head);  // Obtains the database id, which another coordinator can just have created.
    AdvanceHorizon(database, options);
    ReachFaultPoint("collection.before_listing");
    const auto uploads = TryListUploads(database.GetObjectStore());
    std::vector<std::string> object_keys = ListCandidateKeys(database, uploads);

    ReachFaultPoint("collection.before_marking");
    const SnapshotPointer horizon = PinHorizon(database);
    ExcludeRetainedObjects(database, *horizon, object_keys);
    const auto expired_epoch_start =
        initial_head.snapshot().catalog_epoch() > 1 ? FindExpiredEpochStart(database.GetCatalog()) : std::nullopt;

    // A restore that began at any time since initial_head was read is detected here. A later one reads this horizon.
    database.GetCommitLog().WriteHorizon(horizon->GetId());
    database.VerifyHead(initial_head);
    if (expired_epoch_start) {
        database.GetCommitLog().WriteEpochStart(*expired_epoch_start);
    }
    ReachFaultPoint("collection.before_deletion");
    const size_t refused_object_count = DeleteKeys(database, object_keys, uploads);
    const size_t refused_record_count = ExpireBatchIds(database, horizon->GetId(), options);
    return {.horizon_snapshot_id = horizon->GetId(),
            .deleted_object_count = object_keys.size() - refused_object_count,
            .undeleted_object_count = refused_object_count + refused_record_count};
}

}  // namespace splitplan
