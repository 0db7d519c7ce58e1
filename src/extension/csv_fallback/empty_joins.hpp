// DuckDB evaluates no condition of an outer join whose build side has no rows, so a cast in it cannot fail.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "planner/plan_builder.hpp"

namespace splitplan {

/// Returns the joins that can keep rows without a match. Each binding of a statement lists them in the same order.
std::vector<const duckdb::LogicalOperator*> ListOuterJoins(duckdb::LogicalOperator& plan);

/// Runs the build sides of `joins` up to their first row, and returns the indexes in ListOuterJoins of those without
/// one. Skips a side that cannot be run twice with the same result, or that reads one of `excluded_csv_paths`.
/// `plan` must be bound and not yet optimized, and is unusable afterwards. Pins the statement's snapshot.
std::set<size_t> FindEmptyJoins(duckdb::ClientContext& context, OperatorPointer& plan,
                                const std::set<const duckdb::LogicalOperator*>& joins,
                                const std::set<std::string>& excluded_csv_paths);

}  // namespace splitplan
