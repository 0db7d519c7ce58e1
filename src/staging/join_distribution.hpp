// Chooses between broadcasting one side of a join and shuffling both.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// DistributeOperator for an operator that satisfies IsJoin.
Fragment DistributeJoin(StageBuilder& builder, OperatorPointer join, const BindingList& required);

/// Returns the number of keys above which `filter` costs more than it can be expected to save.
double ComputeMaxUsefulKeyCount(const StageBuilder& builder, LogicalRemoteScan& scan, const proto::KeyFilter& filter);

}  // namespace splitplan::staging
