// Fuses predicates into a scan.
#pragma once

#include "worker/operators/scan_pipeline.hpp"

namespace splitplan {

/// If `expression` reads one scanned column, adds a filter that passes its results for that column's dictionary to
/// `test_results`. Returns the filter's outcome for the current row group, or nullptr.
const FilterOutcome* TryAddDictionaryFilter(ScanPipeline& pipeline, duckdb::unique_ptr<duckdb::Expression> expression,
                                            const ValuePredicate& test_results,
                                            std::optional<RequiredSubstring> substring = std::nullopt);

/// `predicate` refers to slots.
ScanPipeline::RowPredicate CreateRowPredicate(ScanPipeline& pipeline, duckdb::unique_ptr<duckdb::Expression> predicate);

/// Appends the non-volatile `predicates`. Integer ranges, IN lists and predicates on one string column run on the
/// encoded data where a row group's encoding allows it. DuckDB evaluates the rest.
void FusePredicates(ScanPipeline& pipeline, const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& predicates);

}  // namespace splitplan
