#include "query/scheduler_events.hpp"

#include <prometheus/counter.h>
#include <spdlog/spdlog.h>

#include "base/metrics.hpp"

namespace splitplan {

void LogRetry(const std::string& query_id, const StageState& stage, const TaskState& task) {
    static auto& retries = prometheus::BuildCounter()
                               .Name("splitplan_task_retries_total")
                               .Help("Repeated and hedged task attempts by cause")
                               .Register(*GetMetricsRegistry());
    retries.Add({{"cause", std::string(task.retry_cause.name)}}).Increment();
    spdlog::warn("retrying task: query_id={} stage_id={} task_index={} cause={} worker={}", query_id,
                 stage.stage->stage_id(), task.task_index, task.retry_cause.name,
                 task.retry_cause.worker->GetDescription().name);
}

void LogSlowStage(const std::string& query_id, const StageState& stage, const WorkerStatus& last_worker) {
    constexpr std::chrono::seconds kMinSlowTaskDuration{1};
    if (stage.max_task_duration >= kMinSlowTaskDuration) {
        spdlog::info("slow stage: query_id={} stage_id={} kind={} task_count={} max_task_ms={} last_worker={}",
                     query_id, stage.stage->stage_id(),
                     stage.stage->is_merge() ? "MERGE" : proto::Stage::Parallelism_Name(stage.stage->parallelism()),
                     stage.tasks.size(), stage.max_task_duration / std::chrono::milliseconds(1),
                     last_worker.GetDescription().name);
    }
}

}  // namespace splitplan
