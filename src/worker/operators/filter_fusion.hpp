// Fuses predicates and key filters into a scan.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Applies the key filters of the task's StageScan whose inputs are in memory.
void FuseKeyFilters(ScanPipeline& pipeline);

/// Appends the non-volatile `predicate`. Ranges of integers and predicates on one string column run on the encoded
/// data where a row group's encoding allows it. DuckDB evaluates the rest.
void FusePredicate(ScanPipeline& pipeline, const duckdb::Expression& predicate);

}  // namespace splitplan
