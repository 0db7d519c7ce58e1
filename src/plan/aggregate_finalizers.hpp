// Scalar functions that compute an aggregate's result from merged partial results where SQL arithmetic is too inexact.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// (sum HUGEINT or DECIMAL(38, s), count BIGINT, uses_long_double BOOLEAN) -> DOUBLE. Rounds as DuckDB's avg does: in
/// double precision for 16-bit arguments, and in extended precision for wider ones.
inline constexpr const char* kFinalizeAverageName = "__splitplan_finalize_avg";

/// (lower, upper, position DOUBLE) -> the type of the first two, which are the values at the floor and the ceiling of
/// `position`. Interpolates as quantile_cont does. The type must be one of its results.
inline constexpr const char* kInterpolateName = "__splitplan_interpolate";

/// Returns true if `median` interpolates between values of `type`, unless that has an alias.
bool CanInterpolate(const duckdb::LogicalType& type);

/// Divides as DuckDB's `avg` does. `scale_factor` is the power of ten of a decimal `sum`.
double ComputeAverage(duckdb::hugeint_t sum, int64_t count, double scale_factor, bool uses_long_double);
double GetScaleFactor(const duckdb::LogicalType& type);

void RegisterAggregateFinalizers(duckdb::DatabaseInstance& database);

}  // namespace splitplan
