#include "staging/distinct_key_join.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/join_properties.hpp"
#include "staging/cardinality.hpp"

namespace splitplan::staging {
namespace {

/// Returns the aggregate that groups by all output columns of `plan`, below at most one identity projection.
duckdb::LogicalAggregate* FindGrouping(duckdb::LogicalOperator& plan) {
    const bool is_identity = plan.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION &&
                             duckdb::Expression::ListEquals(plan.expressions, MakeOutputReferences(*plan.children[0]));
    auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(is_identity ? plan.children[0].get() : &plan);
    const bool is_plain = grouping != nullptr && grouping->expressions.empty() && grouping->grouping_sets.size() <= 1 &&
                          grouping->grouping_functions.empty();
    return is_plain ? grouping : nullptr;
}

/// Orders the conditions of `join` like the columns of its child `side`, and returns true if they are those columns.
bool TrySortConditionsByColumn(duckdb::LogicalComparisonJoin& join, size_t side) {
    const auto columns = join.children[side]->GetColumnBindings();
    auto next = join.conditions.begin();
    for (const auto& column : columns) {
        const auto match = std::find_if(next, join.conditions.end(), [&](auto& condition) {
            return GetReferencedBinding(*GetOperand(condition, side)) == column &&
                   HasBinaryEquality(condition.left->return_type) && !condition.left->return_type.IsNested() &&
                   condition.left->return_type == condition.right->return_type;
        });
        if (match == join.conditions.end()) {
            return false;
        }
        std::iter_swap(next++, match);
    }
    return next == join.conditions.end();
}

OperatorPointer MakeSemiJoin(StageBuilder& builder, duckdb::LogicalComparisonJoin& join, size_t key_side,
                             duckdb::LogicalAggregate& grouping) {
    const auto key_columns = join.children[key_side]->GetColumnBindings();
    const auto output_columns = join.GetColumnBindings();
    auto outputs = MakeOutputReferences(join);
    auto semi_join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::SEMI);
    for (size_t index = 0; index < key_columns.size(); ++index) {
        auto& probe_key = GetOperand(join.conditions[index], 1 - key_side);
        if (const auto output_index = FindBinding(output_columns, key_columns[index])) {
            outputs[*output_index] = probe_key->Copy();
        }
        semi_join->conditions.push_back(MakeJoinCondition(join.conditions[index].comparison, std::move(probe_key),
                                                          std::move(grouping.groups[index])));
    }
    semi_join->children.push_back(std::move(join.children[1 - key_side]));
    semi_join->children.push_back(std::move(grouping.children[0]));
    return MakeProjection(builder.AllocateTableIndex(), std::move(outputs), std::move(semi_join));
}

}  // namespace

OperatorPointer RewriteJoinToDistinctKeys(StageBuilder& builder, OperatorPointer node) {
    if (!IsEquiJoin(*node) || GetJoinType(*node) != duckdb::JoinType::INNER || HasVolatileExpression(*node)) {
        return node;
    }
    auto& join = node->Cast<duckdb::LogicalComparisonJoin>();
    for (const size_t side : {kRightSide, kLeftSide}) {
        auto* grouping = FindGrouping(*join.children[side]);
        // Deduplicating many rows once is cheaper than indexing them on every worker. A CTE has no estimate yet.
        const auto is_cte = [](auto& leaf) { return leaf.type == duckdb::LogicalOperatorType::LOGICAL_CTE_REF; };
        if (grouping != nullptr && !IsDistributed(*grouping) && !ContainsOperator(*grouping, is_cte) &&
            EstimateRowCount(builder, *grouping->children[0]) <=
                static_cast<double>(builder.GetOptions().max_gather_rows) &&
            TrySortConditionsByColumn(join, side)) {
            return MakeSemiJoin(builder, join, side, *grouping);
        }
    }
    return node;
}

}  // namespace splitplan::staging
