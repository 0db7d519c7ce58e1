#include "pruning/predicate_ranges.hpp"

#include <duckdb/planner/expression/list.hpp>

#include <algorithm>
#include "plan/expression_identity.hpp"

namespace splitplan::pruning {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using enum duckdb::ExpressionType;

const duckdb::Value* FindConstant(const Expression& expression) {
    return expression.type == VALUE_CONSTANT ? &expression.Cast<duckdb::BoundConstantExpression>().value : nullptr;
}

template <typename Ranges>
auto FindRange(Ranges& ranges, const Expression& operand) {
    return std::ranges::find_if(ranges, [&](const OperandRange& range) {
        return range.operand == &operand || AreIdentical(*range.operand, operand);
    });
}

void IntersectRanges(RangeList& ranges, const RangeList& others) {
    for (const OperandRange& other : others) {
        if (const auto range = FindRange(ranges, *other.operand); range != ranges.end()) {
            range->values = range->values.IntersectWith(other.values);
        } else {
            ranges.push_back(other);
        }
    }
}

/// Returns the values `x` for which `x comparison y` can hold with a `y` from `known`.
Interval SolveComparison(duckdb::ExpressionType comparison, const KnownValues& known) {
    if (known.minimum > known.maximum) {
        return {.begin = PositiveInfinity()};
    }
    switch (comparison) {
        case COMPARE_EQUAL:
            return {.begin = known.minimum, .end = GetSuccessor(known.maximum)};
        case COMPARE_LESSTHAN:
            return {.end = known.maximum};
        case COMPARE_LESSTHANOREQUALTO:
            return {.end = GetSuccessor(known.maximum)};
        case COMPARE_GREATERTHAN:
            return {.begin = GetSuccessor(known.minimum)};
        case COMPARE_GREATERTHANOREQUALTO:
            return {.begin = known.minimum};
        default:
            return {};
    }
}

class RangeExtractor {
public:
    explicit RangeExtractor(const ValueSource& find_values) : find_values_(find_values) {}

    [[nodiscard]] RangeList ExtractRanges(const Expression& predicate) const {
        switch (predicate.GetExpressionClass()) {
            case ExpressionClass::BOUND_COMPARISON:
                return ExtractComparisonRanges(predicate.Cast<duckdb::BoundComparisonExpression>());
            case ExpressionClass::BOUND_BETWEEN:
                return ExtractBetweenRanges(predicate.Cast<duckdb::BoundBetweenExpression>());
            case ExpressionClass::BOUND_CONJUNCTION:
                return ExtractConjunctionRanges(predicate.Cast<duckdb::BoundConjunctionExpression>());
            case ExpressionClass::BOUND_OPERATOR:
                return ExtractOperatorRanges(predicate.Cast<duckdb::BoundOperatorExpression>());
            case ExpressionClass::BOUND_FUNCTION:
                return ExtractPrefixRanges(predicate.Cast<duckdb::BoundFunctionExpression>());
            default:
                return {};
        }
    }

private:
    [[nodiscard]] std::optional<KnownValues> FindValues(const Expression& expression) const {
        const duckdb::Value* constant = FindConstant(expression);
        if (constant == nullptr) {
            return find_values_ ? find_values_(expression) : std::nullopt;
        }
        if (const auto point = MapToPoint(*constant)) {
            return KnownValues{.minimum = *point, .maximum = *point};
        }
        return constant->IsNull() ? std::optional(KnownValues()) : std::nullopt;
    }

    [[nodiscard]] Interval FindInterval(const Expression& operand, duckdb::ExpressionType comparison,
                                        const Expression& bound) const {
        // DuckDB's optimizer gives the operand of a regular expression BLOB bounds.
        const bool is_comparable =
            operand.return_type == bound.return_type ||
            (operand.return_type == duckdb::LogicalType::VARCHAR && bound.return_type == duckdb::LogicalType::BLOB);
        const auto known = is_comparable && FindConstant(operand) == nullptr ? FindValues(bound) : std::nullopt;
        return known ? SolveComparison(comparison, *known) : Interval();
    }

    [[nodiscard]] RangeList CompareOperands(const Expression& left, duckdb::ExpressionType comparison,
                                            const Expression& right) const {
        RangeList ranges{{&left, ValueSet({FindInterval(left, comparison, right)})}};
        IntersectRanges(
            ranges, {{&right, ValueSet({FindInterval(right, duckdb::FlipComparisonExpression(comparison), left)})}});
        return ranges;
    }

    [[nodiscard]] RangeList ExtractComparisonRanges(const duckdb::BoundComparisonExpression& comparison) const {
        const auto is_value = [](const duckdb::Value* constant) { return constant != nullptr && !constant->IsNull(); };
        auto type = comparison.type;
        if (type == COMPARE_NOT_DISTINCT_FROM &&
            (is_value(FindConstant(*comparison.left)) || is_value(FindConstant(*comparison.right)))) {
            type = COMPARE_EQUAL;
        }
        const bool accepts_null = type == COMPARE_NOT_DISTINCT_FROM || type == COMPARE_DISTINCT_FROM;
        return accepts_null ? RangeList() : CompareOperands(*comparison.left, type, *comparison.right);
    }

    [[nodiscard]] RangeList ExtractBetweenRanges(const duckdb::BoundBetweenExpression& between) const {
        RangeList ranges = CompareOperands(*between.input,
                                           between.lower_inclusive ? COMPARE_GREATERTHANOREQUALTO : COMPARE_GREATERTHAN,
                                           *between.lower);
        IntersectRanges(ranges, CompareOperands(*between.input,
                                                between.upper_inclusive ? COMPARE_LESSTHANOREQUALTO : COMPARE_LESSTHAN,
                                                *between.upper));
        return ranges;
    }

    [[nodiscard]] RangeList ExtractConjunctionRanges(const duckdb::BoundConjunctionExpression& conjunction) const {
        RangeList ranges;
        std::vector<RangeList> alternatives;
        for (const auto& child : conjunction.children) {
            if (conjunction.type == CONJUNCTION_AND) {
                IntersectRanges(ranges, ExtractRanges(*child));
            } else {
                alternatives.push_back(ExtractRanges(*child));
            }
        }
        return conjunction.type == CONJUNCTION_AND ? ranges : UniteRanges(alternatives);
    }

    [[nodiscard]] RangeList ExtractOperatorRanges(const duckdb::BoundOperatorExpression& expression) const {
        const auto& operands = expression.children;
        if (expression.type == OPERATOR_IS_NOT_NULL) {
            return {{operands[0].get(), ValueSet()}};
        }
        if (expression.type != COMPARE_IN) {
            return {};
        }
        std::vector<Interval> intervals;
        for (size_t index = 1; index < operands.size(); ++index) {
            intervals.push_back(FindInterval(*operands[0], COMPARE_EQUAL, *operands[index]));
        }
        return {{operands[0].get(), ValueSet(std::move(intervals))}};
    }

    /// DuckDB's optimizer rewrites `x LIKE 'abc%'` to `prefix(x, 'abc')`.
    [[nodiscard]] RangeList ExtractPrefixRanges(const duckdb::BoundFunctionExpression& call) const {
        const std::string& name = call.function.name;
        const auto known =
            name == "prefix" || name == "starts_with" || name == "^@" ? FindValues(*call.children[1]) : std::nullopt;
        const auto* prefix = known ? std::get_if<std::string>(&known->minimum) : nullptr;
        if (prefix == nullptr || known->minimum != known->maximum) {
            return {};
        }
        return {{call.children[0].get(), ValueSet({MakePrefixInterval(*prefix)})}};
    }

    const ValueSource& find_values_;
};

}  // namespace

RangeList ExtractRanges(const Expression& predicate, const ValueSource& find_values) {
    return RangeExtractor(find_values).ExtractRanges(predicate);
}

RangeList UniteRanges(const std::vector<RangeList>& alternatives) {
    RangeList united;
    for (const OperandRange& first : alternatives.at(0)) {
        std::vector<Interval> intervals;
        const auto append_intervals = [&](const RangeList& ranges) {
            const auto range = FindRange(ranges, *first.operand);
            if (range != ranges.end()) {
                std::ranges::copy(range->values.GetIntervals(), std::back_inserter(intervals));
            }
            return range != ranges.end();
        };
        if (std::ranges::all_of(alternatives, append_intervals)) {
            united.push_back({first.operand, ValueSet(std::move(intervals))});
        }
    }
    return united;
}

}  // namespace splitplan::pruning
