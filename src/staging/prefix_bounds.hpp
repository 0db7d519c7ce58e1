// Derives an interval condition from a test of one side of a join for a prefix from the other.
#pragma once

#include "plan/join_terms.hpp"

namespace splitplan {

/// Returns two inequalities that `predicate` implies, if it is `x LIKE y` or `starts_with(x, y)`. They compare bytes
/// with the part of `y` before its first wildcard, so `predicate` must still be tested. Requires an active transaction.
duckdb::vector<duckdb::JoinCondition> DerivePrefixBounds(duckdb::ClientContext& context, const JoinSides& sides,
                                                         duckdb::Expression& predicate);

}  // namespace splitplan
