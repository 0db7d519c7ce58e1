#include "coordinator/scheduler/cache_warmer.hpp"

#include <algorithm>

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

void SendWarmRequest(proto::WarmCacheRequest request, const std::shared_ptr<WorkerClient>& worker,
                     const QueryRoutes& routes) {
    const auto relay = routes.SelectRelay(worker);
    if (relay != worker) {
        request.set_forward_address(worker->GetDescription().address);
    }
    relay->WarmCache(std::move(request));
}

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
    if (worker_hashes_ != previous_hashes) {
        ++membership_version_;
    }
    if (now >= next_reset_time_) {
        next_reset_time_ = now + (kResetInterval * (1 + (workers.size() / kWorkersPerResetInterval)));
        samples_.clear();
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
        std::vector<ColumnSamples*> unranked_columns;
        for (const uint32_t column_id : scan.column_ids()) {
            ColumnSamples& samples = samples_[{row_group.placement_hash, column_id}];
            if (++samples.count >= kHotSampleCount &&
                std::exchange(samples.membership_version, membership_version_) != membership_version_) {
                unranked_columns.push_back(&samples);
            }
        }
        if (unranked_columns.empty()) {
            continue;
        }
        const WorkerChoices choices = RankWorkers(row_group, worker_hashes_);
        for (size_t rank = 0; rank < kWarmChoiceCount; ++rank) {
            const uint64_t worker_hash = worker_hashes_[choices[rank]];
            bool is_new_worker = false;
            for (ColumnSamples* samples : unranked_columns) {
                is_new_worker |= std::exchange(samples->warmed_worker_hashes[rank], worker_hash) != worker_hash;
            }
            if (is_new_worker) {
                row_groups_by_worker[choices[rank]].push_back(row_group);
            }
        }
    }
    for (const auto& [worker_index, row_groups] : row_groups_by_worker) {
        SendWarmRequest(BuildWarmRequest(scan, row_groups), workers[worker_index], routes);
    }
}

}  // namespace splitplan
