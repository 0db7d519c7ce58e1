// Keeps a second copy of frequently scanned columns, so that a retry or a hedge does not start cold.
#pragma once

#include <absl/container/node_hash_map.h>

#include "coordinator/scheduler/executable_query.hpp"
#include "coordinator/scheduler/split_placement.hpp"
#include "coordinator/scheduler/worker_pool.hpp"

namespace splitplan {

proto::WarmCacheRequest BuildWarmRequest(const proto::StageScan& scan, std::span<const RowGroupReference> row_groups);
/// Does not block.
void SendWarmRequest(proto::WarmCacheRequest request, const std::shared_ptr<WorkerClient>& worker,
                     const QueryRoutes& routes);

/// Samples queries and counts how often each column of each row group occurs in them. A column that occurs often is
/// sent to the two workers that PlaceRowGroups prefers for it. Thread-safe.
class CacheWarmer {
public:
    static constexpr std::chrono::milliseconds kSampleInterval{250};
    static constexpr uint32_t kHotSampleCount = 12;

    explicit CacheWarmer(WorkerPool& worker_pool) : worker_pool_(worker_pool) {}

    /// Does not block.
    void RecordQuery(const ExecutableQuery& query, SchedulerClock::time_point now);

private:
    struct ColumnSamples {
        uint32_t count = 0;
        uint32_t membership_version = 0;  ///< At which the workers were last ranked.
        std::array<uint64_t, kWarmChoiceCount> warmed_worker_hashes{};
    };

    void CountSample(const proto::StageScan& scan, const SegmentList& segments, const WorkerList& workers,
                     const QueryRoutes& routes);

    WorkerPool& worker_pool_;
    std::mutex mutex_;
    SchedulerClock::time_point next_sample_time_;
    SchedulerClock::time_point next_reset_time_;
    std::vector<uint64_t> worker_hashes_;
    uint32_t membership_version_ = 0;  ///< Counts the changes of `worker_hashes_`.
    /// By placement_hash and column_id.
    absl::node_hash_map<std::pair<uint64_t, uint32_t>, ColumnSamples> samples_;
};

}  // namespace splitplan
