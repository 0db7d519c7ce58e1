// Runs a plan that is already optimized.
#pragma once

#include <duckdb/main/query_result.hpp>
#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Returns a statement that skips the optimizer. Execute it with `enable_optimizer` on: without that setting, DuckDB
/// evaluates window aggregates in quadratic time.
duckdb::unique_ptr<duckdb::SQLStatement> MakePlanStatement(duckdb::unique_ptr<duckdb::LogicalOperator> plan);

void ThrowIfFailed(const duckdb::BaseQueryResult& result);

}  // namespace splitplan
