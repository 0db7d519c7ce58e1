// Turns EXISTS and NOT EXISTS on an interval or a disjunction into a join of the outer rows themselves.
#pragma once

#include "planner/plan_builder.hpp"

namespace splitplan::staging {

/// If `node` is a delim semi or anti join of a distributed plan, whose subquery only joins the correlated columns on
/// conditions that an index finds exactly, returns that join without the deduplication. Otherwise returns `node`.
OperatorPointer RewriteCorrelatedExists(OperatorPointer node);

}  // namespace splitplan::staging
