// The Parquet statistics of a row group, encoded as a column so that the column cache can hold them.
#pragma once

#include <duckdb/storage/statistics/base_statistics.hpp>

#include <optional>

#include "scan/column_encoder.hpp"
#include "scan/encoded_column.hpp"

namespace splitplan {

/// Identifies the statistics in a ColumnChunkId. No table column has this id.
inline constexpr uint32_t kStatisticsColumnId = 0;
inline constexpr auto kStatisticsType = duckdb::LogicalTypeId::BIGINT;

struct ColumnBounds {
    ValueRange range;  ///< Contains every non-NULL value.
    bool can_have_nulls = true;
};

/// Returns true for the types whose values Parquet stores unchanged and orders as signed integers.
bool HasColumnBounds(const duckdb::LogicalType& type);

/// Appends the entry of the file's next column. `statistics` can be null.
void AppendColumnBounds(const duckdb::BaseStatistics* statistics, ColumnEncoder& encoder);

/// Returns nullopt if the file's column at `column_index` has no bounds or another type.
std::optional<ColumnBounds> ReadColumnBounds(const EncodedColumn& statistics, size_t column_index,
                                             const duckdb::LogicalType& type);

}  // namespace splitplan
