// The rule for late work: once a worker has been silent for longer than its timeout, the work is repeated elsewhere.
#pragma once

#include "scheduler/task_graph.hpp"

namespace splitplan {

/// Returns a cause if `task` needs a hedge, because each of its running attempts waits for a silent worker. A worker is
/// silent if it answers no probe (it is paused, cut off or dead), or finishes no task in the time that the stage's
/// other tasks lead one to expect (it is slow, or waits for storage). The last attempt that the task's RetryBudget
/// allows is hedged after that time on any worker. Probes the workers of slow attempts, and ejects a worker if most of
/// its recent tasks, in any query, were late.
std::optional<RetryCause> FindHedgeCause(const StageState& stage, TaskState& task, WorkerPool& worker_pool,
                                         const ProbeFunction& probe_worker, SchedulerTime now);

/// Returns true once waiting for the worker that retains `part` has cost as much as recomputing it. Probes the worker.
bool IsOutputLate(const StageState& stage, const AttemptPart& part, const ProbeFunction& probe_worker,
                  SchedulerTime now);

}  // namespace splitplan
