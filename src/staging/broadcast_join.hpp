// Joins distributed rows to rows that every task has. If the join type needs all matches of a broadcast row, the tasks
// reduce their rows to a summary, and one task joins the broadcast rows to the summaries.
#pragma once

#include <duckdb/planner/joinside.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

struct BroadcastJoin {
    OperatorPointer node;  ///< A join without children.
    size_t broadcast_side = 0;
    Fragment broadcast_rows;  ///< A result of StageBuilder::BroadcastRows.
    Fragment distributed_rows;
};

/// Returns the condition of `join` that is no key, if there is exactly one and the extremes of its operands decide it.
duckdb::JoinCondition* FindOnlyInequality(duckdb::ClientContext& context, duckdb::LogicalOperator& join);

Fragment ApplyBroadcastJoin(StageBuilder& builder, BroadcastJoin join, const BindingList& required);

}  // namespace splitplan::staging
