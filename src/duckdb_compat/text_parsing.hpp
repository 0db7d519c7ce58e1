// Corrects casts and functions of DuckDB 1.4.3 that parse text. Serialization undoes these changes.
#pragma once

#include <duckdb/function/cast/default_casts.hpp>
#include <duckdb/planner/expression.hpp>

namespace splitplan {

/// If `expression` casts text, also in a nested type, this corrects two faults:
/// - A time zone that one value names applies to the later values of its vector.
/// - A number far below the last digit of an integer or a DECIMAL, such as 7.5e-9, is rounded by its first digit.
void CorrectTextCast(duckdb::Expression& expression);

/// Corrects the second fault in `cast`, which converts text to `target`.
void CorrectNumberParsing(duckdb::BoundCastInfo& cast, const duckdb::LogicalType& target);

/// Returns true if `expression` casts text, unless that is a constant which DuckDB converts to the correct number.
bool CanMisparseText(duckdb::Expression& expression);

/// If `expression` is a call in which one row's arguments affect other rows, this evaluates each row separately:
/// strptime keeps a parsed time zone, and the path functions examine their options in the first row only.
void IsolateCallRows(duckdb::Expression& expression);

}  // namespace splitplan
