// Transcodes a stream of DuckDB vectors into a column image.
#pragma once

#include <duckdb/common/types/vector.hpp>

#include <functional>

#include "scan/column_image.hpp"

namespace splitplan {

using VectorConsumer = std::function<void(duckdb::Vector& vector, size_t row_count)>;

/// Passes all rows of a column to `consume`, at most kVectorSize at a time. It can be called more than once.
using VectorSource = std::function<void(const VectorConsumer& consume)>;

/// `source` must yield `row_count` values of `type`.
ColumnImage EncodeColumn(const duckdb::LogicalType& type, uint32_t row_count, const VectorSource& source);

}  // namespace splitplan
