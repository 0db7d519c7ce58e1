// The distinct-value sketches in segment statistics: one byte for each of the 64 registers of a HyperLogLog over
// DuckDB's hash function. The standard error is 13%. They serve estimates only, so another hash changes no result.
#pragma once

#include <duckdb/common/types/hyperloglog.hpp>

#include <optional>
#include <string>
#include <string_view>

namespace splitplan {

/// Adds the non-NULL values among the first `row_count` of `values`.
void AddToSketch(duckdb::HyperLogLog& sketch, duckdb::Vector& values, size_t row_count);

std::string EncodeSketch(const duckdb::HyperLogLog& sketch);

/// Returns nullopt unless `sketch` is a result of EncodeSketch or a union of such results.
std::optional<uint64_t> EstimateDistinctCount(std::string_view sketch);

}  // namespace splitplan
