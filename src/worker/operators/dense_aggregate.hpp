// Pre-aggregates each row group in arrays that are indexed by column codes.
#pragma once

#include "worker/operators/accumulator.hpp"
#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Appends a step after which only `group_slots` and the aggregates' output slots can be read. A group can occur in any
/// number of its rows, so a later operator must merge them. If a row group has too many cells, or a sum could overflow,
/// the step yields one partial result per input row.
void AddDenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                       const std::vector<AccumulatorDefinition>& aggregates);

}  // namespace splitplan
