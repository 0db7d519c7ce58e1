// Sends the tasks of one query to their workers, directly or through relays.
#pragma once

#include "coordinator/scheduler/worker_grid.hpp"
#include "dispatch/task_calls.hpp"

namespace splitplan {

struct TaskDispatch {
    proto::Task task;
    std::shared_ptr<WorkerClient> worker;
    std::shared_ptr<WorkerClient> relay;  ///< Can be `worker`.
    bool is_mergeable = false;            ///< The relay can merge the output with that of other tasks.
};

/// Not thread-safe.
class TaskDispatcher {
public:
    TaskDispatcher(const ExecutableQuery& query, const QueryRoutes& routes) : query_(query), routes_(routes) {}
    TaskDispatcher(const TaskDispatcher&) = delete;
    TaskDispatcher& operator=(const TaskDispatcher&) = delete;
    /// Cancels the remaining calls and releases the units that workers retain for the query.
    ~TaskDispatcher();

    /// `request` is a result of BuildStageRequest.
    void StartTasks(proto::RunTasksRequest request, std::vector<TaskDispatch> dispatches);
    void AbandonAttempt(uint32_t attempt_id) { calls_->AbandonAttempt(attempt_id); }
    std::vector<TaskOutcome> WaitForOutcomes(SchedulerClock::duration timeout);

private:
    void RecordOutcome(const TaskOutcome& outcome);

    const ExecutableQuery& query_;
    const QueryRoutes& routes_;
    std::unique_ptr<TaskCalls> calls_ = std::make_unique<TaskCalls>();
    /// By attempt_id, the worker of each attempt that is not known to have ended without retained units.
    std::unordered_map<uint32_t, std::shared_ptr<WorkerClient>> retaining_workers_;
};

}  // namespace splitplan
