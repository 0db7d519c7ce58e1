// The first pass over a CSV file of a load. Unlike a query, a load skips no title and guesses no header.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// Throws INVALID_INPUT or duckdb::Exception.
InputFile InspectCsvFile(IngestSession& session, const std::string& path, const CsvOptions& options);

/// Returns the type of the column `name` for a new table, from all of its values in the CSV files among `files`, or
/// SQLNULL if there is none. Throws INVALID_INPUT if the values need an option.
duckdb::LogicalType DetectCsvType(const std::vector<InputFile>& files, const std::string& name);

}  // namespace splitplan
