// Fetches the batches of a task's inputs from other nodes.
#pragma once

#include <optional>

#include "worker/stage_context.hpp"

namespace splitplan {

using BlockingRunner = std::function<void(const std::function<void()>& operation)>;

/// Returns a function that yields the verified batches of `input.units`, then nullopt. Network reads go through
/// `run_blocking`. Before it throws UNIT_LOST, the function adds the units that it cannot read to `result.lost_units`.
std::function<std::optional<std::string>()> OpenUnits(const StageContext& stage, const proto::TaskInput& input,
                                                      proto::TaskResult& result, BlockingRunner run_blocking);

/// Returns all verified batches of an upload or broadcast. Throws UNAVAILABLE for the former, and for the latter fails
/// like OpenUnits. Throws LIMIT_EXCEEDED for an input that exceeds the disk limits of its query.
std::shared_ptr<const BatchBuffer> FetchCompleteInput(const StageContext& stage, const proto::TaskInput& input,
                                                      proto::TaskResult& result);

}  // namespace splitplan
