// Corrects the casts that DuckDB 1.4.3 evaluates while it binds, as in a LIMIT, before any pass can change them.
#pragma once

#include <duckdb/function/cast/cast_function_set.hpp>

namespace splitplan {

/// Corrects the default casts of floats and text to exact numbers, for every statement that uses `casts`. They still
/// count as built-in, and a registered cast still takes precedence.
void CorrectDefaultCasts(duckdb::CastFunctionSet& casts);

}  // namespace splitplan
