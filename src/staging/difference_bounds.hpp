// Derives an interval condition from a bound on the difference between a join's sides.
#pragma once

#include "plan/join_terms.hpp"

namespace splitplan {

/// Returns inequalities that `predicate` implies, if it compares a constant with `x - y`, `date_diff(part, y, x)` or
/// the absolute value of either. They compare DOUBLE values with a margin for rounding, so `predicate` must still be
/// tested. Requires an active transaction.
duckdb::vector<duckdb::JoinCondition> DeriveDifferenceBounds(duckdb::ClientContext& context, const JoinSides& sides,
                                                             duckdb::Expression& predicate);

}  // namespace splitplan
