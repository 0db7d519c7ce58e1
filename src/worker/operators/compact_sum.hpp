// An exact `sum` whose state is one word instead of DuckDB's three.
#pragma once

#include <duckdb/function/aggregate_function.hpp>

namespace splitplan {

/// If `function` is a sum with a 128-bit result, replaces its state and the callbacks that initialize, update and
/// finalize it. The other callbacks must not be called afterwards.
void UseCompactSumState(duckdb::AggregateFunction& function);

}  // namespace splitplan
