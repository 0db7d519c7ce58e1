// Evaluates window functions without PARTITION BY within ranges of their order, and adds the other ranges' totals.
#pragma once

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

bool CanEvaluateByRanges(const duckdb::BoundWindowExpression& function);

/// Appends the results of `functions` to the columns of `rows`. Each has the ORDER BY of the first, or none.
Fragment EvaluateByRanges(StageBuilder& builder, Fragment rows, const ExpressionList& functions);

}  // namespace splitplan::staging
