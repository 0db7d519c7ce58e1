#include "planner/staging/join_workarounds.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <utility>

#include "planner/staging/join_properties.hpp"

namespace splitplan::staging {
namespace {

using duckdb::ExpressionType;

/// A right semi or anti hash join marks all build rows with an equal key, even those that fail another condition.
void AvoidRightSemiJoin(duckdb::LogicalComparisonJoin& join) {
    if ((join.join_type == duckdb::JoinType::RIGHT_SEMI || join.join_type == duckdb::JoinType::RIGHT_ANTI) &&
        !IsEquiJoin(join)) {
        SwapJoinSides(join);
    }
}

/// An ASOF join reliably checks only its first condition for a NULL on the left, so this prepends a condition whose
/// left operand is NULL whenever that of another condition is.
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

/// A nested loop mark join is wrong for nested values that contain NULL, so this compares their sort keys.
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

}  // namespace

void ApplyJoinWorkarounds(duckdb::ClientContext& context, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(&node)) {
            const auto rewrite_join =
                node.type == duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN ? ExtendAsofNullCheck : AvoidRightSemiJoin;
            rewrite_join(*join);
            CompareSortKeys(context, *join);
        }
    });
}

}  // namespace splitplan::staging
