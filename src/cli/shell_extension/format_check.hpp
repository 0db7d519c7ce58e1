// Without an error, DuckDB's shell ends a result at a value that it cannot convert to text, and a CSV or JSON value at
// a NUL character. This check makes the statement fail at such a value instead.
#pragma once

#include <duckdb/main/config.hpp>

namespace splitplan {

/// How the shell converts a result: each `duckdb::Value` for CSV and JSON, or whole vectors for a table.
enum class TextConversion : uint8_t { kValues, kVectors };

void RegisterFormatCheck(duckdb::DBConfig& config, TextConversion conversion);

/// Makes the check follow the optimizer extensions that were registered since, so that they do not see it.
void MoveFormatCheckLast(duckdb::DBConfig& config);

}  // namespace splitplan
