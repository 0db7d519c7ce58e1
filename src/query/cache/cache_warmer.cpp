#include "query/cache/cache_warmer.hpp"

#include <algorithm>

#include "transport/worker_client.hpp"

namespace splitplan {
namespace {

// Each reset sends the columns that are still hot again, which covers failed calls and evictions.
constexpr std::chrono::minutes kResetInterval{1};
// A reset costs each coordinator a call per worker and set of columns.
constexpr size_t kWorkersPerResetInterval = 100;
// A shorter stall must not cause third copies.
constexpr std::chrono::seconds kMaxStallDuration{1};
// Bounds the time that a sample adds to a query, and the size of the counts.
constexpr size_t kMaxSampledSegmentCount = 10'000;

}  // namespace

proto::WarmCacheRequest BuildWarmRequest(const proto::StageScan& scan, std::span<const RowGroupReference> row_groups) {
    proto::WarmCacheRequest request;
    for (const proto::ColumnSchema& column : scan.table().columns()) {
        if (std::ranges::count(scan.column_ids(), column.column_id()) > 0) {
            *request.add_columns() = column;
        }
    }
    AddSplits(row_groups, *request.mutable_splits());
    return request;
}

WarmCall RouteWarmRequest(proto::WarmCacheRequest request, const std::shared_ptr<WorkerStatus>& worker,
                          const QueryRoutes& routes, SchedulerTime now) {
    const auto relay = routes.SelectRelay(worker, now);
    if (relay != worker) {
        request.set_forward_address(worker->GetDescription().address);
    }
    return {.callee = relay, .request = std::move(request)};
}

void StartWarmCall(const WarmCall& call) { call.callee->GetClient().WarmCache(call.request); }

void CacheWarmer::RecordQuery(const ExecutableQuery& query, SchedulerTime now) {
    for (const WarmCall& call : SampleQuery(query, now)) {
        StartWarmCall(call);
    }
}

std::vector<WarmCall> CacheWarmer::SampleQuery(const ExecutableQuery& query, SchedulerTime now) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || now < next_sample_time_) {
        return {};
    }
    next_sample_time_ = now + kSampleInterval;
    // A lost worker is unresponsive for seconds before it leaves the membership, which is time to warm the next
    // choices.
    const auto registered_workers = worker_pool_.ListRegisteredWorkers();
    WorkerList workers = *registered_workers;
    std::erase_if(workers,
                  [&](const auto& worker) { return worker->GetUnresponsiveDuration(now) > kMaxStallDuration; });
    if (workers.size() < 2) {
        return {};
    }
    const QueryRoutes routes(query, worker_pool_.GetGrid(registered_workers));
    const std::vector<uint64_t> previous_hashes = std::exchange(worker_hashes_, ListNameHashes(workers));
    if (worker_hashes_ != previous_hashes) {
        ++membership_version_;
    }
    if (now >= next_reset_time_) {
        next_reset_time_ = now + (kResetInterval * (1 + (workers.size() / kWorkersPerResetInterval)));
        samples_.clear();
    }
    std::vector<WarmCall> calls;
    for (const proto::Stage& stage : query.plan.stages()) {
        CountSample(query, stage, workers, routes, now, calls);
    }
    return calls;
}

std::set<size_t> CacheWarmer::CountRowGroup(const proto::StageScan& scan, const RowGroupReference& row_group,
                                            size_t choice_count, absl::FunctionRef<size_t(size_t rank)> find_choice) {
    std::set<size_t> worker_indexes;
    for (const uint32_t column_id : scan.column_ids()) {
        ColumnSamples& column_samples = samples_[{row_group.identity_hash, row_group.placement_hash, column_id}];
        column_samples.resize(std::max(column_samples.size(), choice_count));
        for (size_t rank = 0; rank < choice_count; ++rank) {
            ChoiceSamples& samples = column_samples[rank];
            if (++samples.count < kHotSampleCount ||
                std::exchange(samples.membership_version, membership_version_) == membership_version_) {
                continue;
            }
            const size_t worker_index = find_choice(rank);
            const uint64_t worker_hash = worker_hashes_[worker_index];
            if (std::exchange(samples.warmed_worker_hash, worker_hash) != worker_hash) {
                worker_indexes.insert(worker_index);
            }
        }
    }
    return worker_indexes;
}

void CacheWarmer::CountSample(const ExecutableQuery& query, const proto::Stage& stage, const WorkerList& workers,
                              const QueryRoutes& routes, SchedulerTime now, std::vector<WarmCall>& calls) {
    const SegmentCover& cover = query.stage_segments[stage.stage_id()];
    if (cover.GetSegmentCount() > kMaxSampledSegmentCount) {
        return;
    }
    const ReplicatedScan* replicated_scan = query.FindReplicatedScan(stage);
    std::vector<size_t> replicas;
    if (replicated_scan != nullptr) {
        const size_t replica_count = worker_pool_.GetReplicaGroups().CountReplicas(*replicated_scan, now);
        replicas = RankReplicas(replicated_scan->group_hash, worker_hashes_, replica_count + 1);
    }
    std::map<size_t, std::vector<RowGroupReference>> row_groups_by_worker;
    const SegmentList segments = cover.ReadAllSegments();
    std::vector<RowGroupReference> scanned_row_groups = ListRowGroups(segments);
    const size_t choice_count = CountChoices(scanned_row_groups.size(), workers.size());
    for (RowGroupReference& row_group : scanned_row_groups) {
        const bool is_replicated = replicated_scan != nullptr && IsReplicated(*replicated_scan, *row_group.segment);
        if (is_replicated) {
            row_group.placement_hash = replicated_scan->group_hash;
        }
        std::optional<WorkerChoices> choices;
        const auto find_choice = [&](size_t rank) {
            if (is_replicated) {
                return replicas[rank];
            }
            return (choices ? *choices : choices.emplace(RankWorkers(row_group, worker_hashes_)))[rank];
        };
        for (const size_t worker_index :
             CountRowGroup(stage.scan(), row_group, is_replicated ? replicas.size() : choice_count, find_choice)) {
            row_groups_by_worker[worker_index].push_back(row_group);
        }
    }
    for (const auto& [worker_index, row_groups] : row_groups_by_worker) {
        calls.push_back(
            RouteWarmRequest(BuildWarmRequest(stage.scan(), row_groups), workers[worker_index], routes, now));
    }
}

}  // namespace splitplan
