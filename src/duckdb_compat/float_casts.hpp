// The cast of a floating-point number to an integer of up to 32 bits.
#pragma once

#include <duckdb/function/cast/default_casts.hpp>
#include <duckdb/planner/expression.hpp>

namespace splitplan {

/// DuckDB 1.4.3 checks the range before it rounds, so 127.5 becomes the TINYINT -128. If `expression` is such a cast,
/// also of elements or fields, this makes it fail on a value that rounds to above the maximum. Serialization undoes the
/// change.
void CheckRoundedRange(duckdb::Expression& expression);

/// The same for `cast`, which converts `source` to `target`.
void CorrectFloatCast(duckdb::BoundCastInfo& cast, const duckdb::LogicalType& source,
                      const duckdb::LogicalType& target);

}  // namespace splitplan
