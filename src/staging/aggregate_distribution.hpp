// Distributes aggregates by pre-aggregation, by shuffling their input, or both.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// DistributeOperator for an aggregate operator.
Fragment DistributeAggregate(StageBuilder& builder, OperatorPointer node, const BindingList& required);

}  // namespace splitplan::staging
