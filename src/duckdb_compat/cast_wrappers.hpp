// Building blocks for corrections that put a function around one of DuckDB's casts.
#pragma once

#include <duckdb/function/cast/default_casts.hpp>

#include <vector>

namespace splitplan {

/// Replaces `cast` by `wrapper`, which can run the original with RunWrappedCast.
void WrapCast(duckdb::BoundCastInfo& cast, duckdb::cast_function_t wrapper);
bool RunWrappedCast(duckdb::Vector& source, duckdb::Vector& result, duckdb::idx_t row_count,
                    duckdb::CastParameters& parameters);

/// Returns the casts of the elements, fields, keys and values, if `cast` yields a list, an array, a struct or a map.
std::vector<duckdb::BoundCastInfo*> ListChildCasts(duckdb::BoundCastInfo& cast);

}  // namespace splitplan
