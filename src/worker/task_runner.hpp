// Executes one task attempt: binds its plan to its splits and inputs, runs it and builds its result.
#pragma once

#include "worker/stage_context.hpp"

namespace splitplan {

/// Fills `stage.complete_inputs`. On failure, returns the `error` and `lost_units` that every task must report.
std::optional<proto::TaskResult> LoadCompleteInputs(StageContext& stage);

/// Runs `task` on the calling thread, which `scheduled_task` must own. Failures are reported in the result.
proto::TaskResult RunTask(const StageContext& stage, const proto::Task& task, ScheduledTask& scheduled_task);

}  // namespace splitplan
