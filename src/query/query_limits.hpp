// The coordinator's configurable limits.
#pragma once

#include <chrono>
#include <cstdint>

#include "bridge/upload_store.hpp"
#include "proto/config.pb.h"
#include "scheduler/admission_controller.hpp"
#include "staging/stage_planner.hpp"

namespace splitplan {

struct QueryLimits {
    uint64_t max_download_bytes = 1ULL << 30U;
    uint64_t max_upload_bytes = 4ULL << 30U;
    uint64_t upload_memory_bytes = 1ULL << 30U;
    uint64_t upload_disk_bytes = 32ULL << 30U;
    std::chrono::seconds upload_ttl = kDefaultUploadTtl;
    uint64_t result_cache_bytes = 256ULL << 20U;
    AdmissionOptions admission;
    /// The default of splitplan_statement_timeout_seconds.
    std::chrono::seconds statement_timeout = std::chrono::hours(1);
    uint64_t query_history_bytes = 16ULL << 20U;
    /// Ends a call whose client reads nothing for this long, which frees the query's outputs. The client can resume.
    std::chrono::seconds unread_result_timeout = std::chrono::minutes(5);
    uint32_t row_cost_factor = 1;
    uint32_t max_task_milliseconds = 1000;
    uint32_t scan_batch_segments = 4096;
    StagePlannerOptions planner_options;
};

/// Returns the defaults, overridden by the nonzero fields of `config`.
QueryLimits ReadQueryLimits(const proto::CoordinatorConfig& config);

}  // namespace splitplan
