// Hides the statistics of local tables and files from DuckDB's optimizer, which would otherwise copy the minima and
// maxima of their columns into remote operators, and split their scans in two for late materialization.
#pragma once

#include <duckdb/optimizer/optimizer.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Must be the last step before `optimizer` runs.
void HideLocalStatistics(duckdb::Optimizer& optimizer, OperatorPointer& plan);

}  // namespace splitplan
