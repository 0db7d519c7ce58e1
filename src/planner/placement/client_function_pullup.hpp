// Moves calls of client-only functions above the remote operators that reduce their input.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Moves client-only predicates on remote rows above other predicates and above joins, and client-only projections
/// above top-n. The plan's result and column bindings are unchanged.
void PullUpClientFunctions(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

}  // namespace splitplan
