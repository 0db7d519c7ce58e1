// Chooses between broadcasting one side of a join and shuffling both.
#pragma once

#include "planner/staging/stage_builder.hpp"

namespace splitplan::staging {

/// DistributeOperator for an operator that satisfies IsJoin.
Fragment DistributeJoin(StageBuilder& builder, OperatorPointer join, const BindingList& required);

}  // namespace splitplan::staging
