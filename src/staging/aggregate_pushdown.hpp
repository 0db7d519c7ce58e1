// Aggregates one side of a join by its join keys before the join. See journal/aggregate-pushdown.md.
#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// If that is valid and expected to pay, moves the input of `aggregate` into an equivalent plan and returns it. Its
/// output columns correspond to those of `aggregate` by index. Otherwise returns null and changes nothing.
OperatorPointer TryPushAggregateBelowJoin(StageBuilder& builder, duckdb::LogicalAggregate& aggregate);

}  // namespace splitplan::staging
