// Decides when and where a task is retried after a failure, and when its query fails instead.
#pragma once

#include "base/error.hpp"
#include "scheduler/task_graph.hpp"

namespace splitplan {

/// Removes from the crash count of `task` the old losses whose workers have returned without a crash, as after a kill
/// or a partition, and probes the other lost workers. Call it before RecordWorkerCrash.
void DiscountExternalLosses(TaskState& task, const WorkerList& workers, const ProbeFunction& probe_worker,
                            SchedulerTime now);

/// Records that the running `attempt` lost its worker. Throws WORKERS_CRASHED if `task` has lost so many in turn that
/// it is the likely cause; workers that fail together are not enough. Call RecordTaskFailure next.
void RecordWorkerCrash(const StageState& stage, TaskState& task, const Attempt& attempt, const Error& error,
                       const std::string& worker_name, size_t worker_count, SchedulerTime now);

/// Records an `error` that a responsive worker reported for `attempt`. Throws it if it is UNAVAILABLE and such attempts
/// have used up the task's RetryBudget, as in an outage of the object store. Call RecordTaskFailure next.
void RecordReportedError(TaskState& task, const Attempt& attempt, const Error& error, SchedulerTime now);

/// Counts a failure of `task` and sets its backoff. Throws if the query must fail instead of retrying.
void RecordTaskFailure(TaskState& task, const Error& error, SchedulerTime now);

/// Returns the workers of `result.lost_units`, which have almost certainly lost all their output. If there are any,
/// adds those that have left `workers` or refused a probe since they produced output, so that one round recomputes it
/// all.
std::set<std::string> ListLostAddresses(TaskGraph& graph, const proto::TaskResult& result, const WorkerList& workers);
/// Counts a consumer's `error` against the tasks whose output is at `addresses`, because one consumer meets the losses
/// of all workers in turn. Returns false if there are none. Throws `error` if a task's output was lost too often.
bool RecordLostOutput(TaskGraph& graph, const std::set<std::string>& addresses, const Error& error, SchedulerTime now);

/// Returns the members of `workers` on which a new attempt of `task` can run. It is empty only for a running task.
WorkerList ListCandidateWorkers(const TaskState& task, WorkerList workers, SchedulerTime now);

/// Returns false after repeated failures of `task`, which a relay can have caused.
bool CanUseRelay(const TaskState& task);

}  // namespace splitplan
