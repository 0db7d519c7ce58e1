// Builds the self-contained RunTasks messages of a stage whose inputs are complete.
#pragma once

#include "coordinator/scheduler/task_graph.hpp"

namespace splitplan {

/// Returns the request without its tasks.
proto::RunTasksRequest BuildStageRequest(const ExecutableQuery& query, const TaskGraph& graph, const StageState& stage);

/// Returns the message for the part of `task` that scans `row_groups` on `worker`.
proto::Task BuildTask(const TaskGraph& graph, const proto::Stage& stage, const TaskState& task, uint32_t attempt_id,
                      std::span<const RowGroupReference> row_groups, WorkerClient& worker);

}  // namespace splitplan
