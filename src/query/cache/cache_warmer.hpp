// Keeps copies of frequently scanned columns, so that a moved, retried or hedged task does not start cold.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <set>

#include "scheduler/executable_query.hpp"
#include "scheduler/split_placement.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {

struct WarmCall {
    std::shared_ptr<WorkerStatus> callee;
    proto::WarmCacheRequest request;
};

proto::WarmCacheRequest BuildWarmRequest(const proto::StageScan& scan, std::span<const RowGroupReference> row_groups);
WarmCall RouteWarmRequest(proto::WarmCacheRequest request, const std::shared_ptr<WorkerStatus>& worker,
                          const QueryRoutes& routes, SchedulerTime now);
/// Does not block.
void StartWarmCall(const WarmCall& call);

/// Samples queries and counts how often each column of each row group occurs in them. A column that occurs often is
/// sent to each worker that PlaceRowGroups or its replica group can choose for it. Thread-safe.
class CacheWarmer {
public:
    static constexpr std::chrono::milliseconds kSampleInterval{250};
    static constexpr uint32_t kHotSampleCount = 12;

    explicit CacheWarmer(WorkerPool& worker_pool) : worker_pool_(worker_pool) {}

    /// Counts `query` if a sample is due. Returns the calls for the columns that became hot.
    std::vector<WarmCall> SampleQuery(const ExecutableQuery& query, SchedulerTime now);
    /// Starts the calls that SampleQuery returns. Does not block.
    void RecordQuery(const ExecutableQuery& query, SchedulerTime now);

private:
    /// The samples whose scans could use one choice of a column.
    struct ChoiceSamples {
        uint32_t count = 0;
        uint32_t membership_version = 0;  ///< At which the workers were last ranked.
        uint64_t warmed_worker_hash = 0;
    };
    using ColumnSamples = absl::InlinedVector<ChoiceSamples, std::tuple_size_v<WorkerChoices>>;

    /// Returns the indexes of the workers that must be sent the columns of `row_group`. `find_choice` returns
    /// the index of the worker with a rank below `choice_count`.
    std::set<size_t> CountRowGroup(const proto::StageScan& scan, const RowGroupReference& row_group,
                                   size_t choice_count, absl::FunctionRef<size_t(size_t rank)> find_choice);
    void CountSample(const ExecutableQuery& query, const proto::Stage& stage, const WorkerList& workers,
                     const QueryRoutes& routes, SchedulerTime now, std::vector<WarmCall>& calls);

    WorkerPool& worker_pool_;
    std::mutex mutex_;
    SchedulerTime next_sample_time_;
    SchedulerTime next_reset_time_;
    std::vector<uint64_t> worker_hashes_;
    uint32_t membership_version_ = 0;  ///< Counts the changes of `worker_hashes_`.
    /// By identity_hash, placement_hash and column_id.
    absl::node_hash_map<std::tuple<uint64_t, uint64_t, uint32_t>, ColumnSamples> samples_;
};

}  // namespace splitplan
