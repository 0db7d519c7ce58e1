// Corrects DuckDB 1.4.3's `fill`, which extrapolates a decreasing pair of integers wrongly, and overflows on their
// difference.
#pragma once

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns true if `call` is a `fill` of a type that DuckDB stores as an integer of up to 64 bits.
bool IsIntegerFillCall(const duckdb::BoundWindowExpression& call);

/// Adds calls to `window`, and returns the expression over them that yields the correct result of its call `column`.
/// It keeps DuckDB's rounding: toward the earlier value between two values, and to the nearest unit beyond them.
ExpressionPointer BuildFillResult(duckdb::ClientContext& context, duckdb::LogicalOperator& window,
                                  duckdb::ColumnBinding column);

}  // namespace splitplan
