#include "scheduler/query_cost.hpp"

#include <algorithm>

namespace splitplan {

proto::QueryPriority BuildQueryPriority(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics,
                                        uint32_t thread_count, std::chrono::steady_clock::time_point now) {
    constexpr std::chrono::microseconds kUnit{1};
    proto::QueryPriority priority;
    priority.set_start_time_microseconds(query.start_time.time_since_epoch() / kUnit);
    priority.set_expected_service_microseconds(query.expected_service.count() / thread_count);
    priority.set_attained_service_microseconds(
        (statistics.cpu_microseconds() + statistics.disk_load_microseconds() + statistics.store_load_microseconds()) /
        thread_count);
    if (query.task_deadline != std::chrono::steady_clock::time_point::max()) {
        priority.set_timeout_microseconds((std::max(query.task_deadline, now) - now) / kUnit);
    }
    return priority;
}

}  // namespace splitplan
