// Divides a stage into tasks, and a task's attempt into parts, and chooses their workers.
#pragma once

#include "coordinator/scheduler/cached_stages.hpp"

namespace splitplan {

/// Returns at least one task. The inputs of `stage` must be complete and `workers` must not be empty.
std::vector<TaskState> CreateTasks(const ExecutableQuery& query, const TaskGraph& graph, const proto::Stage& stage,
                                   const WorkerList& workers, const QueryRoutes& routes, CachedStages& cached_stages);

struct PartAssignment {
    std::shared_ptr<WorkerClient> worker;
    std::vector<RowGroupReference> row_groups;
};

/// Returns the parts of a new attempt of `task` on `workers`, which must not be empty.
std::vector<PartAssignment> AssignAttempt(const TaskState& task, const WorkerList& workers, const WorkerGrid* grid);

}  // namespace splitplan
