// Splits approx_quantile: tasks exchange the centroids of DuckDB's t-digest. Up to 800 values, which DuckDB sorts at
// once, the result equals DuckDB's. Above that, both depend on the order of the rows.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// An aggregate of numbers, dates or times. It returns their digest as a BLOB, or NULL without a finite value.
inline constexpr const char* kCollectDigestName = "__splitplan_collect_digest";
/// An aggregate of digests that returns a digest.
inline constexpr const char* kMergeDigestsName = "__splitplan_merge_digests";
/// (digest, fraction DOUBLE, a NULL of the values' type) -> that type.
inline constexpr const char* kFinalizeDigestName = "__splitplan_finalize_digest";

/// Returns true if `expression` is an approx_quantile that these functions can compute.
bool IsComputableFromDigests(const duckdb::Expression& expression);

/// `call` must be an approx_quantile or a reservoir_quantile.
std::vector<double> ReadApproximateFractions(const duckdb::BoundAggregateExpression& call);

void RegisterDigestFunctions(duckdb::DatabaseInstance& database);

}  // namespace splitplan
