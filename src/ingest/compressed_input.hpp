// Integrity check of compressed CSV files. DuckDB reads a truncated one without an error.
#pragma once

#include <stop_token>
#include <string>

namespace splitplan {

/// Throws INVALID_INPUT if `path` is a .gz or .zst file that is truncated or corrupt.
void VerifyCompressedInput(const std::string& path, const std::stop_token& stop_token);

}  // namespace splitplan
