// Computes exact medians from (value, count) rows with a window, which spills, unlike the state of DuckDB's median.
#pragma once

#include <duckdb/planner/operator/logical_window.hpp>

#include "plan/plan_builder.hpp"
#include "staging/stage_builder.hpp"

namespace splitplan::staging {

bool IsMedian(const duckdb::BoundAggregateExpression& aggregate);

/// Returns a predicate that selects, within each group, the one or two rows that hold its middle values, when a row
/// stands for `count` occurrences of `value`. Adds the running totals that the predicate reads to `window`.
ExpressionPointer MakeMiddleRowPredicate(duckdb::ClientContext& context, duckdb::LogicalWindow& window,
                                         const ExpressionList& groups, const duckdb::Expression& value,
                                         const duckdb::Expression& count);

/// Appends the columns of a `window` that MakeMiddleRowPredicate filled. Each group of `rows` must be in one task.
Fragment ApplyRunningTotals(StageBuilder& builder, duckdb::unique_ptr<duckdb::LogicalWindow> window, Fragment rows);

}  // namespace splitplan::staging
