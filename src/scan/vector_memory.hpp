// Memory accounting for DuckDB vectors that no buffer manager tracks.
#pragma once

#include <duckdb/common/types/vector.hpp>

namespace splitplan {

/// Returns the size of the first `row_count` values of the flat `vector`, including strings and child vectors.
uint64_t MeasureVectorBytes(duckdb::Vector& vector, uint64_t row_count);

}  // namespace splitplan
