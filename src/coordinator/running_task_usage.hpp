// Asks the workers for the CPU time of unfinished tasks, which no task result has reported yet.
#pragma once

#include "proto/query.pb.h"
#include "rpc/channel.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {

/// Adds that time to each query of `list`. Skips a worker that does not answer at once, and calls none unless a query
/// has unfinished tasks.
void AddRunningTaskCpuTime(WorkerPool& worker_pool, ChannelPool& channels, proto::ListQueriesResponse& list);

}  // namespace splitplan
