// Concurrent RUN_TASKS and RELAY_TASKS calls, whose outcomes one thread of a coordinator or relay consumes.
#pragma once

#include <map>
#include <unordered_map>

#include "transport/task_outcome.hpp"
#include "transport/worker_client.hpp"

namespace splitplan {

/// Yields one final TaskOutcome that covers each attempt that is started and not abandoned. Not thread-safe.
class TaskCalls {
public:
    /// The callees end their calls at `deadline`. A relay then cancels the calls that it has made. `on_reply` runs on
    /// another thread when WaitForOutcomes has new input. It must not block, and does not run after the destructor.
    explicit TaskCalls(SchedulerTime deadline = SchedulerTime::max(), std::function<void()> on_reply = nullptr);
    TaskCalls(const TaskCalls&) = delete;
    TaskCalls& operator=(const TaskCalls&) = delete;
    /// Cancels the remaining calls.
    ~TaskCalls();

    /// Uses RELAY_TASKS if the tasks have a `worker_address`. Each `attempt_id` must be unique among the unfinished.
    void StartCall(const std::shared_ptr<WorkerStatus>& callee, const proto::RunTasksRequest& request);
    /// Discards the outcome of `attempt_id`, and cancels its call if the call has no other unfinished task.
    void AbandonAttempt(uint32_t attempt_id);
    /// The unfinished attempts get no outcome afterwards.
    void CancelCalls() const;
    /// Waits up to `timeout` for a reply, and returns all outcomes that are available.
    std::vector<TaskOutcome> WaitForOutcomes(SchedulerDuration timeout);
    [[nodiscard]] bool HasUnfinishedAttempts() const { return !call_indexes_.empty(); }

private:
    struct ReplyQueue;

    struct TaskId {
        uint32_t stage_id = 0;
        uint32_t task_index = 0;
    };

    struct Call {
        std::shared_ptr<WorkerStatus> callee;
        uint64_t call_id = 0;
        bool was_connected = false;
        std::map<uint32_t, TaskId> unfinished_tasks;  ///< By attempt_id.
    };

    void AcceptResult(Call& call, const std::string& response, std::vector<TaskOutcome>& outcomes);
    void FailUnfinishedTasks(const Call& call, const proto::WorkerReply& reply, std::vector<TaskOutcome>& outcomes);

    SchedulerTime deadline_;
    std::shared_ptr<ReplyQueue> replies_;
    uint64_t next_call_index_ = 0;
    std::unordered_map<uint64_t, Call> calls_;             ///< By call index.
    std::unordered_map<uint32_t, uint64_t> call_indexes_;  ///< By the attempt_id of each unfinished attempt.
};

void AddStatistics(const proto::ExecutionStatistics& addend, proto::ExecutionStatistics& sum);

}  // namespace splitplan
