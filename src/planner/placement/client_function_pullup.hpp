// Moves calls of client-only functions above the remote operators that reduce their input.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Runs before DuckDB's optimizer, which would push a client-only predicate on group keys below its aggregate. Inserts
/// a LIMIT without a row count below each such predicate; PullUpClientFunctions removes it.
void BlockClientFilterPushdown(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

/// Moves client-only predicates on remote rows above other predicates and above joins, and client-only projections
/// above top-n. The plan's result and column bindings are unchanged.
void PullUpClientFunctions(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

}  // namespace splitplan
