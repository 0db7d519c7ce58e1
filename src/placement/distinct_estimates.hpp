// Estimates of distinct counts from the sketches of remote tables. They may choose a plan, but never its result.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns an upper estimate for the distinct lists of `values`, which read the output of `input`, or infinity.
double EstimateDistinctRows(duckdb::LogicalOperator& input, const ExpressionList& values);

/// Returns true if one of `values` is a remote column, or a cast of one, with few repeated values in its table.
bool HasUniqueColumn(duckdb::LogicalOperator& input, const ExpressionList& values);

}  // namespace splitplan
