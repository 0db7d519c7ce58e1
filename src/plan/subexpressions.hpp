// Iteration over expressions that also enters the bodies of lambda functions.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Visits `root` and its descendants.
void ForEachSubexpression(duckdb::Expression& root, const std::function<void(duckdb::Expression&)>& visit);

/// Visits every subexpression of `node` itself, not those of its children.
void ForEachSubexpression(duckdb::LogicalOperator& node, const std::function<void(duckdb::Expression&)>& visit);

/// Lets `rewrite` replace every subexpression in `plan`, children first. It does not visit its own replacements.
void RewriteSubexpressions(duckdb::LogicalOperator& plan, const std::function<void(ExpressionPointer&)>& rewrite);

}  // namespace splitplan
