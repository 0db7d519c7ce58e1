// Derives the value ranges that a filter predicate implies.
#pragma once

#include <duckdb/common/types/value.hpp>
#include <duckdb/planner/expression.hpp>

#include <vector>

namespace splitplan::staging {

/// States that `operand` is not NULL and lies within inclusive bounds. A NULL bound is unbounded.
/// A bound can have another type: DuckDB's optimizer gives the operand of a regular expression BLOB bounds.
struct OperandRange {
    const duckdb::Expression* operand;
    duckdb::Value minimum;
    duckdb::Value maximum;
};

/// Returns ranges that hold whenever `predicate` is true. Their operands point into `predicate`.
std::vector<OperandRange> ExtractRanges(const duckdb::Expression& predicate);

}  // namespace splitplan::staging
