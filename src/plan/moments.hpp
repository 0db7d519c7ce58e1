// Functions that compute a variance in steps. They exchange the state of DuckDB's own aggregate as a BLOB, so they
// round and overflow as it does.
#pragma once

#include <duckdb/main/database.hpp>

namespace splitplan {

/// Aggregate: DOUBLE or the elements of a DOUBLE[] -> state, or NULL without values.
inline constexpr const char* kCollectMomentsName = "__splitplan_collect_moments";
/// Aggregate: state -> state.
inline constexpr const char* kMergeMomentsName = "__splitplan_merge_moments";
/// Scalar: (state, is_sample BOOLEAN) -> DOUBLE. Throws if the variance is not finite.
inline constexpr const char* kFinalizeVarianceName = "__splitplan_finalize_variance";

void RegisterMomentFunctions(duckdb::DatabaseInstance& database);

}  // namespace splitplan
