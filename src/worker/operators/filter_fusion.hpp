// Fuses predicates and key filters into a scan.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// Applies the key filters of the task's StageScan whose inputs are in memory.
void FuseKeyFilters(ScanPipeline& pipeline);

/// `predicate` refers to slots.
ScanPipeline::RowPredicate CreateRowPredicate(ScanPipeline& pipeline, duckdb::unique_ptr<duckdb::Expression> predicate);

/// Appends the non-volatile `predicates`. Integer ranges, IN lists and predicates on one string column run on the
/// encoded data where a row group's encoding allows it. DuckDB evaluates the rest.
void FusePredicates(ScanPipeline& pipeline, const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& predicates);

}  // namespace splitplan
