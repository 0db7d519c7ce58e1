// Gives one form to the predicates that DuckDB's optimizer rewrites in a query, but that a view's filter keeps.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan::views {

/// Appends the conjuncts of `predicate` to `conjuncts`. BETWEEN and IN lists of up to four values become comparisons,
/// the negation of a longer list becomes NOT IN, and nested conjunctions are flattened.
void AppendNormalizedConjuncts(const duckdb::Expression& predicate, ExpressionList& conjuncts);

}  // namespace splitplan::views
