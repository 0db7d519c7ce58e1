// Turns EXISTS and NOT EXISTS into a join of the outer rows themselves.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// If `node` is a delim semi or anti join of a distributed plan, whose subquery only joins the correlated columns on
/// conditions that an index finds exactly, returns that join without the deduplication. So it does for any condition if
/// the deduplication would remove few rows. Otherwise returns `node`, whose subquery can have become a semi join.
OperatorPointer RewriteCorrelatedExists(const StageBuilder& builder, OperatorPointer node);

}  // namespace splitplan::staging
