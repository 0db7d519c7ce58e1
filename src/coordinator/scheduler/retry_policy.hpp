// Decides when a task is retried, hedged or given up, and when retained output counts as lost.
#pragma once

#include "base/error.hpp"
#include "coordinator/scheduler/task_graph.hpp"

namespace splitplan {

/// Records that the running `attempt` lost its worker. Throws WORKERS_CRASHED if `task` has lost so many in turn that
/// it is the likely cause; workers that fail together are not enough. Call RecordTaskFailure next.
void RecordWorkerCrash(const StageState& stage, TaskState& task, const Attempt& attempt, const Error& error,
                       size_t worker_count, SchedulerClock::time_point now);

/// Counts a failure of `task` and sets its backoff. Throws if the query must fail instead of retrying.
void RecordTaskFailure(TaskState& task, const Error& error, SchedulerClock::time_point now);

/// Returns the members of `workers` on which a new attempt of `task` can run. It is empty only for a running task.
WorkerList ListCandidateWorkers(const TaskState& task, WorkerList workers);

/// Returns a cause if every running attempt of `task` is stalled. Probes the workers of slow attempts.
std::optional<RetryCause> FindHedgeCause(const StageState& stage, const TaskState& task, WorkerPool& worker_pool,
                                         SchedulerClock::time_point now);

/// Returns true once waiting for the worker that retains `part` has cost as much as recomputing it. Probes the worker.
bool IsOutputUnreachable(const StageState& stage, const AttemptPart& part, SchedulerClock::time_point now);

}  // namespace splitplan
