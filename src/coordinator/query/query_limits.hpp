// The coordinator's configurable limits.
#pragma once

#include <chrono>
#include <cstdint>

#include "bridge/upload_store.hpp"
#include "planner/stage_planner.hpp"
#include "proto/config.pb.h"

namespace splitplan {

struct QueryLimits {
    uint64_t max_download_bytes = 1ULL << 30U;
    uint64_t max_upload_bytes = 4ULL << 30U;
    uint64_t upload_memory_bytes = 1ULL << 30U;
    uint64_t upload_disk_bytes = 32ULL << 30U;
    std::chrono::seconds upload_ttl = kDefaultUploadTtl;
    uint64_t result_cache_bytes = 256ULL << 20U;
    uint32_t max_running_queries = 512;
    std::chrono::milliseconds queue_timeout = std::chrono::seconds(30);
    /// The default of splitplan_statement_timeout_seconds.
    std::chrono::seconds statement_timeout = std::chrono::hours(1);
    uint64_t query_history_bytes = 16ULL << 20U;
    /// A query counts against GetMaxRecentQueryCount for this long after its admission, so that long queries and idle
    /// readers do not block the others.
    std::chrono::milliseconds max_recent_query_age = std::chrono::seconds(10);
    /// A saturated coordinator runs about as many queries as it finishes in this time. By Little's law, that keeps
    /// their mean run time below the keepalive timeout.
    std::chrono::milliseconds throughput_window = std::chrono::seconds(2);
    uint32_t core_count = 1;
    uint32_t row_cost_factor = 1;
    StagePlannerOptions planner_options;

    /// Returns how many queries `core_count` cores can drive on `worker_count` workers. See journal/overload.md.
    [[nodiscard]] size_t GetMaxRecentQueryCount(size_t worker_count) const;
};

/// Returns the defaults, overridden by the nonzero fields of `config`.
QueryLimits ReadQueryLimits(const proto::CoordinatorConfig& config);

}  // namespace splitplan
