#include "duckdb_compat/correlated_asof_joins.hpp"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cross_product.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_delim_get.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using Join = duckdb::LogicalComparisonJoin;
using enum duckdb::LogicalOperatorType;

/// Returns true if `node` reads the correlated columns of the subquery that contains it.
bool IsCorrelated(const LogicalOperator& node) {
    if (node.type == LOGICAL_CTE_REF) {
        return node.Cast<duckdb::LogicalCTERef>().correlated_columns > 0;
    }
    if (node.type == LOGICAL_DELIM_JOIN) {
        return IsCorrelated(*node.children[kLeftSide]);
    }
    return node.type == LOGICAL_DELIM_GET ||
           std::ranges::any_of(node.children, [](const auto& child) { return IsCorrelated(*child); });
}

/// Returns the operator whose last columns are the correlated columns in the output of `node`.
LogicalOperator& FindCorrelationSource(LogicalOperator& node) {
    switch (node.type) {
        case LOGICAL_DELIM_JOIN:
        case LOGICAL_DISTINCT:
        case LOGICAL_FILTER:
        case LOGICAL_GET:
        case LOGICAL_ORDER_BY:
        case LOGICAL_UNNEST:
        case LOGICAL_WINDOW:
            return node.children.empty() ? node : FindCorrelationSource(*node.children[0]);
        case LOGICAL_MATERIALIZED_CTE:
            return FindCorrelationSource(*node.children[1]);
        default:
            break;
    }
    if (!IsJoin(node)) {
        return node;
    }
    const auto join_type = GetJoinType(node);
    const bool uses_right_side = (join_type == duckdb::JoinType::INNER || join_type == duckdb::JoinType::RIGHT) &&
                                 IsCorrelated(*node.children[kRightSide]);
    return FindCorrelationSource(*node.children[uses_right_side ? kRightSide : kLeftSide]);
}

void CorrelateLeftSide(duckdb::Binder& binder, Join& join, const Join& subquery) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const auto& column : subquery.duplicate_eliminated_columns) {
        types.push_back(column->return_type);
    }
    auto& source = FindCorrelationSource(*join.children[kRightSide]);
    auto right_columns = MakeOutputReferences(source);
    const size_t column_count =
        source.type == LOGICAL_CTE_REF ? source.Cast<duckdb::LogicalCTERef>().correlated_columns : types.size();
    const auto first_index = static_cast<int64_t>(right_columns.size() - std::min(column_count, right_columns.size()));
    right_columns.erase(right_columns.begin(), right_columns.begin() + first_index);
    if (!IsCorrelated(source) || !std::ranges::equal(right_columns, types, {}, &duckdb::Expression::return_type)) {
        throw Error(ErrorCode::kUnsupported,
                    "the right input of this ASOF JOIN cannot refer to an outer query; use an ASOF LEFT JOIN");
    }
    auto outer_rows = duckdb::make_uniq<duckdb::LogicalDelimGet>(binder.GenerateTableIndex(), types);
    auto left_columns = MakeOutputReferences(*outer_rows);
    for (size_t index = 0; index < types.size(); ++index) {
        join.conditions.push_back(MakeJoinCondition(duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                                                    std::move(left_columns[index]), std::move(right_columns[index])));
    }
    join.children[kLeftSide] =
        duckdb::LogicalCrossProduct::Create(std::move(join.children[kLeftSide]), std::move(outer_rows));
}

/// `subquery` is the innermost delim join whose right side contains `node`, or nullptr.
void CorrelateSubtree(duckdb::Binder& binder, LogicalOperator& node, const Join* subquery) {
    for (size_t index = 0; index < node.children.size(); ++index) {
        const bool is_subquery = node.type == LOGICAL_DELIM_JOIN && index == kRightSide;
        CorrelateSubtree(binder, *node.children[index], is_subquery ? &node.Cast<Join>() : subquery);
    }
    if (subquery != nullptr && node.type == LOGICAL_ASOF_JOIN && IsCorrelated(*node.children[kRightSide]) &&
        !IsCorrelated(*node.children[kLeftSide])) {
        CorrelateLeftSide(binder, node.Cast<Join>(), *subquery);
    }
}

}  // namespace

void CorrelateAsofJoins(const PassContext& context, OperatorPointer& plan) {
    CorrelateSubtree(context.optimizer->binder, *plan, nullptr);
}

}  // namespace splitplan
