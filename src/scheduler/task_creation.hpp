// Divides a stage into tasks, and a task's attempt into parts, and chooses their workers.
#pragma once

#include "scheduler/task_graph.hpp"

namespace splitplan {

/// What the placement of one stage depends on.
struct StagePlacement {
    const ExecutableQuery& query;
    const TaskGraph& graph;
    const proto::Stage& stage;  ///< Its inputs must be complete.
    const WorkerList& workers;  ///< Must not be empty.
    const QueryRoutes& routes;
    ReplicaGroups& replica_groups;
    SchedulerTime now;
};

/// Returns `cached_tasks` and the tasks that scan `row_groups` or read the stage's partitions. There is at least one.
std::vector<TaskState> CreateTasks(const StagePlacement& placement, std::vector<RowGroupReference> row_groups,
                                   std::vector<TaskState> cached_tasks);

struct PartAssignment {
    std::shared_ptr<WorkerStatus> worker;
    std::vector<RowGroupReference> row_groups;
};

/// Returns the parts of a new attempt of `task` on `workers`, which must not be empty.
std::vector<PartAssignment> AssignAttempt(const TaskState& task, const WorkerList& workers, const QueryRoutes& routes);

}  // namespace splitplan
