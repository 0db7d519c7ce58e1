// Proves that an expression succeeds on every row, so that it can be evaluated before a join discards some of them.
#pragma once

#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include "plan/column_lineage.hpp"
#include "staging/stage_planner.hpp"

namespace splitplan::staging {

using ColumnMagnitudes = std::function<std::optional<double>(const duckdb::BoundColumnRefExpression& column)>;

/// Returns a finite bound on the absolute value of `expression`, if it is arithmetic that cannot overflow.
std::optional<double> FindMagnitude(const duckdb::Expression& expression,
                                    const ColumnMagnitudes& find_column_magnitude);

/// Returns a bound on the absolute values of a scan's column, from the statistics of its segments.
std::optional<double> FindStoredMagnitude(const StagePlannerOptions& options, const LeafColumn& column);

/// `expression` reads the output of `input`. Arithmetic is accepted if the ranges of its columns rule out an overflow.
bool IsInfallible(const StagePlannerOptions& options, duckdb::LogicalOperator& input, duckdb::Expression& expression);

}  // namespace splitplan::staging
