// Finds the scans that can apply a constraint on a plan's output without changing the rows that satisfy it.
#pragma once

#include <vector>

#include "planner/plan_builder.hpp"
#include "planner/plan_leaves.hpp"

namespace splitplan::staging {

struct ConstrainedColumn {
    LogicalRemoteScan* scan;
    size_t column_index;
};

/// Given that only the output rows of `plan` whose `key` lies in some set matter, returns scan columns for which only
/// rows with a non-NULL value in that set matter. A column's type differs from the key's only by an order-preserving
/// cast: between integer types, or between DATE and TIMESTAMP. If `accepts_null`, rows with a NULL key matter too.
std::vector<ConstrainedColumn> FindConstrainedColumns(duckdb::LogicalOperator& plan, const duckdb::Expression& key,
                                                      bool accepts_null);

}  // namespace splitplan::staging
