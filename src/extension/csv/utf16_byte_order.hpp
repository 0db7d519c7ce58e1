// DuckDB decodes UTF-16 as little-endian. A big-endian file then has no line ends, and is read as a header alone.
#pragma once

#include <duckdb/main/config.hpp>

namespace splitplan {

/// Makes the decoder of `encoding = 'utf-16'` throw duckdb::InvalidInputException for big-endian text.
void RegisterUtf16ByteOrderCheck(duckdb::DBConfig& config);

}  // namespace splitplan
