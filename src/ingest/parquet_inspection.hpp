// Reads the columns of a Parquet input file. DuckDB's reader drops the nanoseconds of INT96, TIME and TIMESTAMPTZ
// values, and misreads decimals of over 38 digits. These are read as their physical values and decoded with checks.
#pragma once

#include "ingest/input_file.hpp"

namespace splitplan {

/// Also registers read_physical_parquet, a variant of read_parquet, and the functions that decode its values.
/// Throws INVALID_INPUT.
InputFile InspectParquetFile(IngestSession& session, const std::string& path);

}  // namespace splitplan
