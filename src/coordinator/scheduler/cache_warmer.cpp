#include "coordinator/scheduler/cache_warmer.hpp"

#include <algorithm>

#include "coordinator/scheduler/split_placement.hpp"

namespace splitplan {
namespace {

// Each reset sends the columns that are still hot again, which covers failed calls and evictions.
constexpr std::chrono::minutes kResetInterval{1};
// A shorter stall must not cause third copies.
constexpr std::chrono::seconds kMaxStallDuration{1};
// Bounds the time that a sample adds to a query, and the size of the counts.
constexpr size_t kMaxSampledSegmentCount = 10'000;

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

}  // namespace

void CacheWarmer::RecordQuery(const ExecutableQuery& query, SchedulerClock::time_point now) {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || now < next_sample_time_) {
        return;
    }
    next_sample_time_ = now + kSampleInterval;
    // A lost worker is unresponsive for seconds before it leaves the membership, which is time to warm the next
    // choices.
    const auto registered_workers = worker_pool_.ListRegisteredWorkers();
    WorkerList workers = *registered_workers;
    std::erase_if(workers,
                  [&](const auto& worker) { return worker->GetUnresponsiveDuration(now) > kMaxStallDuration; });
    if (workers.size() < 2) {
        return;
    }
    const QueryRoutes routes(query, worker_pool_.GetGrid(registered_workers));
    const std::vector<uint64_t> previous_hashes = std::exchange(worker_hashes_, ListNameHashes(workers));
    if (now >= next_reset_time_ || worker_hashes_ != previous_hashes) {
        next_reset_time_ = now + kResetInterval;
        sample_counts_.clear();
    }
    for (const proto::Stage& stage : query.plan.stages()) {
        CountSample(stage.scan(), query.stage_segments[stage.stage_id()], workers, routes);
    }
}

void CacheWarmer::CountSample(const proto::StageScan& scan, const SegmentList& segments, const WorkerList& workers,
                              const QueryRoutes& routes) {
    if (segments.size() > kMaxSampledSegmentCount) {
        return;
    }
    std::map<size_t, std::vector<RowGroupReference>> row_groups_by_worker;
    for (const RowGroupReference& row_group : ListRowGroups(segments)) {
        bool has_become_hot = false;
        for (const uint32_t column_id : scan.column_ids()) {
            has_become_hot |= ++sample_counts_[{row_group.placement_hash, column_id}] == kHotSampleCount;
        }
        if (has_become_hot) {
            const WorkerChoices choices = RankWorkers(row_group, worker_hashes_);
            row_groups_by_worker[choices.first].push_back(row_group);
            row_groups_by_worker[choices.second].push_back(row_group);
        }
    }
    for (const auto& [worker_index, row_groups] : row_groups_by_worker) {
        proto::WarmCacheRequest request = BuildWarmRequest(scan, row_groups);
        const auto relay = routes.SelectRelay(workers[worker_index]);
        if (relay != workers[worker_index]) {
            request.set_forward_address(workers[worker_index]->GetDescription().address);
        }
        relay->WarmCache(std::move(request));
    }
}

}  // namespace splitplan
