// Detection of CSV dates and timestamps that are not in ISO 8601 but have only one reading.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// Returns, by column index, the strptime format of each column whose sampled values all fit exactly one known format.
/// `first_rows` are those of the file, as text. The sample is read only if one of their values fits a format.
std::map<size_t, std::string> DetectDateFormats(IngestSession& session, const InputFile& file,
                                                duckdb::MaterializedQueryResult& first_rows);

/// Returns `options` with the detected format of the column in place of each format that is not set.
CsvOptions ApplyDateFormat(const InputFile& file, size_t column_index, CsvOptions options);

}  // namespace splitplan
