#include "placement/input_join.hpp"

#include <duckdb/planner/operator/logical_order.hpp>

#include "plan/join_properties.hpp"

namespace splitplan {

bool InputJoin::PreservesInputRows() const { return PreservesUnmatchedRows(join->join_type, input_side); }

bool InputJoin::PreservesRemoteRows() const { return PreservesUnmatchedRows(join->join_type, 1 - input_side); }

ExpressionList InputJoin::CopyKeys(size_t side) const {
    ExpressionList keys;
    for (auto& condition : join->conditions) {
        if (condition.comparison == duckdb::ExpressionType::COMPARE_EQUAL) {
            keys.push_back(GetOperand(condition, side)->Copy());
        }
    }
    return keys;
}

std::optional<InputJoin> FindInputJoin(duckdb::LogicalOperator& plan, uint32_t input_id) {
    std::optional<InputJoin> match;
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (node.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
            return;
        }
        for (const size_t side : {kLeftSide, kRightSide}) {
            const auto* input = dynamic_cast<LogicalInput*>(node.children[side].get());
            if (input != nullptr && input->input_id == input_id) {
                match = {.join = &node.Cast<duckdb::LogicalComparisonJoin>(), .input_side = side};
            }
        }
    });
    return match;
}

void ProbeWithInput(duckdb::LogicalOperator& plan, uint32_t input_id) {
    using enum duckdb::JoinType;
    using enum duckdb::LogicalOperatorType;
    const auto match = FindInputJoin(plan, input_id);
    if (!match || match->input_side == kLeftSide) {
        return;
    }
    auto& join = *match->join;
    // Other operators depend on the order of their child's columns, or pass it on.
    const bool has_named_columns = ContainsOperator(plan, [&](duckdb::LogicalOperator& node) {
        return (node.type == LOGICAL_PROJECTION || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) &&
               node.children[0].get() == &join;
    });
    const auto type = join.join_type;
    if (has_named_columns && IsEquiJoin(join) &&
        (type == INNER || type == LEFT || type == RIGHT || type == OUTER || type == SEMI || type == ANTI)) {
        SwapJoinSides(join);
    }
}

OperatorPointer MakeDistinct(TableIndexAllocator& indexes, ExpressionList keys, OperatorPointer child) {
    const auto group_index = indexes.AllocateIndex();
    auto grouping = MakeGrouping(group_index, indexes.AllocateIndex(), std::move(keys));
    grouping->AddChild(std::move(child));
    return grouping;
}

OperatorPointer MakeSort(OperatorPointer child) {
    duckdb::vector<duckdb::BoundOrderByNode> orders;
    for (auto& column : MakeOutputReferences(*child)) {
        orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST, std::move(column));
    }
    auto sort = duckdb::make_uniq<duckdb::LogicalOrder>(std::move(orders));
    sort->AddChild(std::move(child));
    return sort;
}

OperatorPointer MakeKeyJoin(duckdb::JoinType type, duckdb::ExpressionType comparison, OperatorPointer left,
                            ExpressionList left_keys, OperatorPointer right, ExpressionList right_keys) {
    auto join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(type);
    for (size_t index = 0; index < std::min(left_keys.size(), right_keys.size()); ++index) {
        join->conditions.push_back(
            MakeJoinCondition(comparison, std::move(left_keys[index]), std::move(right_keys[index])));
    }
    join->AddChild(std::move(left));
    join->AddChild(std::move(right));
    return join;
}

}  // namespace splitplan
