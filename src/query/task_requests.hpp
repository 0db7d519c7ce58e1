// Builds the self-contained RunTasks messages of a stage whose inputs are complete.
#pragma once

#include "scheduler/query_scheduler.hpp"

namespace splitplan {

/// Returns the request without its tasks.
proto::RunTasksRequest BuildStageRequest(const ExecutableQuery& query, const TaskGraph& graph, const StageState& stage);

/// Returns the message for one part of an attempt.
proto::Task BuildTask(const TaskGraph& graph, const proto::Stage& stage, const TaskAssignment& assignment);

/// Lets later tasks omit the block checksums that the workers received in the finished `stage`.
void RecordScannedRowGroups(const StageState& stage);

}  // namespace splitplan
