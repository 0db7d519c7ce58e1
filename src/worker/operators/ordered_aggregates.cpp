#include "worker/operators/ordered_aggregates.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/value_summaries.hpp"

namespace splitplan {
namespace {

bool AreComparedByBytes(const ExpressionList& keys) {
    return std::ranges::all_of(keys, HasBitwiseEquality, &duckdb::Expression::return_type);
}

/// Returns nullptr unless all ordered calls have the same order, no other call depends on the order of the input, and a
/// GroupTable computes `aggregate`.
duckdb::BoundOrderModifier* FindCommonOrder(duckdb::LogicalAggregate& aggregate) {
    if (aggregate.groups.empty() || aggregate.grouping_sets.size() > 1 || !aggregate.grouping_functions.empty() ||
        !AreComparedByBytes(aggregate.groups)) {
        return nullptr;
    }
    duckdb::BoundOrderModifier* order = nullptr;
    duckdb::LogicalAggregate unordered_calls(0, 0, ExpressionList());
    for (const auto& expression : aggregate.expressions) {
        const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
        if ((call.IsDistinct() && !AreComparedByBytes(call.children)) || IsVolatile(call) ||
            (call.order_bys && order != nullptr &&
             !std::ranges::equal(order->orders, call.order_bys->orders, AreIdenticalOrders))) {
            return nullptr;
        }
        if (call.order_bys) {
            order = call.order_bys.get();
        } else {
            unordered_calls.expressions.push_back(call.Copy());
        }
    }
    return IsDeterministic(unordered_calls) ? order : nullptr;
}

}  // namespace

void SortAggregateInputs(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    // ReplaceHashAggregates does not reach the operators that a physical delim join owns.
    if (plan.type == duckdb::LogicalOperatorType::LOGICAL_DELIM_JOIN) {
        return;
    }
    for (auto& child : plan.children) {
        SortAggregateInputs(context, *child);
    }
    auto* aggregate = context.config.force_external ? nullptr : dynamic_cast<duckdb::LogicalAggregate*>(&plan);
    auto* order = aggregate != nullptr ? FindCommonOrder(*aggregate) : nullptr;
    if (order == nullptr || order->orders.empty()) {
        return;
    }
    auto sort = duckdb::make_uniq<duckdb::LogicalOrder>(std::move(order->orders));
    sort->children = std::exchange(plan.children, {});
    plan.AddChild(std::move(sort));
    for (const auto& call : plan.expressions) {
        call->Cast<duckdb::BoundAggregateExpression>().order_bys.reset();
    }
}

}  // namespace splitplan
