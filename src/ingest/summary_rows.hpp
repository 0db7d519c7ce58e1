// Detection of CSV rows that hold totals or units instead of data. Each function throws INVALID_INPUT for such a row.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// Checks the last line, and the few lines near it that have more empty fields than the others, for a field such as
/// "Total". If the last line is one of those, also compares it with the sums of the whole file.
void RejectTrailingTotals(IngestSession& session, const InputFile& file, const CsvOptions& options);

/// Checks the first and last sampled rows for the only text in a column of numbers or dates. `column_indexes` are the
/// columns that would become VARCHAR.
void RejectTextOutliers(IngestSession& session, const InputFile& file, const std::vector<size_t>& column_indexes);

/// Checks whether every number in the last sampled row is the sum of its column.
void RejectColumnSums(IngestSession& session, const InputFile& file, const CsvOptions& options);

}  // namespace splitplan
