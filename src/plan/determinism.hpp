// The allow-list of plans whose result does not depend on row order, timing or random numbers.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

/// Returns true only if `plan` yields the same multiset of rows whenever its leaves yield the same multisets.
bool IsDeterministic(duckdb::LogicalOperator& plan);
/// The same for `node` itself, whatever its children are.
bool IsDeterministicOperator(duckdb::LogicalOperator& node);

/// Returns true if `node` itself calls a function that reads the clock, although DuckDB labels it as consistent.
bool ReadsCurrentTime(const duckdb::Expression& node);

/// Returns true if `expression`, such as random(), must be evaluated exactly once per row. Unlike
/// Expression::IsVolatile, it examines the bodies of lambda functions, and is false for error().
bool IsVolatile(const duckdb::Expression& expression);

/// Returns true if an expression of `node` itself, such as random(), can differ between two evaluations on one row.
bool HasVolatileExpression(duckdb::LogicalOperator& node);

}  // namespace splitplan
