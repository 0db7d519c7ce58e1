// The concurrent RunTasks calls of one query, driven by the query's own thread.
#pragma once

#include <grpcpp/completion_queue.h>

#include <optional>
#include <unordered_map>
#include <unordered_set>

#include "base/error.hpp"
#include "coordinator/scheduler/worker_client.hpp"

namespace splitplan {

/// How one attempt of a task on one worker ended.
struct TaskOutcome {
    uint32_t stage_id = 0;
    std::shared_ptr<WorkerClient> worker;
    proto::TaskResult result;
    std::optional<Error> error;
    bool is_connection_lost = false;  ///< The worker was connected when the call started.
};

/// Yields exactly one TaskOutcome for each task that is started and not abandoned. Not thread-safe.
class TaskCalls {
public:
    explicit TaskCalls(std::string query_id);
    TaskCalls(const TaskCalls&) = delete;
    TaskCalls& operator=(const TaskCalls&) = delete;
    /// Cancels the remaining calls and releases the units that workers retain for the query.
    ~TaskCalls();

    /// Each `attempt_id` must be unique within the query.
    void StartCall(const std::shared_ptr<WorkerClient>& worker, const proto::RunTasksRequest& request);
    /// Discards the outcome of `attempt_id`, and cancels its call if the call has no other unfinished task.
    void AbandonAttempt(uint32_t attempt_id);
    /// Waits up to `timeout` for an outcome, and returns all that are available.
    std::vector<TaskOutcome> WaitForOutcomes(std::chrono::milliseconds timeout);

private:
    struct Call;

    /// Starts the operation that follows the completed one, or destroys a finished call.
    void AdvanceCall(Call& call, bool is_ok);
    void AcceptResult(Call& call, std::vector<TaskOutcome>& outcomes);
    void FailUnfinishedTasks(Call& call, std::vector<TaskOutcome>& outcomes);

    std::string query_id_;
    grpc::CompletionQueue completion_queue_;
    std::unordered_map<Call*, std::unique_ptr<Call>> calls_;
    std::unordered_map<uint32_t, Call*> calls_by_attempt_id_;
    std::unordered_set<std::shared_ptr<WorkerClient>> retaining_workers_;
};

}  // namespace splitplan
