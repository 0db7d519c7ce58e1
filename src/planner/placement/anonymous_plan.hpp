// Serializes a remote plan without the names of its expressions.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <string>

namespace splitplan {

/// Like SerializePlan, but omits aliases and the column names of CTEs, which can hold local values: PIVOT names its
/// columns after data, and an expression that the client computes is named after its SQL text. Not thread-safe for one
/// `plan`.
std::string SerializeAnonymousPlan(duckdb::LogicalOperator& plan);

}  // namespace splitplan
