// Corrects TRY_CAST to types that contain a UNION.
#pragma once

#include <duckdb/planner/expression.hpp>

namespace splitplan {

/// If the cast of a member fails for one row, DuckDB 1.4.3 leaves the tags and the other members of the whole vector
/// uninitialized. If `expression` is a TRY_CAST, this makes only that row's UNION NULL, as in DuckDB 2.0.
void CompleteUnionCast(duckdb::Expression& expression);

}  // namespace splitplan
