#include "plan/join_properties.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

namespace splitplan {

using duckdb::ExpressionType;
using duckdb::JoinType;
using enum duckdb::LogicalOperatorType;

bool IsJoin(const duckdb::LogicalOperator& node) {
    return node.type == LOGICAL_COMPARISON_JOIN || node.type == LOGICAL_ASOF_JOIN || node.type == LOGICAL_ANY_JOIN ||
           node.type == LOGICAL_CROSS_PRODUCT;
}

JoinType GetJoinType(const duckdb::LogicalOperator& join) {
    return join.type == LOGICAL_CROSS_PRODUCT ? JoinType::INNER : join.Cast<duckdb::LogicalJoin>().join_type;
}

bool PreservesUnmatchedRows(JoinType type, size_t side) {
    switch (type) {
        case JoinType::INNER:
        case JoinType::SEMI:
        case JoinType::RIGHT_SEMI:
            return false;
        case JoinType::RIGHT:
        case JoinType::RIGHT_ANTI:
            return side == kRightSide;
        case JoinType::OUTER:
            return true;
        default:
            return side == kLeftSide;
    }
}

duckdb::JoinCondition MakeJoinCondition(ExpressionType comparison, ExpressionPointer left, ExpressionPointer right) {
    duckdb::JoinCondition condition;
    condition.comparison = comparison;
    condition.left = std::move(left);
    condition.right = std::move(right);
    return condition;
}

ExpressionPointer& GetOperand(duckdb::JoinCondition& condition, size_t side) {
    return side == kLeftSide ? condition.left : condition.right;
}

std::vector<duckdb::JoinCondition*> GetKeyConditions(duckdb::LogicalOperator& join) {
    if (join.type != LOGICAL_COMPARISON_JOIN && join.type != LOGICAL_ASOF_JOIN) {
        return {};
    }
    auto& comparison_join = join.Cast<duckdb::LogicalComparisonJoin>();
    const bool is_mark = comparison_join.join_type == JoinType::MARK;
    std::vector<duckdb::JoinCondition*> keys;
    for (auto& condition : comparison_join.conditions) {
        if (condition.comparison == ExpressionType::COMPARE_NOT_DISTINCT_FROM ||
            (condition.comparison == ExpressionType::COMPARE_EQUAL && !is_mark)) {
            keys.push_back(&condition);
        }
    }
    // A correlated mark join tracks NULLs per value of its leading conditions, one for each of mark_types.
    const size_t condition_count = comparison_join.conditions.size();
    const bool is_correlated = comparison_join.mark_types.size() + 1 == condition_count;
    if (is_mark && keys.size() != condition_count - (is_correlated ? 1 : 0)) {
        return {};
    }
    return keys;
}

bool HasResidualPredicate(const duckdb::LogicalOperator& node) {
    return node.type == LOGICAL_COMPARISON_JOIN && node.Cast<duckdb::LogicalComparisonJoin>().predicate;
}

bool IsEquiJoin(duckdb::LogicalOperator& node) {
    return node.type == LOGICAL_COMPARISON_JOIN && !HasResidualPredicate(node) &&
           GetKeyConditions(node).size() == node.Cast<duckdb::LogicalComparisonJoin>().conditions.size();
}

bool IsMembershipTest(duckdb::LogicalOperator& node) {
    if (node.type != LOGICAL_COMPARISON_JOIN || GetJoinType(node) != JoinType::MARK) {
        return false;
    }
    const auto& conditions = node.Cast<duckdb::LogicalComparisonJoin>().conditions;
    return conditions.size() == 1 && conditions[0].comparison == ExpressionType::COMPARE_EQUAL &&
           !conditions[0].right->return_type.IsNested();
}

void MirrorJoin(duckdb::LogicalOperator& join) {
    if (join.type == LOGICAL_CROSS_PRODUCT) {
        return;
    }
    auto& type = join.Cast<duckdb::LogicalJoin>().join_type;
    type = duckdb::InverseJoinType(type);
    if (join.type != LOGICAL_ANY_JOIN) {
        for (auto& condition : join.Cast<duckdb::LogicalComparisonJoin>().conditions) {
            std::swap(condition.left, condition.right);
            condition.comparison = duckdb::FlipComparisonExpression(condition.comparison);
        }
    }
}

void SwapJoinSides(duckdb::LogicalComparisonJoin& join) {
    MirrorJoin(join);
    std::swap(join.children[kLeftSide], join.children[kRightSide]);
    std::swap(join.left_projection_map, join.right_projection_map);
    join.delim_flipped = join.type == LOGICAL_DELIM_JOIN && !join.delim_flipped;
}

}  // namespace splitplan
