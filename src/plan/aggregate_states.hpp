// Splits an aggregate whose state holds no pointer, such as `corr`: tasks exchange the bytes of DuckDB's own states.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// An aggregate of a function's arguments, followed by its constant name. It returns the function's state as a BLOB.
inline constexpr const char* kCollectStateName = "__splitplan_collect_state";
/// An aggregate of such states, a constant of each argument's type, and the name. It returns the function's result. It
/// trusts the content of the states, so a client's plan must not call it.
inline constexpr const char* kMergeStatesName = "__splitplan_merge_states";

/// Returns true if `expression` is an aggregate that these two can compute.
bool HasPortableState(const duckdb::Expression& expression);

void RegisterStateFunctions(duckdb::DatabaseInstance& database);

}  // namespace splitplan
