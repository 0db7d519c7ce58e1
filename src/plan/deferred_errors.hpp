// Defers the error of an expression that the client computes for every local row, until a remote operator uses the
// value. A row that a join, CASE or TRY excludes then fails no query.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns the name of a function in `expression` that is not known to succeed on every value, unless `expression` is a
/// TRY. Expression::CanThrow misses many, such as chr and the JSON functions.
std::optional<std::string> FindFallibleFunction(duckdb::Expression& expression);

/// Makes CanThrow true for those functions. DuckDB would otherwise evaluate them on a whole Parquet dictionary,
/// including the values that a guard excludes.
void MarkFallibleFunctions(duckdb::Expression& expression);

/// Returns `TRY(operand)`.
ExpressionPointer MakeTry(ExpressionPointer operand);

/// Returns an expression that is true if `expression` fails, and NULL otherwise.
ExpressionPointer MakeFailureFlag(const duckdb::Expression& expression);

/// Returns a condition that is true if `failure_flag` is NULL, and otherwise throws an error about `function_name`.
ExpressionPointer MakeFailureCheck(duckdb::ClientContext& context, ExpressionPointer failure_flag,
                                   const std::string& function_name);

bool IsConjunction(const duckdb::Expression& expression);

/// Returns true if `parent` only tests whether its operand `child` is true.
bool IsCondition(const duckdb::Expression& child, const duckdb::Expression& parent, bool is_parent_condition);

/// Returns a condition that is true if `predicate` is true or fails.
ExpressionPointer MakeTrueOrFailedTest(const duckdb::Expression& predicate);

}  // namespace splitplan
