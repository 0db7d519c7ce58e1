#include "staging/aggregate_rewrites.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/expression_binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "duckdb_compat/window_builder.hpp"
#include "plan/aggregate_decomposition.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "plan/value_summaries.hpp"
#include "staging/range_partitioning.hpp"

namespace splitplan::staging {
namespace {

using duckdb::ExpressionType;
using duckdb::JoinType;
using enum duckdb::LogicalOperatorType;

OperatorPointer JoinOnAllColumns(JoinType type, duckdb::vector<OperatorPointer> children) {
    auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(type);
    join->children = std::move(children);
    auto left_columns = MakeOutputReferences(*join->children[kLeftSide]);
    auto right_columns = MakeOutputReferences(*join->children[kRightSide]);
    for (size_t index = 0; index < left_columns.size(); ++index) {
        join->conditions.push_back(MakeJoinCondition(ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                     std::move(left_columns[index]), std::move(right_columns[index])));
    }
    return join;
}

OperatorPointer RewriteDistinctSetOperation(StageBuilder& builder, OperatorPointer plan) {
    auto& operation = plan->Cast<duckdb::LogicalSetOperation>();
    const auto result_index = std::exchange(operation.table_index, builder.AllocateTableIndex());
    operation.setop_all = true;
    if (plan->type != LOGICAL_UNION) {
        plan =
            JoinOnAllColumns(plan->type == LOGICAL_EXCEPT ? JoinType::ANTI : JoinType::SEMI, std::move(plan->children));
    }
    auto grouping = MakeGrouping(result_index, builder.AllocateTableIndex(), MakeOutputReferences(*plan));
    grouping->children.push_back(std::move(plan));
    return grouping;
}

/// Turns DISTINCT ON with an order into a limit on row numbers, which every task can apply early.
OperatorPointer RewriteOrderedDistinct(StageBuilder& builder, duckdb::LogicalDistinct& distinct) {
    auto row_number = MakeRowNumber(std::move(distinct.distinct_targets));
    auto& orders = row_number->orders = std::move(distinct.order_by->orders);
    const auto is_first_order = [&](const ExpressionPointer& key) { return AreIdentical(*key, *orders[0].expression); };
    while (orders.size() > 1 && std::ranges::any_of(row_number->partitions, is_first_order)) {
        orders.erase(orders.begin());
    }
    auto window = duckdb::make_uniq<duckdb::LogicalWindow>(builder.AllocateTableIndex());
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(
        MakeComparison(ExpressionType::COMPARE_EQUAL,
                       AddOutputColumn(window->expressions, window->window_index, std::move(row_number)),
                       MakeConstant(duckdb::Value::BIGINT(1))));
    auto columns = MakeOutputReferences(*distinct.children[0]);
    window->children = std::move(distinct.children);
    filter->AddChild(std::move(window));
    return MakeProjection(builder.AllocateTableIndex(), std::move(columns), std::move(filter));
}

/// Removes an ORDER BY whose rows reach only `aggregate`, if their order cannot affect its groups.
void RemoveUnusedOrder(duckdb::LogicalOperator& aggregate) {
    OperatorPointer* input = aggregate.children.data();
    while ((*input)->type == LOGICAL_PROJECTION) {
        input = (*input)->children.data();
    }
    if ((*input)->type == LOGICAL_ORDER_BY) {
        duckdb::LogicalAggregate calls(0, 0, CopyExpressions(aggregate.expressions));
        if (IsDeterministic(calls)) {
            *input = std::move((*input)->children[0]);
        }
    }
}

/// `x < ANY (rows)` depends only on the greatest value of the rows and on whether one is NULL.
void ReduceToExtremum(StageBuilder& builder, duckdb::LogicalComparisonJoin& join) {
    duckdb::idx_t range_count = 0;
    if (join.join_type != JoinType::MARK || join.conditions.size() != 1 || join.HasEquality(range_count) ||
        range_count != 1) {
        return;
    }
    auto& condition = join.conditions[0];
    if (!duckdb::TypeIsConstantSize(condition.right->return_type.InternalType())) {
        return;
    }
    const bool is_less = condition.comparison == ExpressionType::COMPARE_LESSTHAN ||
                         condition.comparison == ExpressionType::COMPARE_LESSTHANOREQUALTO;
    const auto aggregate_index = builder.AllocateTableIndex();
    auto grouping = MakeGrouping(builder.AllocateTableIndex(), aggregate_index,
                                 MakeExpressionList(MakeIsNotNull(condition.right->Copy())));
    auto extremum = BindAggregateCall(builder.GetContext(), is_less ? "max" : "min",
                                      MakeExpressionList(std::move(condition.right)));
    condition.right = AddOutputColumn(grouping->expressions, aggregate_index, std::move(extremum));
    grouping->children.push_back(std::move(join.children[kRightSide]));
    join.children[kRightSide] = std::move(grouping);
    join.right_projection_map.clear();
}

bool SpansPartition(const duckdb::BoundWindowExpression& function) {
    using duckdb::WindowBoundary;
    return function.orders.empty() && function.arg_orders.empty() &&
           function.exclude_clause == duckdb::WindowExcludeMode::NO_OTHER &&
           function.start == WindowBoundary::UNBOUNDED_PRECEDING &&
           (function.end == WindowBoundary::CURRENT_ROW_RANGE || function.end == WindowBoundary::UNBOUNDED_FOLLOWING);
}

}  // namespace

OperatorPointer RewriteWithAggregates(StageBuilder& builder, OperatorPointer node) {
    if (const auto* operation = dynamic_cast<duckdb::LogicalSetOperation*>(node.get());
        operation != nullptr && !operation->setop_all) {
        return RewriteDistinctSetOperation(builder, std::move(node));
    }
    if (HasVolatileExpression(*node)) {
        return node;
    }
    if (node->type == LOGICAL_DISTINCT && node->Cast<duckdb::LogicalDistinct>().order_by) {
        return RewriteOrderedDistinct(builder, node->Cast<duckdb::LogicalDistinct>());
    }
    if (node->type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
        RemoveUnusedOrder(*node);
    }
    if (node->type == LOGICAL_COMPARISON_JOIN) {
        ReduceToExtremum(builder, node->Cast<duckdb::LogicalComparisonJoin>());
    }
    return node;
}

OperatorPointer MakeWindowTotals(StageBuilder& builder, duckdb::LogicalOperator& window) {
    const auto& keys = window.expressions[0]->Cast<duckdb::BoundWindowExpression>().partitions;
    const auto compares_bytes = [&](const ExpressionPointer& key) {
        auto copy = key->Copy();
        return HasBitwiseEquality(key->return_type) &&
               !duckdb::ExpressionBinder::PushCollation(builder.GetContext(), copy, key->return_type);
    };
    if (HasVolatileExpression(window) || !std::ranges::all_of(keys, compares_bytes)) {
        return nullptr;
    }
    ExpressionList totals;
    for (const auto& expression : window.expressions) {
        const auto& function = expression->Cast<duckdb::BoundWindowExpression>();
        if (!function.aggregate || !SpansPartition(function) || function.distinct ||
            !AreIdentical(function.partitions, keys)) {
            return nullptr;
        }
        totals.push_back(duckdb::make_uniq<duckdb::BoundAggregateExpression>(
            *function.aggregate, CopyExpressions(function.children),
            function.filter_expr ? function.filter_expr->Copy() : nullptr,
            function.bind_info ? function.bind_info->Copy() : nullptr, duckdb::AggregateType::NON_DISTINCT));
        if (!IsDecomposable(*totals.back())) {
            return nullptr;
        }
    }
    auto grouping = MakeGrouping(builder.AllocateTableIndex(), window.Cast<duckdb::LogicalWindow>().window_index,
                                 CopyExpressions(keys));
    grouping->expressions = std::move(totals);
    return grouping;
}

}  // namespace splitplan::staging
