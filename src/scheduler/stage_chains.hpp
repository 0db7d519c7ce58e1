// Finds the stages that can run in one call with their producers, so that a small query takes one round trip.
#pragma once

#include "scheduler/task_graph.hpp"

namespace splitplan {

/// Returns true if the only task of `stage`, which is starting, can be followed by a consumer in its call.
bool CanStartChain(const ExecutableQuery& query, const TaskGraph& graph, const StageState& stage);

/// `head_ids` are stages for which CanStartChain is true, with their tasks on one worker. Returns, in ascending order,
/// the ids of the unstarted SINGLE stages that read only complete stages, those heads and each other, and of the heads
/// that they read.
std::vector<uint32_t> FindStageChain(const TaskGraph& graph, const std::set<uint32_t>& head_ids);

}  // namespace splitplan
