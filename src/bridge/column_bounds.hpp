// Conversion of DuckDB values into the engine-independent bounds of segment statistics.
#pragma once

#include <duckdb/common/types/value.hpp>

#include "proto/table.pb.h"

namespace splitplan {

/// Returns a range that contains every value from `minimum` to `maximum`, which must have the column's type.
/// A NULL value, or a type without an order-preserving mapping, leaves that bound unset. Long strings are truncated.
proto::ColumnRange MakeColumnRange(uint32_t column_id, const duckdb::Value& minimum, const duckdb::Value& maximum);

/// Returns a range that contains every value of `column_type` that compares as lying from `minimum` to `maximum`.
/// A bound is unset unless its conversion to `column_type` preserves order: between equal types, integer types,
/// VARCHAR and BLOB, or DATE and TIMESTAMP.
proto::ColumnRange MakePredicateRange(uint32_t column_id, const duckdb::LogicalType& column_type,
                                      const duckdb::Value& minimum, const duckdb::Value& maximum);

}  // namespace splitplan
