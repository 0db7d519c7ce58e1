// Tests and substitutions on the column references of an expression.
#pragma once

#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns true if a top-level expression of `node` itself `matches`.
bool HasExpression(duckdb::LogicalOperator& node, const std::function<bool(duckdb::Expression&)>& matches);

BindingList ListReferences(const duckdb::Expression& expression);

/// Returns true if `expression` reads at least one column, and only columns in `bindings`.
bool ReadsOnly(const duckdb::Expression& expression, const BindingList& bindings);

bool ReadsAnyOf(const duckdb::Expression& expression, const BindingList& bindings);

/// Returns a copy of `expression` with the result of `replace` for each column reference.
ExpressionPointer ReplaceReferences(
    const duckdb::Expression& expression,
    const std::function<ExpressionPointer(const duckdb::BoundColumnRefExpression&)>& replace);

/// Rewrites `expression`, which reads the output of a projection with `definitions`, to read that projection's input.
ExpressionPointer InlineDefinitions(const duckdb::Expression& expression, const ExpressionList& definitions);

/// Returns a copy of `expression` that reads `definitions[i]` instead of `columns[i]`.
ExpressionPointer SubstituteColumns(const duckdb::Expression& expression, const BindingList& columns,
                                    const ExpressionList& definitions);

}  // namespace splitplan
