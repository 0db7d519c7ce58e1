#include "worker/operators/distinct_counts.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>

#include "plan/expression_identity.hpp"
#include "plan/value_summaries.hpp"

namespace splitplan {
namespace {

using duckdb::BoundAggregateExpression;

bool CountsDistinctStrings(const duckdb::LogicalAggregate& aggregate) {
    if (aggregate.expressions.size() != 1 || aggregate.grouping_sets.size() > 1 ||
        !aggregate.grouping_functions.empty() ||
        !std::ranges::all_of(aggregate.groups, HasBitwiseEquality, &duckdb::Expression::return_type)) {
        return false;
    }
    const auto& call = aggregate.expressions[0]->Cast<BoundAggregateExpression>();
    return call.function.name == "count" && call.IsDistinct() && !call.filter && !call.order_bys &&
           call.children.size() == 1 && call.children[0]->return_type.InternalType() == duckdb::PhysicalType::VARCHAR &&
           HasBitwiseEquality(call.children[0]->return_type);
}

void SplitAggregate(TableIndexAllocator& indexes, duckdb::LogicalAggregate& aggregate) {
    const auto group_index = indexes.AllocateIndex();
    ExpressionList keys;
    const auto move_to_keys = [&](ExpressionPointer& expression) {
        auto reference = MakeColumnReference(expression->return_type, {group_index, keys.size()});
        keys.push_back(std::exchange(expression, std::move(reference)));
    };
    std::ranges::for_each(aggregate.groups, move_to_keys);
    auto& call = aggregate.expressions[0]->Cast<BoundAggregateExpression>();
    move_to_keys(call.children[0]);
    call.aggr_type = duckdb::AggregateType::NON_DISTINCT;
    auto grouping = MakeGrouping(group_index, indexes.AllocateIndex(), std::move(keys));
    grouping->children = std::exchange(aggregate.children, {});
    aggregate.AddChild(std::move(grouping));
}

void SplitSubtree(TableIndexAllocator& indexes, duckdb::LogicalOperator& plan) {
    // ReplaceHashAggregates does not reach the operators that a physical delim join owns.
    if (plan.type == duckdb::LogicalOperatorType::LOGICAL_DELIM_JOIN) {
        return;
    }
    for (auto& child : plan.children) {
        SplitSubtree(indexes, *child);
    }
    if (auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&plan);
        aggregate != nullptr && CountsDistinctStrings(*aggregate)) {
        SplitAggregate(indexes, *aggregate);
    }
}

}  // namespace

void SplitDistinctCounts(duckdb::LogicalOperator& plan) {
    TableIndexAllocator indexes(plan);
    SplitSubtree(indexes, plan);
}

}  // namespace splitplan
