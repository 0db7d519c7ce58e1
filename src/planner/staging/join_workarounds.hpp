// Avoids the cases in which a join of DuckDB 1.4.3 returns wrong rows. See journal/duckdb-join-defects.md.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan::staging {

/// Replaces the affected joins of `plan` by equivalent ones with the same output columns.
void ApplyJoinWorkarounds(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);

}  // namespace splitplan::staging
