// The service that a query has attained and is expected to need. See docs/workers.md.
#pragma once

#include "scheduler/executable_query.hpp"

namespace splitplan {

/// `statistics` sums the finished tasks of `query`, and `thread_count` the threads of all workers.
proto::QueryPriority BuildQueryPriority(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics,
                                        uint32_t thread_count, std::chrono::steady_clock::time_point now);

}  // namespace splitplan
