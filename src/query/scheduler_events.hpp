// The metrics and log lines that explain why a query was retried or slow. They hold no private values.
#pragma once

#include "scheduler/task_graph.hpp"

namespace splitplan {

/// Counts and logs the `retry_cause` of `task`, which starts another attempt.
void LogRetry(const std::string& query_id, const StageState& stage, const TaskState& task);

/// Logs the complete `stage` if it was slow. `last_worker` sent its last result.
void LogSlowStage(const std::string& query_id, const StageState& stage, const WorkerStatus& last_worker);

}  // namespace splitplan
