#include "staging/outer_join_limit.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include "plan/determinism.hpp"
#include "plan/join_properties.hpp"
#include "staging/key_semi_join.hpp"

namespace splitplan::staging {
namespace {

/// Replaces the child `side` of `join` by at most `row_limit` of its rows that have a match.
void LimitMatchingRows(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join, size_t side,
                       uint64_t row_limit) {
    auto matches = MakeKeySemiJoin(join, side);
    matches->children.push_back(std::move(join.children[side]));
    matches->children.push_back(CopyPlan(context, *join.children[1 - side]));
    join.children[side] = MakeLimit(row_limit);
    join.children[side]->children.push_back(std::move(matches));
}

/// Returns true if `key` is certainly NULL in the rows that an outer join pads, unlike `coalesce(column, 0)`.
bool IsNullInPaddedRows(const duckdb::Expression& key) {
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&key);
    return cast != nullptr ? !key.return_type.IsNested() && IsNullInPaddedRows(*cast->child)
                           : GetReferencedBinding(key).has_value();
}

}  // namespace

void LimitOuterJoinInput(StageBuilder& builder, OperatorPointer& plan, uint64_t row_limit) {
    if (plan->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION) {
        LimitOuterJoinInput(builder, plan->children[0], row_limit);
        return;
    }
    if (row_limit > builder.GetOptions().max_gather_rows || !IsEquiJoin(*plan) || GetKeyConditions(*plan).empty() ||
        HasVolatileExpression(*plan)) {
        return;
    }
    auto& join = plan->Cast<duckdb::LogicalComparisonJoin>();
    const size_t side = join.join_type == duckdb::JoinType::LEFT ? kRightSide : kLeftSide;
    auto& preserved = *join.children[1 - side];
    if ((join.join_type != duckdb::JoinType::LEFT && join.join_type != duckdb::JoinType::RIGHT) ||
        join.conditions[0].comparison != duckdb::ExpressionType::COMPARE_EQUAL ||
        !IsNullInPaddedRows(*GetOperand(join.conditions[0], side)) || IsDistributed(preserved) ||
        !IsDeterministic(preserved)) {
        return;
    }
    LimitMatchingRows(builder.GetContext(), join, side, row_limit);
    join.left_projection_map.clear();
    join.right_projection_map.clear();
    duckdb::vector<duckdb::BoundOrderByNode> matches_first;
    matches_first.emplace_back(duckdb::OrderType::DESCENDING, duckdb::OrderByNullType::NULLS_LAST,
                               MakeIsNotNull(GetOperand(join.conditions[0], side)->Copy()));
    auto order = duckdb::make_uniq<duckdb::LogicalOrder>(std::move(matches_first));
    order->children.push_back(std::move(plan));
    plan = std::move(order);
}

OperatorPointer MakeLimit(uint64_t row_limit) {
    return duckdb::make_uniq<duckdb::LogicalLimit>(
        duckdb::BoundLimitNode(duckdb::LimitNodeType::CONSTANT_VALUE, row_limit, -1, nullptr),
        duckdb::BoundLimitNode());
}

}  // namespace splitplan::staging
