// Applies the partial-result cache to the stages of one query. See docs/result-cache.md.
#pragma once

#include "scheduler/task_graph.hpp"

namespace splitplan {

/// A scan stage is cacheable if it and all its producers are deterministic and it is not the last stage. Every method
/// does nothing if `query.result_cache` is null. Not thread-safe.
class CachedStages {
public:
    /// Hits and misses are added to `statistics`.
    CachedStages(const ExecutableQuery& query, proto::ExecutionStatistics& statistics)
        : query_(query), statistics_(statistics) {}

    /// Returns the cached tasks that scanned only members of `row_groups`, and removes those members. Each task has
    /// its `output`, whose parts have inline units and no worker.
    std::vector<TaskState> TakeCachedTasks(const StageState& stage, std::vector<RowGroupReference>& row_groups);
    /// Moves the inline output of the stages that had a miss from `graph` to the cache. Call it after the query ends.
    void StoreOutputs(TaskGraph& graph) const;

private:
    /// Covers all that determines the output for given row groups. Empty if the output is not deterministic.
    std::string ComputeFingerprint(const proto::Stage& stage);
    /// Also covers the segments that the stage scans.
    const std::string& GetOutputFingerprint(uint32_t stage_id);

    const ExecutableQuery& query_;
    proto::ExecutionStatistics& statistics_;
    std::map<uint32_t, std::string> output_fingerprints_;  ///< By stage_id.
    std::map<uint32_t, std::string> missed_keys_;          ///< By stage_id.
};

}  // namespace splitplan
