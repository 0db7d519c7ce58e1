// Recognizes the expressions that have a vectorized equivalent.
#pragma once

#include <duckdb/planner/expression.hpp>

#include <optional>

#include "scan/arithmetic.hpp"

namespace splitplan {

/// Returns the operand of the casts at the root of `expression` that preserve every integer.
const duckdb::Expression& SkipWideningCasts(const duckdb::Expression& expression);

/// Returns the IntegerVector form of a constant that has one and is not NULL.
std::optional<int64_t> MatchConstantWord(const duckdb::Expression& expression);

/// Returns the operation that computes the root of `expression` from its children.
std::optional<Operation> MatchOperation(const duckdb::Expression& expression);

}  // namespace splitplan
