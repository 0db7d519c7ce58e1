#include "planner/staging/predicate_ranges.hpp"

#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>

#include <algorithm>

namespace splitplan::staging {
namespace {

using duckdb::ExpressionType;
using duckdb::Value;
using RangeList = std::vector<OperandRange>;

/// Returns NULL unless `expression` is a constant of a scalar type.
Value GetBound(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CONSTANT ||
        expression.return_type.IsNested()) {
        return Value();
    }
    return expression.Cast<duckdb::BoundConstantExpression>().value;
}

RangeList ExtractComparisonRanges(ExpressionType type, const duckdb::Expression& left,
                                  const duckdb::Expression& right) {
    switch (type) {
        case ExpressionType::COMPARE_EQUAL:
            return {{&left, GetBound(right), GetBound(right)}, {&right, GetBound(left), GetBound(left)}};
        case ExpressionType::COMPARE_NOTEQUAL:
            return {{&left, Value(), Value()}, {&right, Value(), Value()}};
        case ExpressionType::COMPARE_LESSTHAN:
        case ExpressionType::COMPARE_LESSTHANOREQUALTO:
            return {{&left, Value(), GetBound(right)}, {&right, GetBound(left), Value()}};
        case ExpressionType::COMPARE_GREATERTHAN:
        case ExpressionType::COMPARE_GREATERTHANOREQUALTO:
            return {{&left, GetBound(right), Value()}, {&right, Value(), GetBound(left)}};
        default:
            return {};
    }
}

/// DuckDB compares values of different types through a cast, which need not preserve order.
bool AreComparable(const Value& left, const Value& right) {
    return !left.IsNull() && !right.IsNull() && left.type() == right.type();
}

/// Returns ranges that hold if all of `first` or all of `second` hold.
RangeList UniteRanges(const RangeList& first, const RangeList& second) {
    RangeList united;
    for (const auto& range : first) {
        const auto other = std::ranges::find_if(
            second, [&](const auto& candidate) { return candidate.operand->Equals(*range.operand); });
        if (other != second.end()) {
            const bool has_minimum = AreComparable(range.minimum, other->minimum);
            const bool has_maximum = AreComparable(range.maximum, other->maximum);
            united.push_back({range.operand, has_minimum ? std::min(range.minimum, other->minimum) : Value(),
                              has_maximum ? std::max(range.maximum, other->maximum) : Value()});
        }
    }
    return united;
}

RangeList ExtractConjunctionRanges(const duckdb::BoundConjunctionExpression& conjunction) {
    auto ranges = ExtractRanges(*conjunction.children[0]);
    for (size_t index = 1; index < conjunction.children.size(); ++index) {
        const auto child_ranges = ExtractRanges(*conjunction.children[index]);
        if (conjunction.GetExpressionType() == ExpressionType::CONJUNCTION_AND) {
            ranges.insert(ranges.end(), child_ranges.begin(), child_ranges.end());
        } else {
            ranges = UniteRanges(ranges, child_ranges);
        }
    }
    return ranges;
}

RangeList ExtractOperatorRanges(const duckdb::BoundOperatorExpression& expression) {
    const auto& operands = expression.children;
    if (expression.GetExpressionType() == ExpressionType::OPERATOR_IS_NOT_NULL) {
        return {{operands[0].get(), Value(), Value()}};
    }
    RangeList ranges;
    if (expression.GetExpressionType() == ExpressionType::COMPARE_IN) {
        for (size_t index = 1; index < operands.size(); ++index) {
            const RangeList element = {{operands[0].get(), GetBound(*operands[index]), GetBound(*operands[index])}};
            ranges = index == 1 ? element : UniteRanges(ranges, element);
        }
    }
    return ranges;
}

/// DuckDB's optimizer rewrites `x LIKE 'abc%'` to `prefix(x, 'abc')`.
RangeList ExtractPrefixRanges(const duckdb::BoundFunctionExpression& call) {
    const auto prefix = call.function.name == "prefix" ? GetBound(*call.children[1]) : Value();
    if (prefix.IsNull()) {
        return {};
    }
    constexpr unsigned char kLastAsciiCode = 0x7F;
    auto successor = prefix.ToString();
    if (successor.empty() || static_cast<unsigned char>(successor.back()) >= kLastAsciiCode) {
        return {{call.children[0].get(), prefix, Value()}};
    }
    ++successor.back();
    return {{call.children[0].get(), prefix, Value(successor)}};
}

}  // namespace

RangeList ExtractRanges(const duckdb::Expression& predicate) {
    switch (predicate.GetExpressionClass()) {
        case duckdb::ExpressionClass::BOUND_COMPARISON: {
            const auto& comparison = predicate.Cast<duckdb::BoundComparisonExpression>();
            return ExtractComparisonRanges(comparison.GetExpressionType(), *comparison.left, *comparison.right);
        }
        case duckdb::ExpressionClass::BOUND_BETWEEN: {
            const auto& between = predicate.Cast<duckdb::BoundBetweenExpression>();
            return {{between.input.get(), GetBound(*between.lower), GetBound(*between.upper)}};
        }
        case duckdb::ExpressionClass::BOUND_CONJUNCTION:
            return ExtractConjunctionRanges(predicate.Cast<duckdb::BoundConjunctionExpression>());
        case duckdb::ExpressionClass::BOUND_OPERATOR:
            return ExtractOperatorRanges(predicate.Cast<duckdb::BoundOperatorExpression>());
        case duckdb::ExpressionClass::BOUND_FUNCTION:
            return ExtractPrefixRanges(predicate.Cast<duckdb::BoundFunctionExpression>());
        default:
            return {};
    }
}

}  // namespace splitplan::staging
