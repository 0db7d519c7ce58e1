// Conversion of DuckDB values into the engine-independent bounds of segment statistics.
#pragma once

#include <duckdb/common/types/value.hpp>

#include "proto/table.pb.h"

namespace splitplan {

/// Returns a range that contains every value from `minimum` to `maximum`, which must have the column's type.
/// A NULL value, or a type without an order-preserving mapping, leaves that bound unset. Long strings are truncated.
proto::ColumnRange MakeColumnRange(uint32_t column_id, const duckdb::Value& minimum, const duckdb::Value& maximum);

}  // namespace splitplan
