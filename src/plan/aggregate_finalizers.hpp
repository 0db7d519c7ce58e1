// Scalar functions that compute an aggregate's result from merged partial results where SQL arithmetic is too inexact.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// (sum HUGEINT or DECIMAL(38, s), count BIGINT, uses_long_double BOOLEAN) -> DOUBLE. Rounds as DuckDB's avg does: in
/// double precision for 16-bit arguments, and in extended precision for wider ones.
inline constexpr const char* kFinalizeAverageName = "__splitplan_finalize_avg";

/// Divides as DuckDB's `avg` does. `scale_factor` is the power of ten of a decimal `sum`.
double ComputeAverage(duckdb::hugeint_t sum, int64_t count, double scale_factor, bool uses_long_double);
double GetScaleFactor(const duckdb::LogicalType& type);

void RegisterAggregateFinalizers(duckdb::DatabaseInstance& database);

}  // namespace splitplan
