#include "staging/nearest_row_join.hpp"

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/join_terms.hpp"
#include "staging/broadcast_join.hpp"
#include "staging/cardinality.hpp"
#include "staging/rank_limit.hpp"

namespace splitplan::staging {
namespace {

using enum duckdb::ExpressionType;

/// Returns the side of `inequality` whose operand is `order_key`, if its nearest values come first in `order_type`.
std::optional<size_t> FindOrderedSide(duckdb::JoinCondition& inequality, const duckdb::Expression& order_key,
                                      duckdb::OrderType order_type) {
    const bool is_left_greater =
        inequality.comparison == COMPARE_GREATERTHAN || inequality.comparison == COMPARE_GREATERTHANOREQUALTO;
    const size_t side = is_left_greater == (order_type == duckdb::OrderType::ASCENDING) ? kLeftSide : kRightSide;
    return AreIdentical(*GetOperand(inequality, side), order_key) ? std::optional(side) : std::nullopt;
}

/// Returns true if a row of `ordered_side` is expected to have so many pairs that sorting that side costs less.
bool HasManyPairsPerRow(const StageBuilder& builder, duckdb::LogicalOperator& join, size_t ordered_side) {
    constexpr double kMinPairsPerRow = 4;
    ExpressionList keys;
    for (duckdb::JoinCondition* condition : GetKeyConditions(join)) {
        keys.push_back(GetOperand(*condition, 1 - ordered_side)->Copy());
    }
    duckdb::LogicalOperator& other_side = *join.children[1 - ordered_side];
    return EstimateRowCount(builder, other_side) >=
           kMinPairsPerRow * (keys.empty() ? 1 : EstimateGroupCount(builder, other_side, keys));
}

void JoinNearestRow(const StageBuilder& builder, duckdb::LogicalOperator& window) {
    const auto& call = window.expressions[0]->Cast<duckdb::BoundWindowExpression>();
    if (window.expressions.size() > 1 || call.type != WINDOW_ROW_NUMBER || call.orders.size() != 1) {
        return;
    }
    ExpressionList keys = CopyExpressions(call.partitions);
    keys.push_back(call.orders[0].expression->Copy());
    duckdb::LogicalOperator* node = window.children[0].get();
    for (; node->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION && !HasVolatileExpression(*node);
         node = node->children[0].get()) {
        for (ExpressionPointer& key : keys) {
            key = InlineDefinitions(*key, node->expressions);
        }
    }
    duckdb::JoinCondition* inequality = FindOnlyInequality(builder.GetContext(), *node);
    if (inequality == nullptr || !IsInequality(*inequality) || GetJoinType(*node) != duckdb::JoinType::INNER ||
        inequality->left->return_type.id() == duckdb::LogicalTypeId::INTERVAL) {
        return;
    }
    const auto side = FindOrderedSide(*inequality, *keys.back(), call.orders[0].type);
    keys.pop_back();
    // Only a projection hides the order of the join's columns from the filter.
    if (!side || (side == kLeftSide && node == window.children[0].get())) {
        return;
    }
    const BindingList ordered_columns = node->children[*side]->GetColumnBindings();
    if (std::ranges::any_of(keys, [&](const auto& key) { return ReadsAnyOf(*key, ordered_columns); }) ||
        !HasManyPairsPerRow(builder, *node, *side)) {
        return;
    }
    CountFastPathUse("join_nearest_rows");
    auto& join = node->Cast<duckdb::LogicalComparisonJoin>();
    if (side == kLeftSide) {
        SwapJoinSides(join);
    }
    join.type = duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN;
    window.ResolveOperatorTypes();
}

}  // namespace

void JoinNearestRows(StageBuilder& builder, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (const auto limit = FindRankLimit(node); limit && limit->max_rank == 1) {
            JoinNearestRow(builder, *node.children[0]);
        }
    });
}

}  // namespace splitplan::staging
