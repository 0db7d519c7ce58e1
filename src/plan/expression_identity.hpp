// Decides whether one bound expression can stand for another. Expression::Equals cannot, because it compares constants
// as SQL does: 1 month equals 30 days, and 0.0 equals -0.0.
#pragma once

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Returns true only if `left` and `right` compute the same value from every row.
bool AreIdentical(const duckdb::Expression& left, const duckdb::Expression& right);
/// Compares the lists element by element.
bool AreIdentical(const ExpressionList& left, const ExpressionList& right);

/// Also compares the direction and the position of NULLs.
bool AreIdenticalOrders(const duckdb::BoundOrderByNode& left, const duckdb::BoundOrderByNode& right);

/// Returns true if an element of `expressions` is identical to `expression`.
bool ContainsIdentical(const ExpressionList& expressions, const duckdb::Expression& expression);

/// Returns true for IS NULL and IS NOT NULL.
bool IsNullTest(const duckdb::Expression& expression);

/// Returns true if two values of `type` compare equal only when their bytes are equal.
bool HasBinaryEquality(const duckdb::LogicalType& type);

}  // namespace splitplan
