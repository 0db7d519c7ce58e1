// Supplies the statistics of segments to the stage planner and to clients.
#pragma once

#include "query/scan_resolver.hpp"
#include "staging/stage_planner.hpp"

namespace splitplan {

/// Sets the functions of `options` that describe scans. `scans` must outlive them.
void ProvideScanStatistics(ScanResolver& scans, StagePlannerOptions& options);

/// Returns `table` with the estimates that the client's join order uses.
proto::TableDescription AddDistinctCounts(const Snapshot& snapshot, proto::TableDescription table);

}  // namespace splitplan
