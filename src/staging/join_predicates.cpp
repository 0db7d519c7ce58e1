#include "staging/join_predicates.hpp"

#include <duckdb/planner/operator/logical_any_join.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "plan/join_terms.hpp"
#include "staging/difference_bounds.hpp"
#include "staging/prefix_bounds.hpp"

namespace splitplan::staging {
namespace {

using enum duckdb::LogicalOperatorType;

bool FiltersJoinByDisjunction(duckdb::LogicalOperator& node) {
    if (node.type != LOGICAL_FILTER || HasVolatileExpression(node)) {
        return false;
    }
    auto& join = *node.children[0];
    if (!IsJoin(join) || join.type == LOGICAL_ASOF_JOIN || GetJoinType(join) != duckdb::JoinType::INNER ||
        HasVolatileExpression(join)) {
        return false;
    }
    const JoinSides sides(*join.children[kLeftSide]);
    return std::ranges::any_of(node.expressions,
                               [&](const auto& predicate) { return ComparesSides(sides, ListDisjuncts(*predicate)); });
}

void AddPredicates(OperatorPointer& join, ExpressionList predicates) {
    if (join->type == LOGICAL_CROSS_PRODUCT) {
        auto any_join = duckdb::make_uniq<duckdb::LogicalAnyJoin>(duckdb::JoinType::INNER);
        any_join->children = std::move(join->children);
        join = std::move(any_join);
    }
    auto& predicate = join->type == LOGICAL_ANY_JOIN ? join->Cast<duckdb::LogicalAnyJoin>().condition
                                                     : join->Cast<duckdb::LogicalComparisonJoin>().predicate;
    if (predicate) {
        predicates.insert(predicates.begin(), std::move(predicate));
    }
    predicate = MakeConjunction(duckdb::ExpressionType::CONJUNCTION_AND, std::move(predicates));
}

/// `derive_bounds` has the signature of DeriveDifferenceBounds.
OperatorPointer AddImpliedBounds(duckdb::ClientContext& context, OperatorPointer node,
                                 decltype(DeriveDifferenceBounds) derive_bounds) {
    const bool is_filter = node->type == LOGICAL_FILTER;
    OperatorPointer& join = is_filter ? node->children[0] : node;
    const bool is_any_join = IsRewritableAnyJoin(*join);
    if ((!is_any_join && join->type != LOGICAL_COMPARISON_JOIN) ||
        (is_filter && GetJoinType(*join) != duckdb::JoinType::INNER)) {
        return node;
    }
    const auto& predicate = is_any_join ? join->Cast<duckdb::LogicalAnyJoin>().condition
                                        : join->Cast<duckdb::LogicalComparisonJoin>().predicate;
    const auto source =
        is_filter ? MakeConjunction(duckdb::ExpressionType::CONJUNCTION_AND, CopyExpressions(node->expressions))
                  : nullptr;
    if (is_filter ? !source : !predicate) {
        return node;
    }
    const JoinSides sides(*join->children[kLeftSide]);
    duckdb::vector<duckdb::JoinCondition> bounds;
    for (const auto& residual : sides.SplitPredicate(is_filter ? *source : *predicate).residuals) {
        std::ranges::move(derive_bounds(context, sides, *residual), std::back_inserter(bounds));
    }
    JoinTerms terms = is_any_join ? sides.SplitPredicate(*predicate) : JoinTerms();
    const auto inequality_count = std::ranges::count_if(
        is_any_join ? terms.comparisons : join->Cast<duckdb::LogicalComparisonJoin>().conditions, IsInequality);
    if (inequality_count >= 2 || inequality_count + std::ssize(bounds) < 2) {
        return node;
    }
    if (is_any_join) {
        join = MakeComparisonJoin(*join, std::move(terms));
    }
    std::ranges::move(bounds, std::back_inserter(join->Cast<duckdb::LogicalComparisonJoin>().conditions));
    return node;
}

}  // namespace

OperatorPointer NormalizeJoinPredicate(OperatorPointer node) {
    if (FiltersJoinByDisjunction(*node)) {
        AddPredicates(node->children[0], std::exchange(node->expressions, {}));
    } else if (IsRewritableAnyJoin(*node)) {
        auto terms =
            JoinSides(*node->children[kLeftSide]).SplitPredicate(*node->Cast<duckdb::LogicalAnyJoin>().condition);
        if (std::ranges::any_of(terms.comparisons, IsEquality)) {
            return MakeComparisonJoin(*node, std::move(terms));
        }
    }
    return node;
}

OperatorPointer AddDifferenceBounds(duckdb::ClientContext& context, OperatorPointer node) {
    return AddImpliedBounds(context, std::move(node), DeriveDifferenceBounds);
}

OperatorPointer AddPrefixBounds(duckdb::ClientContext& context, OperatorPointer node) {
    // A key usually leaves fewer pairs than are worth a search among strings.
    if (!GetKeyConditions(node->type == LOGICAL_FILTER ? *node->children[0] : *node).empty()) {
        return node;
    }
    return AddImpliedBounds(context, std::move(node), DerivePrefixBounds);
}

}  // namespace splitplan::staging
