#include "query/query_limits.hpp"

#include <algorithm>

namespace splitplan {

QueryLimits ReadQueryLimits(const proto::CoordinatorConfig& config) {
    constexpr uint32_t kMaxRowCostFactor = 1'000'000;
    const auto override_limit = []<typename Value>(auto& limit, Value value) {
        if (value != Value{}) {
            limit = value;
        }
    };
    QueryLimits limits;
    override_limit(limits.max_download_bytes, config.max_download_bytes());
    override_limit(limits.max_upload_bytes, config.max_upload_bytes());
    override_limit(limits.upload_memory_bytes, config.upload_memory_bytes());
    override_limit(limits.upload_disk_bytes, config.upload_disk_bytes());
    override_limit(limits.upload_ttl, std::chrono::seconds(config.upload_ttl_seconds()));
    override_limit(limits.result_cache_bytes, config.result_cache_bytes());
    override_limit(limits.admission.max_running_queries, config.max_running_queries());
    override_limit(limits.admission.queue_timeout, std::chrono::seconds(config.queue_timeout_seconds()));
    override_limit(limits.statement_timeout, std::chrono::seconds(config.statement_timeout_seconds()));
    override_limit(limits.query_history_bytes, config.query_history_bytes());
    override_limit(limits.unread_result_timeout, std::chrono::seconds(config.unread_result_timeout_seconds()));
    override_limit(limits.row_cost_factor, std::min(config.row_cost_factor(), kMaxRowCostFactor));
    override_limit(limits.max_task_milliseconds, config.max_task_milliseconds());
    override_limit(limits.scan_batch_segments, config.scan_batch_segments());
    override_limit(limits.planner_options.max_broadcast_bytes, config.max_broadcast_bytes());
    override_limit(limits.planner_options.max_gather_rows, config.max_gather_rows());
    override_limit(limits.planner_options.max_in_memory_median_rows, config.max_in_memory_median_rows());
    override_limit(limits.planner_options.max_fan_out, config.max_fan_out());
    return limits;
}

}  // namespace splitplan
