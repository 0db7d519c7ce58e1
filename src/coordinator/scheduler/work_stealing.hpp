// An alternative way to start a scan's tasks, in which idle workers take over tasks of a slow one.
#pragma once

#include "coordinator/scheduler/task_graph.hpp"

namespace splitplan {

/// True for a scan without a row limit if the environment has SPLITPLAN_WORK_STEALING. Stealing shortens a long scan by
/// a third when one worker runs at a quarter of its speed. It is off because it makes one call per task, which slows
/// the scan when workers are equal. Turn it on for long scans on unequal machines. See journal/work-stealing.md.
bool UsesWorkStealing(const proto::Stage& stage);

/// Returns the pending tasks to start: one per free thread of each worker, and for the threads that remain free, the
/// last pending tasks of other workers.
std::vector<TaskState*> SelectTasksWithStealing(StageState& stage, const WorkerList& workers);

}  // namespace splitplan
