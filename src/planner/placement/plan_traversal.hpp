// Iteration over the operators and expressions of a logical plan.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <functional>

namespace splitplan {

/// Visits children before their parent.
void ForEachOperator(duckdb::LogicalOperator& plan, const std::function<void(duckdb::LogicalOperator&)>& visit);

/// Visits `root` and its descendants, including the bodies of lambda functions.
void ForEachSubexpression(duckdb::Expression& root, const std::function<void(duckdb::Expression&)>& visit);

/// Visits every subexpression of `node` itself, not those of its children.
void ForEachSubexpression(duckdb::LogicalOperator& node, const std::function<void(duckdb::Expression&)>& visit);

}  // namespace splitplan
