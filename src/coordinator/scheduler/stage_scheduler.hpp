// Runs the stages of one query on the workers and recovers from their failures.
#pragma once

#include "base/error.hpp"
#include "bridge/batch_buffer.hpp"
#include "coordinator/scheduler/cached_stages.hpp"
#include "coordinator/scheduler/task_dispatcher.hpp"
#include "coordinator/scheduler/task_graph.hpp"

namespace splitplan {

struct QueryProgress {
    uint64_t task_count = 0;
    uint64_t completed_task_count = 0;
    uint64_t cpu_microseconds = 0;
};

/// Receives the result and the progress of a query, on the scheduler's thread. Any exception ends the query.
class QueryListener {
public:
    virtual ~QueryListener() = default;

    /// Called at least every 250 ms, except during AppendResult.
    virtual void ReportProgress(const QueryProgress& progress) = 0;
    /// Called for each profile in a task result, when it arrives.
    virtual void RecordTask(const proto::TaskProfile& profile) {}
    /// Announces the size of the next AppendResult, before the batches are fetched.
    virtual void CheckResultSize(uint64_t byte_count) = 0;
    /// Delivers the complete, verified output of one task. No new task starts while this call blocks.
    virtual void AppendResult(const BatchBuffer& batches) = 0;
    /// Withdraws every preceding AppendResult. There is none unless IsResultRestartable is true for the plan.
    virtual void RestartResult() = 0;
};

/// An event loop on the calling thread. Destruction cancels the remaining tasks. Not thread-safe.
class StageScheduler {
public:
    /// Waits for a worker to register if there is none. Throws UNAVAILABLE after a timeout.
    StageScheduler(const ExecutableQuery& query, WorkerPool& worker_pool, BatchStorage& result_storage,
                   QueryListener& listener);

    /// Returns once the whole result has been delivered to the listener.
    proto::QuerySummary RunQuery();

private:
    std::shared_ptr<const WorkerList> WaitForWorkers();
    [[nodiscard]] QueryProgress GetProgress() const;

    void StartRunnableTasks(bool should_hedge);
    /// Creates the tasks of `stage`. Returns false if it has none to run, because it is skipped or cached.
    bool PrepareStage(StageState& stage);
    std::vector<TaskState*> SelectPendingTasks(StageState& stage, const WorkerList& workers);
    void StartAttempts(StageState& stage, const std::vector<TaskState*>& tasks, const WorkerList& workers);

    void HandleOutcome(TaskOutcome& outcome);
    void HandleFailure(StageState& stage, TaskState& task, const AttemptPart& part, const TaskOutcome& outcome);
    void DiscardOutputOfWorkers(const std::set<std::string>& addresses);

    void DeliverResults();
    bool TryFetchOutput(const StageState& stage, TaskState& task, BatchBuffer& batches);

    const ExecutableQuery& query_;
    WorkerPool& worker_pool_;
    BatchStorage& result_storage_;
    QueryListener& listener_;
    QueryProgress progress_;
    proto::QuerySummary summary_;
    SchedulerClock::time_point start_time_ = SchedulerClock::now();
    uint32_t next_attempt_id_ = 0;
    /// Result tasks are delivered in index order, so that a repeated query can reproduce an interrupted result.
    size_t delivered_task_count_ = 0;
    CachedStages cached_stages_{query_, *summary_.mutable_statistics()};
    QueryRoutes routes_;
    TaskDispatcher dispatcher_{query_, routes_};
    TaskGraph graph_;
};

}  // namespace splitplan
