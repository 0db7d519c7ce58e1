#include "coordinator/scheduler/work_stealing.hpp"

#include <algorithm>

namespace splitplan {
namespace {

std::map<std::shared_ptr<WorkerClient>, double> CountFreeThreads(const StageState& stage, const WorkerList& workers) {
    std::map<std::shared_ptr<WorkerClient>, double> free_thread_counts;
    for (const auto& worker : workers) {
        free_thread_counts[worker] = worker->GetDescription().thread_count;
    }
    for (const uint32_t task_index : stage.running_task_indexes) {
        const auto& parts = stage.tasks[task_index].running_attempts.back().parts;
        for (const AttemptPart& part : parts) {
            free_thread_counts[part.worker] -= part.is_finished ? 0 : 1.0 / static_cast<double>(parts.size());
        }
    }
    return free_thread_counts;
}

}  // namespace

bool UsesWorkStealing(const proto::Stage& stage) {
    static const bool kIsEnabled = std::getenv("SPLITPLAN_WORK_STEALING") != nullptr;  // NOLINT(concurrency-mt-unsafe)
    return kIsEnabled && stage.has_scan() && !stage.has_row_limit();
}

std::vector<TaskState*> SelectTasksWithStealing(StageState& stage, const WorkerList& workers) {
    auto free_thread_counts = CountFreeThreads(stage, workers);
    std::vector<TaskState*> tasks;
    std::vector<TaskState*> waiting_tasks;
    for (const uint32_t task_index : stage.pending_task_indexes) {
        TaskState& task = stage.tasks[task_index];
        if (task.has_started || std::ranges::count(workers, task.preferred_worker) == 0) {
            if (task.earliest_start_time <= SchedulerClock::now()) {
                tasks.push_back(&task);
            }
        } else if (double& free_thread_count = free_thread_counts[task.preferred_worker]; free_thread_count > 0) {
            --free_thread_count;
            tasks.push_back(&task);
        } else {
            waiting_tasks.push_back(&task);
        }
    }
    double idle_thread_count = 0;
    for (const auto& [worker, free_thread_count] : free_thread_counts) {
        idle_thread_count += std::max(free_thread_count, 0.0);
    }
    // A stolen task starts as a retry does, so that it is divided among the second choices of its row groups.
    const size_t stolen_count = std::min(waiting_tasks.size(), static_cast<size_t>(idle_thread_count));
    for (TaskState* task : std::span(waiting_tasks).last(stolen_count)) {
        task->has_started = true;
        task->retry_cause = {.name = "STOLEN", .worker = task->preferred_worker};
        task->failed_workers.push_back(task->preferred_worker);
        tasks.push_back(task);
    }
    return tasks;
}

}  // namespace splitplan
