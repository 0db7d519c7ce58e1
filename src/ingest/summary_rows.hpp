// Detection of CSV rows that hold totals or units instead of data. Each function throws INVALID_INPUT for such a row.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// Checks whether the last line, unlike the line before it, has a field such as "Total".
void RejectLabelledTotals(IngestSession& session, const InputFile& file);

/// Checks the first and last sampled rows for the only text in a column of numbers or dates. `column_indexes` are the
/// columns that would become VARCHAR.
void RejectTextOutliers(IngestSession& session, const InputFile& file, const std::vector<size_t>& column_indexes);

/// Checks whether every number in the last sampled row is the sum of its column. `types` are the detected types.
void RejectColumnSums(IngestSession& session, const InputFile& file, const std::vector<duckdb::LogicalType>& types,
                      const CsvOptions& options);

}  // namespace splitplan
