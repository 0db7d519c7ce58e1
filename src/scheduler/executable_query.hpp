// The input of the stage scheduler.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "proto/task.pb.h"
#include "storage/segment_cover.hpp"

namespace splitplan {

class QueryUploads;
class ResultCache;
class ResultCacheMerger;

/// A scan whose small segments are placed on a replica group. See ReplicaGroups.
struct ReplicatedScan {
    TreeSize tree_size;
    uint64_t row_cost_factor = 1;
    uint64_t group_hash = 0;
    std::chrono::duration<double> work{};  ///< The estimated CPU time of those segments.
    size_t worker_count = 1;               ///< Among which they are divided.
};

struct ExecutableQuery {
    [[nodiscard]] const ReplicatedScan* FindReplicatedScan(const proto::Stage& stage) const {
        const auto scan = replicated_scans.find(stage.stage_id());
        return scan == replicated_scans.end() ? nullptr : &scan->second;
    }

    /// The fields that every RunTasks call shares: query_id, user, snapshot and settings.
    proto::RunTasksRequest request_prototype;
    proto::StagePlan plan;
    /// The segments that remain after pruning, by stage_id. Empty for a stage without a scan.
    std::vector<SegmentCover> stage_segments;
    std::map<std::string, proto::Upload> uploads_by_digest;
    const QueryUploads* uploads = nullptr;  ///< Optional. Without it, no upload is partitioned.
    /// The ExchangeService that serves the uploads.
    std::string upload_address;
    /// Multiplies the cost of a row in task sizing, and lowers the size of the outputs that relays merge.
    uint64_t row_cost_factor = 1;
    /// Bounds the work that a retry repeats. Tasks are preemptible, so it does not affect other queries.
    uint64_t max_task_milliseconds = 1000;
    /// The tasks of a scan are created for this many segments at a time.
    uint64_t batch_segment_count = UINT64_MAX;
    ResultCache* result_cache = nullptr;                  ///< Null if the query does not use it.
    ResultCacheMerger* result_cache_merger = nullptr;     ///< Required if there are `output_mergers`.
    std::map<uint32_t, proto::Stage> output_mergers;      ///< By stage_id; see StagePlannerOptions.
    std::map<uint32_t, ReplicatedScan> replicated_scans;  ///< By stage_id.
    bool chains_stages = false;  ///< Stages with one task can share a call with their consumers.
    /// Workers end the tasks at this time, also if the coordinator is paused or unreachable.
    std::chrono::steady_clock::time_point task_deadline = std::chrono::steady_clock::time_point::max();
    std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
    std::chrono::microseconds expected_service{0};             ///< Summed over all threads; 0 if it is unknown.
    std::optional<std::chrono::microseconds> routine_service;  ///< Likewise summed. See proto::QueryPriority.
    bool is_deferred = false;
};

}  // namespace splitplan
