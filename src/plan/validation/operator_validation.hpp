// Checks the structure, column bindings and types of a deserialized plan.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

namespace splitplan {

inline constexpr size_t kMaxPlanOperatorCount = 5000;
inline constexpr size_t kMaxPlanJoinDepth = 128;
inline constexpr size_t kMaxOperatorColumnCount = 10'000;

/// Validates `plan` and resolves its types. Throws INVALID_PLAN, LIMIT_EXCEEDED, or a duckdb::InternalException from
/// DuckDB's checked pointers and vectors.
void ValidatePlan(duckdb::LogicalOperator& plan);

}  // namespace splitplan
