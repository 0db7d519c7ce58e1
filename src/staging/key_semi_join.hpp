// Derives the semi join that keeps the rows of one side whose keys have a match.
#pragma once

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "plan/join_properties.hpp"

namespace splitplan::staging {

/// Returns a childless semi join on the key conditions of `join`, with the operands of `side` on the left.
inline duckdb::unique_ptr<duckdb::LogicalComparisonJoin> MakeKeySemiJoin(duckdb::LogicalOperator& join, size_t side) {
    auto semi_join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(duckdb::JoinType::SEMI);
    for (auto* key : GetKeyConditions(join)) {
        semi_join->conditions.push_back(
            MakeJoinCondition(key->comparison, GetOperand(*key, side)->Copy(), GetOperand(*key, 1 - side)->Copy()));
    }
    return semi_join;
}

}  // namespace splitplan::staging
