#include "duckdb_compat/asof_predicates.hpp"

#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "duckdb_compat/window_builder.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::JoinType;
using duckdb::LogicalComparisonJoin;
using enum duckdb::ExpressionType;

duckdb::JoinCondition& GetInequality(LogicalComparisonJoin& join) {
    return *std::ranges::find_if(join.conditions, [](const auto& condition) {
        return condition.comparison != COMPARE_EQUAL && condition.comparison != COMPARE_NOT_DISTINCT_FROM;
    });
}

bool ReadsRightSide(LogicalComparisonJoin& join) {
    std::unordered_set<duckdb::idx_t> table_indexes;
    duckdb::LogicalJoin::GetExpressionBindings(*join.predicate, table_indexes);
    return std::ranges::any_of(join.children[kRightSide]->GetColumnBindings(),
                               [&](const auto& binding) { return table_indexes.contains(binding.table_index); });
}

/// Returns the join that yields every pair of rows that satisfies the condition of the ASOF join `join`.
OperatorPointer MakeRegularJoin(duckdb::ClientContext& context, LogicalComparisonJoin& join) {
    auto predicates = join.predicate ? MakeExpressionList(std::move(join.predicate)) : ExpressionList();
    return LogicalComparisonJoin::CreateJoin(context, join.join_type, duckdb::JoinRefType::REGULAR,
                                             std::move(join.children[kLeftSide]), std::move(join.children[kRightSide]),
                                             std::move(join.conditions), std::move(predicates));
}

OperatorPointer SelectNearestMatches(const PassContext& context, LogicalComparisonJoin& join) {
    auto left_row_id = AddWindowColumn(context, join.children[kLeftSide], MakeRowNumber({}));
    auto rank = MakeRowNumber(MakeExpressionList(std::move(left_row_id)));
    const auto& inequality = GetInequality(join);
    const bool prefers_greatest =
        inequality.comparison == COMPARE_GREATERTHAN || inequality.comparison == COMPARE_GREATERTHANOREQUALTO;
    rank->orders.emplace_back(prefers_greatest ? duckdb::OrderType::DESCENDING : duckdb::OrderType::ASCENDING,
                              duckdb::OrderByNullType::NULLS_LAST, inequality.right->Copy());
    auto matches = MakeRegularJoin(context.client, join);
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(MakeComparison(
        COMPARE_EQUAL, AddWindowColumn(context, matches, std::move(rank)), MakeConstant(duckdb::Value::BIGINT(1))));
    filter->AddChild(std::move(matches));
    return filter;
}

/// The binder turns a predicate on the right side alone into a filter directly below the join, which drops its rows.
void RejectRightSidePredicate(LogicalComparisonJoin& join) {
    const auto& right = *join.children[kRightSide];
    const bool has_filter = right.type == duckdb::LogicalOperatorType::LOGICAL_FILTER;
    if (has_filter || (join.predicate && ReadsRightSide(join))) {
        throw Error(ErrorCode::kUnsupported,
                    "an ASOF RIGHT or FULL JOIN cannot have the predicate {}, which reads the right side; use an ASOF "
                    "LEFT JOIN or move the predicate to WHERE",
                    (has_filter ? right.expressions[0] : join.predicate)->ToString());
    }
}

}  // namespace

void RewriteAsofPredicates(const PassContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        RewriteAsofPredicates(context, child);
    }
    if (plan->type != duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN) {
        return;
    }
    auto& join = plan->Cast<LogicalComparisonJoin>();
    if (duckdb::IsRightOuterJoin(join.join_type)) {
        RejectRightSidePredicate(join);
    }
    if (!join.predicate && join.join_type != JoinType::ANTI) {
        return;
    }
    if (join.join_type == JoinType::ANTI || (join.join_type == JoinType::SEMI && ReadsRightSide(join))) {
        plan = MakeRegularJoin(context.client, join);
    } else if (!ReadsRightSide(join)) {
        auto& left_key = GetInequality(join).left;
        left_key = MakeValueOrNull(std::move(join.predicate), std::move(left_key));
    } else {
        plan = SelectNearestMatches(context, join);
    }
}

}  // namespace splitplan
