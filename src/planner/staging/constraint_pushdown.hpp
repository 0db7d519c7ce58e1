// Finds the scans that can apply a constraint on a plan's output without changing the rows that satisfy it.
#pragma once

#include <vector>

#include "planner/plan_builder.hpp"
#include "planner/plan_leaves.hpp"
#include "planner/pruning/monotonic_calls.hpp"

namespace splitplan::staging {

struct ConstrainedColumn {
    LogicalRemoteScan* scan;
    size_t column_index;
    /// The calls that compute the key from the column, outermost first, without the casts between integer types.
    std::vector<pruning::MonotonicCall> calls;
};

/// Given that only the output rows of `plan` whose `key` lies in some set matter, returns scan columns for which only
/// rows whose `calls` yield a non-NULL value in that set matter. If `accepts_null`, rows with a NULL key matter too.
std::vector<ConstrainedColumn> FindConstrainedColumns(duckdb::LogicalOperator& plan, const duckdb::Expression& key,
                                                      bool accepts_null);

}  // namespace splitplan::staging
