// Lets `count(DISTINCT x)` of strings spill as `SELECT DISTINCT` does.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// If the only call of an aggregate counts distinct strings, a grouping below it removes the duplicates.
/// ReplaceHashAggregates gives that grouping an operator that spills, whereas the sets of a DISTINCT call must fit.
void SplitDistinctCounts(duckdb::LogicalOperator& plan);

}  // namespace splitplan
