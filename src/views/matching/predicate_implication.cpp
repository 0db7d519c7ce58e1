#include "views/matching/predicate_implication.hpp"

#include <duckdb/planner/expression/list.hpp>

#include <algorithm>

#include "plan/expression_identity.hpp"
#include "pruning/predicate_ranges.hpp"
#include "pruning/preimage.hpp"
#include "views/matching/predicate_normalization.hpp"

namespace splitplan::views {
namespace {

using duckdb::Expression;
using pruning::ValueSet;
using enum duckdb::ExpressionType;

/// Returns a set that contains every value of `operand` for which `operand comparison constant` is true.
ValueSet SolveComparison(const Expression& operand, duckdb::ExpressionType comparison, const Expression& constant) {
    if (comparison == COMPARE_NOTEQUAL) {
        return UniteValues(SolveComparison(operand, COMPARE_LESSTHAN, constant),
                           SolveComparison(operand, COMPARE_GREATERTHAN, constant));
    }
    return pruning::ExtractRanges(*MakeComparison(comparison, operand.Copy(), constant.Copy())).at(0).values;
}

std::optional<FailingValues> FindFailingOperands(duckdb::ClientContext& context, const Expression& operand,
                                                 duckdb::ExpressionType comparison, const Expression& bound) {
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&bound);
    if (constant == nullptr || constant->value.IsNull() || comparison == COMPARE_DISTINCT_FROM ||
        comparison == COMPARE_NOT_DISTINCT_FROM) {
        return std::nullopt;
    }
    FailingValues result{.column = &operand,
                         .values = SolveComparison(operand, duckdb::NegateComparisonExpression(comparison), bound)};
    // Other monotonic calls can yield NULL for a value, which no range of their results would account for.
    while (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(result.column)) {
        const auto call = MatchMonotonicCall(*cast);
        if (!call || cast->try_cast) {
            return std::nullopt;
        }
        result = {.column = call->argument, .values = pruning::FindPreimage(context, *call, result.values)};
    }
    return GetReferencedBinding(*result.column) ? std::optional(result) : std::nullopt;
}

/// Combines the results for the operands of an AND or an OR.
std::optional<FailingValues> CombineOperands(const std::vector<std::optional<FailingValues>>& operands,
                                             duckdb::ExpressionType conjunction) {
    std::optional<FailingValues> result = operands[0];
    for (const auto& operand : operands) {
        if (!result || !operand || !AreIdentical(*operand->column, *result->column)) {
            return std::nullopt;
        }
        result->values = conjunction == CONJUNCTION_AND ? UniteValues(result->values, operand->values)
                                                        : result->values.IntersectWith(operand->values);
    }
    return result;
}

bool IsTermImplied(duckdb::ClientContext& context, const Expression& predicate, const ExpressionList& premises,
                   const std::vector<proto::ColumnRange>& ranges) {
    if (ContainsIdentical(premises, predicate)) {
        return true;
    }
    auto failing = premises.empty() && ranges.empty() ? std::nullopt : FindFailingValues(context, predicate);
    if (!failing) {
        return false;
    }
    bool excludes_null = false;
    const auto restrict_values = [&](const ValueSet& values) {
        failing->values = failing->values.IntersectWith(values);
        excludes_null = true;
    };
    for (const auto& premise : premises) {
        for (const pruning::OperandRange& range : pruning::ExtractRanges(*premise)) {
            if (AreIdentical(*range.operand, *failing->column)) {
                restrict_values(range.values);
            }
        }
    }
    for (const proto::ColumnRange& range : ranges) {
        if (range.column_id() == failing->column->Cast<duckdb::BoundColumnRefExpression>().binding.column_index) {
            restrict_values(ValueSet(range));
        }
    }
    return excludes_null && failing->values.GetIntervals().empty();
}

}  // namespace

ValueSet UniteValues(const ValueSet& first, const ValueSet& second) {
    std::vector<pruning::Interval> intervals = first.GetIntervals();
    std::ranges::copy(second.GetIntervals(), std::back_inserter(intervals));
    return ValueSet(std::move(intervals));
}

pruning::Interval FindWholePeriods(const ValueSet& excluded_times, const duckdb::LogicalType& type, TimeGrain grain) {
    std::vector<pruning::Interval> gaps(1);
    for (const pruning::Interval& interval : excluded_times.GetIntervals()) {
        gaps.back().end = interval.begin;
        gaps.push_back({.begin = interval.end});
    }
    const auto map_to_number = [](const pruning::Point& point) {
        const int64_t limit = std::holds_alternative<pruning::NegativeInfinity>(point) ? INT64_MIN : INT64_MAX;
        return static_cast<double>(std::holds_alternative<int64_t>(point) ? std::get<int64_t>(point) : limit);
    };
    pruning::Interval periods = std::ranges::max(
        gaps, {}, [&](const pruning::Interval& gap) { return map_to_number(gap.end) - map_to_number(gap.begin); });
    if (const auto* begin = std::get_if<int64_t>(&periods.begin)) {
        const auto start = RoundTimeUp(*begin, type, grain);
        periods.begin = start ? pruning::Point(*start) : pruning::PositiveInfinity();
    }
    if (const auto* end = std::get_if<int64_t>(&periods.end)) {
        const auto start = RoundTimeDown(*end, type, grain);
        periods.end = start ? pruning::Point(*start) : pruning::NegativeInfinity();
    }
    return periods;
}

std::optional<FailingValues> FindFailingValues(duckdb::ClientContext& context, const Expression& predicate) {
    std::vector<std::optional<FailingValues>> operands;
    if (const auto* comparison = dynamic_cast<const duckdb::BoundComparisonExpression*>(&predicate)) {
        return FindFailingOperands(context, *comparison->left, predicate.type, *comparison->right);
    }
    if (const auto* range = dynamic_cast<const duckdb::BoundBetweenExpression*>(&predicate)) {
        operands = {
            FindFailingOperands(context, *range->input,
                                range->lower_inclusive ? COMPARE_GREATERTHANOREQUALTO : COMPARE_GREATERTHAN,
                                *range->lower),
            FindFailingOperands(context, *range->input,
                                range->upper_inclusive ? COMPARE_LESSTHANOREQUALTO : COMPARE_LESSTHAN, *range->upper)};
        return CombineOperands(operands, CONJUNCTION_AND);
    }
    if (const auto* conjunction = dynamic_cast<const duckdb::BoundConjunctionExpression*>(&predicate)) {
        for (const auto& child : conjunction->children) {
            operands.push_back(FindFailingValues(context, *child));
        }
        return CombineOperands(operands, predicate.type);
    }
    if (predicate.type != COMPARE_IN && predicate.type != OPERATOR_IS_NOT_NULL) {
        return std::nullopt;
    }
    const ExpressionList& children = predicate.Cast<duckdb::BoundOperatorExpression>().children;
    if (predicate.type == OPERATOR_IS_NOT_NULL) {
        const FailingValues result{.column = children[0].get(), .values = ValueSet(std::vector<pruning::Interval>())};
        return GetReferencedBinding(*children[0]) ? std::optional(result) : std::nullopt;
    }
    for (size_t index = 1; index < children.size(); ++index) {
        operands.push_back(FindFailingOperands(context, *children[0], COMPARE_EQUAL, *children[index]));
    }
    return operands.empty() ? std::nullopt : CombineOperands(operands, CONJUNCTION_OR);
}

bool IsImplied(duckdb::ClientContext& context, const Expression& predicate, const ExpressionList& premises,
               const std::vector<proto::ColumnRange>& ranges) {
    if (IsTermImplied(context, predicate, premises, ranges)) {
        return true;
    }
    ExpressionList terms;
    AppendNormalizedConjuncts(predicate, terms);
    ExpressionList premise_terms;
    for (const auto& premise : premises) {
        AppendNormalizedConjuncts(*premise, premise_terms);
    }
    return std::ranges::all_of(terms,
                               [&](const auto& term) { return IsTermImplied(context, *term, premise_terms, ranges); });
}

}  // namespace splitplan::views
