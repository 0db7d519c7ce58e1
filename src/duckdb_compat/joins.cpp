#include "duckdb_compat/joins.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <algorithm>
#include <utility>

#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;
using duckdb::LogicalOperatorType;

void MirrorRightSemiJoin(duckdb::LogicalComparisonJoin& join) {
    if ((join.join_type == duckdb::JoinType::RIGHT_SEMI || join.join_type == duckdb::JoinType::RIGHT_ANTI) &&
        std::ranges::any_of(join.conditions, [](const auto& condition) {
            return condition.comparison != ExpressionType::COMPARE_EQUAL &&
                   condition.comparison != ExpressionType::COMPARE_NOT_DISTINCT_FROM;
        })) {
        SwapJoinSides(join);
        join.filter_pushdown.reset();
    }
}

void ExtendAsofNullCheck(duckdb::LogicalComparisonJoin& join) {
    if (join.conditions.size() == 1) {
        return;
    }
    const auto truth = duckdb::Value::BOOLEAN(true);
    auto null_check = MakeJoinCondition(ExpressionType::COMPARE_EQUAL, MakeConstant(truth), MakeConstant(truth));
    for (const auto& condition : join.conditions) {
        if (condition.comparison != ExpressionType::COMPARE_NOT_DISTINCT_FROM) {
            null_check.left = MakeValueOrNull(MakeIsNotNull(condition.left->Copy()), std::move(null_check.left));
        }
    }
    join.conditions.insert(join.conditions.begin(), std::move(null_check));
}

void CompareSortKeys(duckdb::ClientContext& context, duckdb::LogicalComparisonJoin& join) {
    duckdb::idx_t range_count = 0;
    if (join.join_type != duckdb::JoinType::MARK || join.HasEquality(range_count)) {
        return;
    }
    for (auto& condition : join.conditions) {
        for (auto* operand : {&condition.left, &condition.right}) {
            if ((*operand)->return_type.IsNested()) {
                auto sort_key = BindScalarCall(context, "create_sort_key",
                                               MakeExpressionList((*operand)->Copy(), MakeConstant("ASC NULLS LAST")));
                *operand = MakeValueOrNull(MakeIsNotNull(std::move(*operand)), std::move(sort_key));
            }
        }
    }
}

/// A delim join counts as a comparison join.
void VisitJoins(duckdb::LogicalOperator& plan, LogicalOperatorType type,
                const std::function<void(duckdb::LogicalComparisonJoin&)>& visit) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        const bool is_delim_join = node.type == LogicalOperatorType::LOGICAL_DELIM_JOIN;
        if ((is_delim_join ? LogicalOperatorType::LOGICAL_COMPARISON_JOIN : node.type) == type) {
            visit(node.Cast<duckdb::LogicalComparisonJoin>());
        }
    });
}

}  // namespace

void MirrorRightSemiJoins(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitJoins(*plan, LogicalOperatorType::LOGICAL_COMPARISON_JOIN, MirrorRightSemiJoin);
}

void ExtendAsofNullChecks(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitJoins(*plan, LogicalOperatorType::LOGICAL_ASOF_JOIN, ExtendAsofNullCheck);
}

void CompareMarkJoinSortKeys(const PassContext& context, OperatorPointer& plan) {
    VisitJoins(*plan, LogicalOperatorType::LOGICAL_COMPARISON_JOIN,
               std::bind_front(CompareSortKeys, std::ref(context.client)));
}

}  // namespace splitplan
