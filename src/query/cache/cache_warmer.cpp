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
        CountSample(stage.scan(), query.stage_segments[stage.stage_id()], workers, routes, now, calls);
    }
    return calls;
}

std::set<size_t> CacheWarmer::CountRowGroup(const proto::StageScan& scan, const RowGroupReference& row_group,
                                            size_t choice_count) {
    std::set<size_t> worker_indexes;
    std::optional<WorkerChoices> choices;
    for (const uint32_t column_id : scan.column_ids()) {
        ColumnSamples& column_samples = samples_[{row_group.placement_hash, column_id}];
        for (size_t rank = 0; rank < choice_count; ++rank) {
            ChoiceSamples& samples = column_samples[rank];
            if (++samples.count < kHotSampleCount ||
                std::exchange(samples.membership_version, membership_version_) == membership_version_) {
                continue;
            }
            if (!choices) {
                choices = RankWorkers(row_group, worker_hashes_);
            }
            const uint64_t worker_hash = worker_hashes_[(*choices)[rank]];
            if (std::exchange(samples.warmed_worker_hash, worker_hash) != worker_hash) {
                worker_indexes.insert((*choices)[rank]);
            }
        }
    }
    return worker_indexes;
}

void CacheWarmer::CountSample(const proto::StageScan& scan, const SegmentCover& cover, const WorkerList& workers,
                              const QueryRoutes& routes, SchedulerTime now, std::vector<WarmCall>& calls) {
    if (cover.GetSegmentCount() > kMaxSampledSegmentCount) {
        return;
    }
    std::map<size_t, std::vector<RowGroupReference>> row_groups_by_worker;
    const SegmentList segments = cover.ReadAllSegments();
    const std::vector<RowGroupReference> scanned_row_groups = ListRowGroups(segments);
    const size_t choice_count = CountChoices(scanned_row_groups.size(), workers.size());
    for (const RowGroupReference& row_group : scanned_row_groups) {
        for (const size_t worker_index : CountRowGroup(scan, row_group, choice_count)) {
            row_groups_by_worker[worker_index].push_back(row_group);
        }
    }
    for (const auto& [worker_index, row_groups] : row_groups_by_worker) {
        calls.push_back(RouteWarmRequest(BuildWarmRequest(scan, row_groups), workers[worker_index], routes, now));
    }
}

}  // namespace splitplan
