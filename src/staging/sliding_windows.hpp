// Evaluates window functions without PARTITION BY that read only nearby rows, such as lag and moving averages.
#pragma once

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns true if `function` has an ORDER BY, and reads only rows within a small constant distance.
bool IsSlidingWindow(const duckdb::BoundWindowExpression& function);

/// Appends the results of `functions`, which have one ORDER BY, to the columns of `rows`. Each range of that order is
/// evaluated together with copies of the rows next to it.
Fragment EvaluateSlidingWindows(StageBuilder& builder, Fragment rows, ExpressionList functions);

}  // namespace splitplan::staging
