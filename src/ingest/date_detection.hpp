// Detection of CSV dates and timestamps that are not in ISO 8601 but have only one reading.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// Returns, by column index, the strptime format of each column whose values all fit exactly one known format with a
/// year of four digits. A format in `options` decides between two orders of day and month.
std::map<size_t, std::string> DetectDateFormats(const CsvFileProfile& profile, const CsvOptions& options);

/// Returns `options` with the detected format of the column in place of each format that is not set. If the other
/// format is set, its order of day and month overrides that of the detected format and that of ISO 8601.
CsvOptions ApplyDateFormat(const InputFile& file, size_t column_index, CsvOptions options);

}  // namespace splitplan
