#include "storage/catalog_restore.hpp"

#include <algorithm>
#include <mutex>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "base/parallel_loop.hpp"
#include "base/polling.hpp"
#include "catalog/leader_election.hpp"
#include "storage/bucket_ownership.hpp"
#include "storage/commit_log.hpp"
#include "storage/fault_point.hpp"
#include "storage/object_keys.hpp"
#include "storage/snapshot_objects.hpp"

namespace splitplan {
namespace {

constexpr size_t kReadThreadCount = 16;
constexpr std::chrono::milliseconds kElectionPollInterval(500);
constexpr std::chrono::seconds kReadRepairTimeout(30);

void RequireLeadership(Catalog& catalog, const EtcdTransaction& leader_conditions) {
    if (!catalog.GetClient().RunTransaction(leader_conditions).succeeded()) {
        throw Error(ErrorCode::kUnavailable,
                    "this restore's lease expired, and another restore can have replaced it; repeat `splitplan catalog "
                    "restore` if the cluster does not answer");
    }
}

/// Returns the new epoch.
uint64_t FenceEarlierCatalogs(Catalog& catalog, ObjectStore& object_store, CommitLog& commit_log,
                              const EtcdTransaction& leader_conditions) {
    const std::vector<LogPosition> positions = commit_log.ListPositions();
    const proto::CommitRecord head_record = catalog.ReadHead().head.value_or(proto::CommitRecord());
    const LogPosition head = GetLogPosition(head_record);
    if (head.snapshot_id > 0) {
        CheckBucketOwner(catalog, object_store, head_record);
    }
    if (positions.empty() || (positions.back() <= head && commit_log.CompareWithRecord(head_record) != false)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the catalog, at snapshot_id={}, holds every commit that the object store records; "
                    "there is nothing to restore",
                    head.snapshot_id);
    }
    // `positions` then has no fence of a later restore, so even a delayed write does not fence that restore's catalog.
    RequireLeadership(catalog, leader_conditions);
    commit_log.WriteFence(positions.back().catalog_epoch + 1);
    return positions.back().catalog_epoch + 1;
}

/// Drops the fences, and the unacknowledged records that a fenced catalog wrote after a restore.
std::vector<LogPosition> SelectChain(const std::vector<LogPosition>& positions) {
    std::vector<LogPosition> chain;
    for (const LogPosition& position : std::views::reverse(positions)) {
        if (position.snapshot_id > 0 && (chain.empty() || position.snapshot_id < chain.back().snapshot_id)) {
            chain.push_back(position);
        }
    }
    std::ranges::reverse(chain);
    return chain;
}

/// Garbage collection relies on a history without gaps from the horizon on.
void CheckChain(const std::vector<LogPosition>& chain, uint64_t horizon) {
    const uint64_t first_id = std::max<uint64_t>(horizon, 1);
    uint64_t next_id = first_id;
    for (const LogPosition& position : chain) {
        next_id += position.snapshot_id == next_id ? 1 : 0;
    }
    if (next_id == first_id || next_id <= chain.back().snapshot_id) {
        throw Error(ErrorCode::kObjectNotFound,
                    "the commit record of snapshot_id={} is missing under commits/; restore it from a backup", next_id);
    }
}

/// Adds the records at `positions` to `records`. Returns the positions below `horizon` that no endpoint has.
std::set<LogPosition> ReadRecords(CommitLog& commit_log, const std::vector<LogPosition>& positions, uint64_t horizon,
                                  std::vector<proto::CommitRecord>& records) {
    std::set<LogPosition> missing_positions;
    std::mutex mutex;
    RunParallelLoop(positions.size(), kReadThreadCount, [&](size_t index) {
        try {
            proto::CommitRecord record = commit_log.ReadRecord(positions[index]);
            const std::scoped_lock lock(mutex);
            records.push_back(std::move(record));
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kObjectNotFound || positions[index].snapshot_id >= horizon) {
                throw;
            }
            const std::scoped_lock lock(mutex);
            missing_positions.insert(positions[index]);
        }
    });
    return missing_positions;
}

/// A Garage replica that missed the expiry of a record lists it until a read repairs that replica. A record that stays
/// listed can hold an unexpired batch id, so only one below `horizon` that is neither returned nor listed is skipped.
std::vector<proto::CommitRecord> ReadChain(CommitLog& commit_log, const std::vector<LogPosition>& chain,
                                           uint64_t horizon) {
    std::vector<proto::CommitRecord> records;
    std::set<LogPosition> missing_positions = ReadRecords(commit_log, chain, horizon, records);
    const auto try_read_listed_records = [&] {
        std::vector<LogPosition> positions = commit_log.ListPositions();
        std::erase_if(positions, [&](const LogPosition& position) { return !missing_positions.contains(position); });
        missing_positions = ReadRecords(commit_log, positions, horizon, records);
        return missing_positions.empty();
    };
    if (!missing_positions.empty() && !WaitUntil(try_read_listed_records, kReadRepairTimeout)) {
        throw Error(ErrorCode::kUnavailable,
                    "the object store lists the commit record of snapshot_id={}, but no endpoint returns it; repeat "
                    "`splitplan catalog restore` when its replicas have synchronized",
                    missing_positions.begin()->snapshot_id);
    }
    std::ranges::sort(records, {}, GetLogPosition);
    return records;
}

/// Also verifies the digest of every node of the snapshot.
std::vector<std::string> FindMissingObjects(ObjectStore& object_store, ManifestStore& manifests,
                                            const proto::SnapshotReference& snapshot) {
    auto objects = ListSnapshotObjects(manifests, snapshot);
    for (const auto& stored_key : object_store.ListObjectsAtAllEndpoints(kDataPrefix)) {
        objects.erase(stored_key);
    }
    std::erase_if(objects, [](const auto& object) { return object.second.IsDerived(); });
    const auto keys = std::views::keys(objects);
    return {keys.begin(), keys.end()};
}

/// Returns the first commit of the new epoch, which marks where the epoch branches off the previous one.
proto::CommitRecord WriteRestoreLayer(ManifestStore& manifests, const proto::SnapshotReference& parent,
                                      uint64_t catalog_epoch) {
    const auto parent_manifest = manifests.ReadManifest(parent);
    const uint32_t format_version = parent_manifest->format_version();
    proto::Manifest manifest;
    *manifest.mutable_parent() = parent;
    *manifest.mutable_tables() = parent_manifest->tables();
    ManifestBuilder builder(0);  // No lease is needed: every collector is fenced or finds no head.
    auto record = MakeCommitRecord({.catalog_epoch = catalog_epoch, .snapshot_id = parent.snapshot_id() + 1}, "restore",
                                   format_version);
    record.mutable_snapshot()->set_manifest_key(builder.GetKey());
    record.mutable_snapshot()->set_manifest_digest(
        manifests.WriteManifest(builder.GetKey(), builder.FinishManifest(std::move(manifest), format_version)));
    return record;
}

}  // namespace

RestoreResult RestoreCatalog(Catalog& catalog, ObjectStore& object_store, std::chrono::milliseconds fence_delay,
                             TokenPolicy token_policy) {
    LeaderElection election(catalog.GetClient(), "restore");
    while (!election.TryAcquireLeadership()) {
        std::this_thread::sleep_for(kElectionPollInterval);
    }
    const EtcdTransaction leader_conditions = election.MakeLeaderTransaction();
    CommitLog commit_log(object_store);
    const uint64_t catalog_epoch = FenceEarlierCatalogs(catalog, object_store, commit_log, leader_conditions);
    const auto fence_time = std::chrono::steady_clock::now();
    ReachFaultPoint("restore.before_listing");
    const uint64_t horizon = commit_log.ReadHorizon();
    const std::vector<LogPosition> chain = SelectChain(commit_log.ListPositions());
    CheckChain(chain, horizon);
    std::vector<proto::CommitRecord> records = ReadChain(commit_log, chain, horizon);
    const size_t commit_count = records.size();
    const proto::SnapshotReference last_snapshot = records.back().snapshot();

    ManifestStore manifests(object_store);
    auto missing_object_keys = FindMissingObjects(object_store, manifests, last_snapshot);
    const proto::CommitRecord head = WriteRestoreLayer(manifests, last_snapshot, catalog_epoch);
    catalog.ClearDatabase(token_policy, leader_conditions);
    if (horizon == 0) {
        records.push_back(MakeInitialRecord());
    }
    catalog.InsertRecords(records, leader_conditions);
    RequireLeadership(catalog, leader_conditions);
    ReachFaultPoint("restore.before_record");
    commit_log.WriteRecord(head);
    std::this_thread::sleep_until(fence_time + fence_delay);
    ReachFaultPoint("restore.before_head");
    catalog.InitializeHead(head, horizon, leader_conditions);
    RequireLeadership(catalog, leader_conditions);
    return {.head = head.snapshot(),
            .horizon_snapshot_id = horizon,
            .commit_count = commit_count,
            .missing_object_keys = std::move(missing_object_keys)};
}

}  // namespace splitplan
