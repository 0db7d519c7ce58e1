// Derives the value ranges that a predicate implies.
#pragma once

#include <duckdb/planner/expression.hpp>

#include <functional>
#include <vector>

#include "pruning/value_set.hpp"

namespace splitplan::pruning {

/// States that `operand` is not NULL and lies in `values`.
struct OperandRange {
    const duckdb::Expression* operand = nullptr;
    ValueSet values;
};

using RangeList = std::vector<OperandRange>;

/// Inclusive bounds on the non-NULL values of an expression. `minimum` exceeds `maximum` if it has none.
struct KnownValues {
    Point minimum = PositiveInfinity();
    Point maximum = NegativeInfinity();
};

/// Returns nullopt unless the values of `expression`, which is not a constant, are known before the scan.
using ValueSource = std::function<std::optional<KnownValues>(const duckdb::Expression& expression)>;

/// Returns ranges, one per operand, that hold whenever `predicate` is true. The operands point into `predicate`.
RangeList ExtractRanges(const duckdb::Expression& predicate, const ValueSource& find_values = {});

/// Returns ranges that hold if all ranges of at least one of `alternatives` hold.
RangeList UniteRanges(const std::vector<RangeList>& alternatives);

}  // namespace splitplan::pruning
