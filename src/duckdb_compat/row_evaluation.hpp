// Makes a function or a cast evaluate one row at a time. Serialization undoes this.
#pragma once

#include <duckdb/function/cast/default_casts.hpp>
#include <duckdb/function/scalar_function.hpp>

namespace splitplan {

void EvaluateByRow(duckdb::ScalarFunction& function);

/// Calls RunWrappedCast for each row.
bool CastByRow(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
               duckdb::CastParameters& parameters);

}  // namespace splitplan
