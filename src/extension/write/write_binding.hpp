// Turns DuckDB's operators for INSERT, DELETE, UPDATE, MERGE and CREATE TABLE AS on a warehouse into queries.
#pragma once

#include <duckdb/planner/binder.hpp>

namespace splitplan {

/// Replaces such an operator in the bound `plan`, if there is one, with a LogicalRemoteWrite. Returns whether it did.
bool BindRemoteWrite(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan);

}  // namespace splitplan
