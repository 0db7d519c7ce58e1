#include "gateway/engine/task_helpers.hpp"

#include <duckdb/parallel/task_scheduler.hpp>

namespace splitplan {

void TaskHelpers::HelpDatabase(const duckdb::shared_ptr<duckdb::DatabaseInstance>& database) {
    static const size_t kCoreCount = duckdb::DBConfig::GetSystemMaxThreads(*duckdb::FileSystem::CreateLocal());
    helpers_.remove_if(
        [](const auto& helper) { return helper.wait_for(std::chrono::seconds(0)) != std::future_status::timeout; });
    auto& scheduler = duckdb::TaskScheduler::GetScheduler(*database);
    for (size_t count = scheduler.GetNumberOfTasks(); count > 0 && helpers_.size() + 1 < kCoreCount; --count) {
        // At the thread limit, std::async defers the function, which then never runs. The argument keeps the instance
        // alive only until the function returns.
        helpers_.push_back(std::async(
            [](duckdb::shared_ptr<duckdb::DatabaseInstance> instance) {  // NOLINT(performance-unnecessary-value-param)
                duckdb::TaskScheduler::GetScheduler(*instance).ExecuteTasks(SIZE_MAX);
            },
            database));
    }
}

}  // namespace splitplan
