#include "staging/rank_limit.hpp"

#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>

#include <algorithm>

#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "staging/range_partitioning.hpp"

namespace splitplan::staging {
namespace {

using enum duckdb::ExpressionType;

bool HasOnlyRanks(duckdb::LogicalOperator& window) {
    const auto& first = window.expressions[0]->Cast<duckdb::BoundWindowExpression>();
    return !HasVolatileExpression(window) && std::ranges::all_of(window.expressions, [&](const auto& expression) {
        const auto& call = expression->template Cast<duckdb::BoundWindowExpression>();
        return (call.type == WINDOW_ROW_NUMBER || call.type == WINDOW_RANK) && !call.orders.empty() &&
               call.arg_orders.empty() && AreIdentical(call.partitions, first.partitions) &&
               std::ranges::equal(call.orders, first.orders, AreIdenticalOrders);
    });
}

/// Matches `column <= constant` and the comparisons that imply it.
std::optional<RankLimit> MatchUpperBound(const duckdb::Expression& predicate) {
    constexpr int64_t kMaxRank = 10'000;
    const duckdb::Expression* operand = nullptr;
    const duckdb::Expression* bound = nullptr;
    if (predicate.type == COMPARE_EQUAL || predicate.type == COMPARE_LESSTHAN ||
        predicate.type == COMPARE_LESSTHANOREQUALTO) {
        operand = predicate.Cast<duckdb::BoundComparisonExpression>().left.get();
        bound = predicate.Cast<duckdb::BoundComparisonExpression>().right.get();
    } else if (const auto* between = dynamic_cast<const duckdb::BoundBetweenExpression*>(&predicate)) {
        operand = between->input.get();
        bound = between->upper.get();
    }
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(bound);
    const auto column = constant != nullptr ? GetReferencedBinding(*operand) : std::nullopt;
    if (!column || constant->value.type().id() != duckdb::LogicalTypeId::BIGINT || constant->value.IsNull()) {
        return std::nullopt;
    }
    const auto max_rank = std::max<int64_t>(constant->value.GetValue<int64_t>(), 1);
    return max_rank <= kMaxRank ? std::optional(RankLimit{.rank_column = *column, .max_rank = max_rank}) : std::nullopt;
}

}  // namespace

std::optional<RankLimit> FindRankLimit(duckdb::LogicalOperator& node) {
    if (node.type != duckdb::LogicalOperatorType::LOGICAL_FILTER ||
        node.children[0]->type != duckdb::LogicalOperatorType::LOGICAL_WINDOW || !HasOnlyRanks(*node.children[0])) {
        return std::nullopt;
    }
    for (const auto& predicate : node.expressions) {
        const auto limit = MatchUpperBound(*predicate);
        if (limit && limit->rank_column.table_index == node.children[0]->GetTableIndex()[0]) {
            return limit;
        }
    }
    return std::nullopt;
}

Fragment KeepFirstRanks(StageBuilder& builder, Fragment rows, ExpressionPointer rank, int64_t max_rank) {
    const auto columns = rows.columns;
    rows = AppendWindowColumns(builder, std::move(rows), MakeExpressionList(std::move(rank)));
    auto filter = duckdb::make_uniq<duckdb::LogicalFilter>(
        MakeComparison(COMPARE_LESSTHANOREQUALTO, std::move(rows.MakeReferences().back()),
                       MakeConstant(duckdb::Value::BIGINT(max_rank))));
    return ApplyOperator(builder.GetContext(), std::move(filter), std::move(rows), columns);
}

}  // namespace splitplan::staging
