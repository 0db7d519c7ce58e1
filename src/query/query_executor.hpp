// Drives the scheduler of one query with real calls and the real clock, and delivers its result.
#pragma once

#include "bridge/batch_buffer.hpp"
#include "query/cache/cached_stages.hpp"
#include "query/upload_partitioner.hpp"
#include "scheduler/query_scheduler.hpp"
#include "transport/task_dispatcher.hpp"

namespace splitplan {

struct QueryProgress {
    uint64_t task_count = 0;
    uint64_t completed_task_count = 0;
    uint64_t cpu_microseconds = 0;
};

/// Receives the result and the progress of a query, on the executor's thread. Any exception ends the query.
class QueryListener {
public:
    virtual ~QueryListener() = default;

    /// Called at least every 250 ms, except during AppendResult.
    virtual void ReportProgress(const QueryProgress& progress) = 0;
    /// Called for each task attempt, before it is sent to its worker.
    virtual void RecordDispatch(uint32_t stage_id, uint32_t attempt_id) {}
    /// Called once the first tasks have been sent, before any result. They keep running while it blocks,
    /// unless any thread calls `cancel_tasks` meanwhile. The next ReportProgress must then throw.
    virtual void ReportStartedTasks(const std::function<void()>& cancel_tasks) {}
    /// Called for each profile in a task result, when it arrives.
    virtual void RecordTask(const proto::TaskProfile& profile) {}
    /// Announces the size of the next AppendResult, before the batches are fetched.
    virtual void CheckResultSize(uint64_t byte_count) = 0;
    /// Delivers the complete, verified output of one task. No new task starts while this call blocks.
    virtual void AppendResult(const BatchBuffer& batches) = 0;
    /// Withdraws every preceding AppendResult. There is none unless IsResultRestartable is true for the plan.
    virtual void RestartResult() = 0;
};

/// Called when the `row_count` of a complete stage is outside `expected`. Any exception ends the query.
using RowCountObserver = std::function<void(const proto::ExpectedRowCount& expected, uint64_t row_count)>;

/// An event loop on the calling thread. Destruction cancels the remaining tasks. Not thread-safe.
class QueryExecutor final : private SchedulerActions {
public:
    /// Waits for a worker to register if there is none. Throws UNAVAILABLE after a timeout.
    QueryExecutor(const ExecutableQuery& query, WorkerPool& worker_pool, ChannelPool& channels,
                  BatchStorage& result_storage, QueryListener& listener, RowCountObserver observe_row_count = {});

    /// Returns once the whole result has been delivered to the listener.
    proto::QuerySummary RunQuery();
    /// Sums the finished tasks, also after RunQuery has thrown.
    [[nodiscard]] const proto::ExecutionStatistics& GetStatistics() const { return summary_.statistics(); }

private:
    void StartTasks(const StageState& stage, std::vector<TaskAssignment> assignments) override;
    void StartChain(std::span<const ChainedAssignment> chain) override;
    void AbandonAttempt(uint32_t attempt_id) override { dispatcher_.AbandonAttempt(attempt_id); }
    void StartProbe(const std::shared_ptr<WorkerStatus>& worker) override { ProbeWorker(worker); }
    void RestartResult() override;
    std::vector<TaskState> TakeCachedTasks(const StageState& stage,
                                           std::vector<RowGroupReference>& row_groups) override;
    void ReportRetry(const StageState& stage, const TaskState& task) override;
    void ReportCompleteStage(const StageState& stage, const WorkerStatus& last_worker) override;

    [[nodiscard]] proto::RunTasksRequest BuildRequest(const StageState& stage) const;
    /// Records the dispatch of `assignment`, and returns its message.
    proto::Task PrepareTask(const StageState& stage, const TaskAssignment& assignment);
    [[nodiscard]] QueryProgress GetProgress() const;
    void HandleOutcomes(SchedulerDuration timeout);
    void DeliverResult(const TaskState& task);
    /// Throws UNIT_LOST if a worker that retains the output has lost it or is late.
    void FetchOutput(const TaskState& task, BatchBuffer& batches);

    const ExecutableQuery& query_;
    WorkerPool& worker_pool_;
    ChannelPool& channels_;
    BatchStorage& result_storage_;
    QueryListener& listener_;
    RowCountObserver observe_row_count_;
    proto::QuerySummary summary_;
    CachedStages cached_stages_{query_, *summary_.mutable_statistics()};
    UploadPartitioner upload_partitioner_{query_, [this] { listener_.ReportProgress(GetProgress()); }};
    QueryScheduler scheduler_;
    TaskDispatcher dispatcher_;
};

}  // namespace splitplan
