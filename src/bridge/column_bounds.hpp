// Conversion of DuckDB values into the engine-independent bounds of segment statistics.
#pragma once

#include <duckdb/common/types/value.hpp>

#include <optional>

#include "proto/table.pb.h"

namespace splitplan {

/// A longer string is truncated, so only a shorter VARCHAR bound is known to be a value of its column.
inline constexpr size_t kMaxTextBoundBytes = 64;

/// Returns an integer that is ordered like `value` among the values of its type, or nullopt if there is none.
std::optional<int64_t> MapToInteger(const duckdb::Value& value);

/// Inverts MapToInteger. A FLOAT is rounded.
duckdb::Value MapFromInteger(int64_t integer, const duckdb::LogicalType& type);

/// Returns true if the values of `type` are strings that compare by their bytes.
bool HasByteOrder(const duckdb::LogicalType& type);

/// Returns a range that contains every value from `minimum` to `maximum`, which must have the column's type.
/// A NULL value, or a type without an order-preserving mapping, leaves that bound unset. Long strings are truncated.
proto::ColumnRange MakeColumnRange(uint32_t column_id, const duckdb::Value& minimum, const duckdb::Value& maximum);

}  // namespace splitplan
