// Gives a join all of its predicate, with the comparisons between its sides as conditions.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan::staging {

/// If `node` is a join on an arbitrary condition with such comparisons, returns a comparison join whose `predicate`
/// holds the rest, so that its equalities can partition and filter its inputs. If `node` filters an inner join by a
/// disjunction of such comparisons, moves its predicates into that join. The output columns stay the same.
OperatorPointer NormalizeJoinPredicate(OperatorPointer node);

/// If `node` is a join, or a filter of an inner join, that bounds a difference between the sides, gives the join the
/// inequalities of DeriveDifferenceBounds as further conditions, provided that they complete an interval.
OperatorPointer AddDifferenceBounds(duckdb::ClientContext& context, OperatorPointer node);

/// Like AddDifferenceBounds, with DerivePrefixBounds, for a join without keys.
OperatorPointer AddPrefixBounds(duckdb::ClientContext& context, OperatorPointer node);

}  // namespace splitplan::staging
