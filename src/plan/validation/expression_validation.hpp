// Type checking of untrusted bound expressions. DuckDB's executor reinterprets memory according to their types.
#pragma once

#include <duckdb/planner/column_binding_map.hpp>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// The types of the columns that an expression can reference.
using ColumnScope = duckdb::column_binding_map_t<duckdb::LogicalType>;

// Each function throws INVALID_PLAN.

/// Accepts the types of which a vector can be created.
void ValidateColumnType(const duckdb::LogicalType& type);
void ValidateScalarExpression(const duckdb::Expression& expression, const ColumnScope& scope);
void ValidatePredicate(const duckdb::Expression& expression, const ColumnScope& scope);
/// Accepts an aggregate, window or unnest expression of `expression_class` whose operands are scalar.
void ValidateCall(const duckdb::Expression& expression, duckdb::ExpressionClass expression_class,
                  const ColumnScope& scope);
void ValidateArguments(const duckdb::BaseScalarFunction& function, const ExpressionList& arguments);
void ValidateComparison(duckdb::ExpressionType type, const duckdb::Expression& left, const duckdb::Expression& right);
/// Accepts two types with the same representation in memory.
void RequireSameLayout(const duckdb::LogicalType& actual, const duckdb::LogicalType& expected);

}  // namespace splitplan
