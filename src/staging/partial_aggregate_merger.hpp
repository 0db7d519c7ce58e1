// Merges partial aggregates into partial aggregates, for the inner nodes of a merge tree.
#pragma once

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "staging/stage_builder.hpp"

namespace splitplan::staging {

/// Returns a merger for fragments that have exactly the output columns of `partial`. It is empty if an aggregate cannot
/// be merged from its own column alone, as in arg_min and variance.
PartialMerger MakePartialAggregateMerger(StageBuilder& builder, const duckdb::LogicalAggregate& partial);

}  // namespace splitplan::staging
