// Concurrent RunTasks and RelayTasks calls, driven by one thread of a coordinator or relay.
#pragma once

#include <grpcpp/completion_queue.h>

#include <unordered_map>

#include "transport/task_outcome.hpp"
#include "transport/worker_client.hpp"

namespace splitplan {

/// Yields one final TaskOutcome that covers each attempt that is started and not abandoned. Not thread-safe.
class TaskCalls {
public:
    /// The callees end their calls at `deadline`. A relay then cancels the calls that it has made.
    explicit TaskCalls(SchedulerTime deadline = SchedulerTime::max());
    TaskCalls(const TaskCalls&) = delete;
    TaskCalls& operator=(const TaskCalls&) = delete;
    /// Cancels the remaining calls.
    ~TaskCalls();

    /// Calls RelayTasks if the tasks have a `worker_address`. Each `attempt_id` must be unique among the unfinished.
    void StartCall(const std::shared_ptr<WorkerStatus>& callee, const proto::RunTasksRequest& request);
    /// Discards the outcome of `attempt_id`, and cancels its call if the call has no other unfinished task.
    void AbandonAttempt(uint32_t attempt_id);
    /// Waits up to `timeout` for an outcome, and returns all that are available.
    std::vector<TaskOutcome> WaitForOutcomes(SchedulerDuration timeout);
    [[nodiscard]] bool HasUnfinishedAttempts() const { return !calls_by_attempt_id_.empty(); }

private:
    struct Call;

    /// Starts the operation that follows the completed one, or destroys a finished call.
    void AdvanceCall(Call& call, bool is_ok);
    void AcceptResult(Call& call, std::vector<TaskOutcome>& outcomes);
    void FailUnfinishedTasks(Call& call, std::vector<TaskOutcome>& outcomes);

    SchedulerTime deadline_;
    grpc::CompletionQueue completion_queue_;
    std::unordered_map<Call*, std::unique_ptr<Call>> calls_;
    std::unordered_map<uint32_t, Call*> calls_by_attempt_id_;
};

/// The server's end of a RunTasks or RelayTasks call. Not thread-safe.
class TaskResultWriter {
public:
    explicit TaskResultWriter(grpc::ServerWriter<proto::TaskResult>& writer) : writer_(writer) {}

    /// Sends `results` in few socket writes, with the call's status if `is_last`. Returns false if the caller is gone.
    bool WriteResults(const std::vector<proto::TaskResult>& results, bool is_last);

private:
    grpc::ServerWriter<proto::TaskResult>& writer_;
    bool has_written_ = false;
};

void AddStatistics(const proto::ExecutionStatistics& addend, proto::ExecutionStatistics& sum);

}  // namespace splitplan
