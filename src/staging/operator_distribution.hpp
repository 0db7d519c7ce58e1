// Chooses, bottom-up, the tasks in which each operator runs and the exchanges below it.
#pragma once

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns the columns `required` of the normalized `plan` as a fragment, and adds the stages that the fragment reads.
Fragment DistributeOperator(StageBuilder& builder, OperatorPointer plan, const BindingList& required);

/// Detaches and distributes a child of `node`, with the columns that `node` needs in order to output `required`.
Fragment DistributeChild(StageBuilder& builder, duckdb::LogicalOperator& node, size_t child_index,
                         const BindingList& required);

/// Like DistributeOperator, for the plan of the last stage, whose tasks' rows reach the client in the tasks' order.
Fragment DistributeResult(StageBuilder& builder, OperatorPointer plan, const BindingList& required);

}  // namespace splitplan::staging
