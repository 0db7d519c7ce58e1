// Computes DISTINCT aggregates and percentiles with different arguments in separate scans, each with its own best
// distribution.
#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns a plan with the output columns of `aggregate`, in order, or nullptr if one scan is cheaper.
OperatorPointer TrySeparateAggregates(StageBuilder& builder, duckdb::LogicalAggregate& aggregate);

}  // namespace splitplan::staging
