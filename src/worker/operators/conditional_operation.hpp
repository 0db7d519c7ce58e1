// Vectorized CASE, COALESCE, AND and OR. Unlike DuckDB's, they take every operand's values for all rows.
#pragma once

#include <duckdb/planner/expression.hpp>

#include "scan/integer_vector.hpp"

namespace splitplan {

/// Returns true if EvaluateConditional computes the root of `expression` from its children.
bool IsConditionalOperation(const duckdb::Expression& expression);

/// `operands` are in the order of ExpressionIterator::EnumerateChildren.
void EvaluateConditional(duckdb::ExpressionType type, std::span<const IntegerVector* const> operands, size_t row_count,
                         IntegerVector& output);

}  // namespace splitplan
