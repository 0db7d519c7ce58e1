// Sends the tasks of one query to their workers, directly or through relays.
#pragma once

#include "transport/task_calls.hpp"

namespace splitplan {

struct TaskDispatch {
    proto::Task task;
    std::shared_ptr<WorkerStatus> worker;
    std::shared_ptr<WorkerStatus> relay;  ///< Can be `worker`.
    bool is_mergeable = false;            ///< The relay can merge the output with that of other tasks.
};

/// Not thread-safe.
class TaskDispatcher {
public:
    /// Returns the worker to call in order to reach `worker`.
    using RelaySelector = std::function<std::shared_ptr<WorkerStatus>(const std::shared_ptr<WorkerStatus>& worker)>;

    TaskDispatcher(std::string query_id, RelaySelector select_relay, SchedulerTime deadline)
        : query_id_(std::move(query_id)),
          select_relay_(std::move(select_relay)),
          calls_(std::make_unique<TaskCalls>(deadline)) {}
    TaskDispatcher(const TaskDispatcher&) = delete;
    TaskDispatcher& operator=(const TaskDispatcher&) = delete;
    /// Cancels the remaining calls and releases the units that workers retain for the query.
    ~TaskDispatcher();

    /// `request` has no tasks. Relays apply `merge_stage`, unless it is null, to the mergeable outputs.
    void StartTasks(proto::RunTasksRequest request, const proto::Stage* merge_stage,
                    std::vector<TaskDispatch> dispatches);
    /// Runs `requests`, which have one task each, as the chained requests of one call.
    void StartChain(const std::shared_ptr<WorkerStatus>& worker, std::vector<proto::RunTasksRequest> requests);
    void AbandonAttempt(uint32_t attempt_id) { calls_->AbandonAttempt(attempt_id); }
    void CancelCalls() const { calls_->CancelCalls(); }
    std::vector<TaskOutcome> WaitForOutcomes(SchedulerDuration timeout);

private:
    void UpdateRetainingWorkers(const TaskOutcome& outcome);

    std::string query_id_;
    RelaySelector select_relay_;
    std::unique_ptr<TaskCalls> calls_;
    /// By attempt_id, the worker of each attempt that is not known to have ended without retained units.
    std::unordered_map<uint32_t, std::shared_ptr<WorkerStatus>> retaining_workers_;
};

}  // namespace splitplan
