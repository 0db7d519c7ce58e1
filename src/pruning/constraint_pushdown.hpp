// Finds the scans that can apply a constraint on a plan's output without changing the rows that satisfy it.
#pragma once

#include <vector>

#include "plan/monotonic_calls.hpp"
#include "plan/plan_builder.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan::pruning {

struct ConstrainedColumn {
    LogicalRemoteScan* scan;
    size_t column_index;
    /// The calls that compute the key from the column, outermost first, without the casts between integer types.
    std::vector<MonotonicCall> calls;
};

/// Given that only the output rows of `plan` whose `key` lies in some set matter, returns scan columns for which only
/// rows whose `calls` yield a non-NULL value in that set matter. If `accepts_null`, rows with a NULL key matter too.
std::vector<ConstrainedColumn> FindConstrainedColumns(duckdb::LogicalOperator& plan, const duckdb::Expression& key,
                                                      bool accepts_null);

}  // namespace splitplan::pruning
