// Decides which task of one query runs where and when. See docs/execution.md and journal/scheduler-core.md.
#pragma once

#include "base/error.hpp"
#include "scheduler/fetch_failures.hpp"
#include "scheduler/task_creation.hpp"
#include "transport/task_outcome.hpp"

namespace splitplan {

/// One part of a new attempt of `task`.
struct TaskAssignment {
    const TaskState* task = nullptr;
    AttemptPart part;
    std::vector<RowGroupReference> row_groups;
    bool is_retry = false;
};

/// The only task of a stage in a chain.
struct ChainedAssignment {
    const StageState* stage = nullptr;
    TaskAssignment assignment;
};

/// Carries out a scheduler's decisions, on real or simulated workers. No method can block or call the scheduler, except
/// for its const methods.
class SchedulerActions {
public:
    virtual ~SchedulerActions() = default;

    /// Each assignment must later be covered by a TaskOutcome, unless it is abandoned.
    virtual void StartTasks(const StageState& stage, std::vector<TaskAssignment> assignments) = 0;
    /// Like StartTasks, for tasks that one worker runs in turn. Required if ExecutableQuery::chains_stages is set.
    virtual void StartChain(std::span<const ChainedAssignment> chain) {}
    virtual void AbandonAttempt(uint32_t attempt_id) = 0;
    /// A ProbeFunction.
    virtual void StartProbe(const std::shared_ptr<WorkerStatus>& worker) = 0;
    /// Withdraws the delivered results. There are none unless IsResultRestartable is true for the plan.
    virtual void RestartResult() {}
    /// Returns the tasks whose output is cached, and removes the members of `row_groups` that they cover.
    virtual std::vector<TaskState> TakeCachedTasks(const StageState& stage,
                                                   std::vector<RowGroupReference>& row_groups) {
        return {};
    }
    /// For logs: `task` starts another attempt because of its `retry_cause`.
    virtual void ReportRetry(const StageState& stage, const TaskState& task) {}
    /// For logs: a result from `last_worker` completed `stage`.
    virtual void ReportCompleteStage(const StageState& stage, const WorkerStatus& last_worker) {}
};

/// A state machine: events go in through the Handle methods, and the following call of Advance emits the actions. It
/// performs no I/O other than through a SegmentCursor, starts no thread and reads no clock, so a simulator can drive
/// it. A method that throws an Error ends the query. Not thread-safe.
class QueryScheduler {
public:
    /// `workers` is a non-empty result of `worker_pool.ListCompatibleWorkers()`.
    QueryScheduler(const ExecutableQuery& query, WorkerPool& worker_pool, std::shared_ptr<const WorkerList> workers,
                   SchedulerActions& actions, SchedulerTime now);

    /// Starts the tasks that can run. Call it at the start, after events, and at GetNextCheckTime.
    void Advance(SchedulerTime now);
    /// Returns when Advance next looks for late attempts.
    [[nodiscard]] SchedulerTime GetNextCheckTime() const { return next_check_time_; }
    void HandleOutcome(TaskOutcome outcome, SchedulerTime now);

    /// Returns the result task whose output is to be delivered next, or nullptr if it is not committed. Tasks are
    /// delivered in index order, so that a repeated query can reproduce an interrupted result.
    [[nodiscard]] const TaskState* GetNextResult() const;
    /// Returns true if a fetch of the next result should be given up. Probes its workers.
    [[nodiscard]] bool IsNextResultLate(SchedulerTime now) const;
    void HandleDeliveredResult();
    /// The next result could not be fetched.
    void HandleLostResult(const Error& error, SchedulerTime now);
    [[nodiscard]] bool IsFinished() const;

    [[nodiscard]] TaskGraph& GetGraph() { return graph_; }
    [[nodiscard]] const TaskGraph& GetGraph() const { return graph_; }
    [[nodiscard]] const QueryRoutes& GetRoutes() const { return routes_; }
    [[nodiscard]] const WorkerList& GetWorkers() const { return *workers_; }

private:
    void StartRunnableTasks(bool should_hedge, SchedulerTime now);
    const WorkerList& RefreshWorkers();
    /// Creates the next tasks of `stage`. Returns false if it has none to run, because it is skipped or cached.
    bool PrepareStage(StageState& stage, SchedulerTime now);
    std::vector<TaskState*> SelectLateTasks(StageState& stage, SchedulerTime now);
    std::vector<TaskState*> SelectPendingTasks(StageState& stage, const WorkerList& workers, SchedulerTime now);
    void StartAttempts(StageState& stage, const std::vector<TaskState*>& tasks, const WorkerList& workers,
                       SchedulerTime now);
    /// Starts `chain_heads_`, with the consumers that can share their calls.
    void StartChains(SchedulerTime now);
    ChainedAssignment AssignChainedTask(StageState& stage, const std::shared_ptr<WorkerStatus>& worker,
                                        SchedulerTime now);
    void HandleFailure(StageState& stage, TaskState& task, const AttemptPart& part, const TaskOutcome& outcome,
                       SchedulerTime now);
    void DiscardOutputOfWorkers(const std::set<std::string>& addresses);

    const ExecutableQuery& query_;
    WorkerPool& worker_pool_;
    std::shared_ptr<const WorkerList> workers_;  ///< The last membership that was not empty.
    SchedulerActions& actions_;
    ProbeFunction probe_worker_ = std::bind_front(&SchedulerActions::StartProbe, &actions_);
    SchedulerTime start_time_;
    SchedulerTime next_check_time_;
    uint32_t next_attempt_id_ = 0;
    size_t delivered_task_count_ = 0;
    /// By stage_id: how long each finished task of a running scan took.
    std::map<uint32_t, std::vector<TaskLatency>> scan_latencies_;
    /// By stage_id: the attempts that the current call of Advance has created and not yet started.
    std::map<uint32_t, TaskAssignment> chain_heads_;
    FetchFailures fetch_failures_;
    QueryRoutes routes_;
    TaskGraph graph_;
};

}  // namespace splitplan
