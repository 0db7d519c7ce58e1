// Decides how the merge stages of a plan are used: on relays, as the middle hop of an exchange, or not at all.
#pragma once

#include "scheduler/task_graph.hpp"

namespace splitplan {

/// Like ChoosePartitionCounts, but with a `grid` divides each shuffle into two hops: its producer gets at most one
/// partition per column, and the merge stage a multiple of that count.
std::vector<uint32_t> ChooseHopPartitionCounts(const ExecutableQuery& query, const WorkerGrid* grid,
                                               const WorkerList& workers);

/// Returns true if a consumer reads the partitions of `stage` together with those of another stage, as a join does.
bool IsCopartitioned(const proto::StagePlan& plan, const proto::Stage& stage);

/// Returns the merge stage that relays apply to the small outputs of `stage` as they arrive, or nullptr.
const proto::Stage* FindRelayMergeStage(const proto::StagePlan& plan, const proto::Stage& stage);

/// Returns true if `stage` is a merge stage whose complete input is moderate in size, and inline or on relays.
bool CanSkipStage(const ExecutableQuery& query, const TaskGraph& graph, const QueryRoutes& routes,
                  const proto::Stage& stage, SchedulerTime now);

}  // namespace splitplan
