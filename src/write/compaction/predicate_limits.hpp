// The predicate of a deletion is a user's expression, which can be as expensive as any query.
#pragma once

#include <stop_token>

#include "containment/execution_guard.hpp"
#include "worker/operator_memory.hpp"

namespace splitplan {

/// Must create and destroy its own DuckDB instance, and run the predicate through the guard.
using GuardedEvaluation = std::function<void(ExecutionGuard&)>;

/// Runs `evaluate` on the calling thread with the memory of a query's task, and again whenever another query revokes
/// that memory. Throws CANCELLED and LIMIT_EXCEEDED.
void RunWithPredicateLimits(OperatorMemory& memory, uint64_t worker_limit_bytes, const std::stop_token& stop_token,
                            const GuardedEvaluation& evaluate);

}  // namespace splitplan
