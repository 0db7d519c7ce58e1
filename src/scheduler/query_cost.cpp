#include "scheduler/query_cost.hpp"

#include <algorithm>

namespace splitplan {

proto::QueryPriority BuildQueryPriority(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics,
                                        uint32_t thread_count, std::chrono::steady_clock::time_point now) {
    constexpr std::chrono::microseconds kUnit{1};
    proto::QueryPriority priority;
    priority.set_age_microseconds((std::max(query.start_time, now) - query.start_time) / kUnit);
    priority.set_expected_service_microseconds(query.expected_service.count() / thread_count);
    // Each worker charges its own loads from the object store.
    priority.set_attained_service_microseconds((statistics.cpu_microseconds() + statistics.disk_load_microseconds()) /
                                               thread_count);
    if (query.routine_service) {
        priority.set_routine_service_microseconds(query.routine_service->count() / thread_count);
    }
    priority.set_is_deferred(query.is_deferred);
    if (query.task_deadline != std::chrono::steady_clock::time_point::max()) {
        priority.set_timeout_microseconds((std::max(query.task_deadline, now) - now) / kUnit);
    }
    return priority;
}

}  // namespace splitplan
