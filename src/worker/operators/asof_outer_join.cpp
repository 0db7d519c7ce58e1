#include "worker/operators/asof_outer_join.hpp"

#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>
#include <duckdb/planner/operator/logical_materialized_cte.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include <numeric>

#include "plan/join_properties.hpp"
#include "worker/operators/skewed_joins.hpp"

namespace splitplan {
namespace {

constexpr auto kMaterialize = duckdb::CTEMaterialize::CTE_MATERIALIZE_ALWAYS;

OperatorPointer AppendRowNumber(duckdb::idx_t table_index, OperatorPointer plan) {
    auto call = duckdb::make_uniq<duckdb::BoundWindowExpression>(duckdb::ExpressionType::WINDOW_ROW_NUMBER,
                                                                 duckdb::LogicalType::BIGINT, nullptr, nullptr);
    call->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
    call->end = duckdb::WindowBoundary::CURRENT_ROW_ROWS;
    auto window = duckdb::make_uniq<duckdb::LogicalWindow>(table_index);
    window->expressions.push_back(std::move(call));
    window->AddChild(std::move(plan));
    window->ResolveOperatorTypes();
    return window;
}

OperatorPointer MakeCteReader(duckdb::idx_t table_index, duckdb::idx_t cte_index, duckdb::LogicalOperator& definition) {
    auto reader = duckdb::make_uniq<duckdb::LogicalCTERef>(
        table_index, cte_index, definition.types, duckdb::vector<std::string>(definition.types.size()), kMaterialize);
    reader->SetEstimatedCardinality(definition.children[0]->estimated_cardinality);
    return reader;
}

ExpressionPointer MakeRowNumberReference(duckdb::LogicalOperator& plan) {
    return MakeColumnReference(duckdb::LogicalType::BIGINT, plan.GetColumnBindings().back());
}

/// Returns the projection map of the columns that `join` outputs from child `side`, and makes it output all of them.
duckdb::vector<duckdb::idx_t> ExtractProjectionMap(duckdb::LogicalComparisonJoin& join, size_t side) {
    auto map = std::exchange(side == kLeftSide ? join.left_projection_map : join.right_projection_map, {});
    if (map.empty()) {
        map.resize(join.children[side]->GetColumnBindings().size());
        std::iota(map.begin(), map.end(), 0);
    }
    return map;
}

/// Makes `rows` the right child of `join`, of which it reads only the keys and the last column.
void SetRightKeys(duckdb::LogicalComparisonJoin& join, duckdb::idx_t table_index, OperatorPointer rows) {
    ExpressionList columns;
    for (duckdb::JoinCondition& condition : join.conditions) {
        auto reference = MakeColumnReference(condition.right->return_type, {table_index, columns.size()});
        columns.push_back(std::exchange(condition.right, std::move(reference)));
    }
    columns.push_back(MakeRowNumberReference(*rows));
    join.children[kRightSide] = MakeProjection(table_index, std::move(columns), std::move(rows));
}

}  // namespace

void RewriteAsofOuterJoin(TableIndexAllocator& indexes, OperatorPointer& plan) {
    if (plan->type != duckdb::LogicalOperatorType::LOGICAL_ASOF_JOIN || !duckdb::IsRightOuterJoin(GetJoinType(*plan))) {
        return;
    }
    auto& asof_join = plan->Cast<duckdb::LogicalComparisonJoin>();
    auto outer_join = duckdb::make_uniq<duckdb::LogicalComparisonJoin>(asof_join.join_type);
    outer_join->left_projection_map = ExtractProjectionMap(asof_join, kLeftSide);
    outer_join->right_projection_map = ExtractProjectionMap(asof_join, kRightSide);

    const duckdb::idx_t cte_index = indexes.AllocateIndex();
    const BindingList right_bindings = asof_join.children[kRightSide]->GetColumnBindings();
    auto definition = AppendRowNumber(indexes.AllocateIndex(), std::move(asof_join.children[kRightSide]));
    auto key_reader = MakeCteReader(indexes.AllocateIndex(), cte_index, *definition);
    auto row_reader = MakeCteReader(indexes.AllocateIndex(), cte_index, *definition);
    ReplaceBindings(asof_join, right_bindings, key_reader->GetColumnBindings());
    SetRightKeys(asof_join, indexes.AllocateIndex(), std::move(key_reader));
    asof_join.join_type =
        asof_join.join_type == duckdb::JoinType::OUTER ? duckdb::JoinType::LEFT : duckdb::JoinType::INNER;
    asof_join.filter_pushdown.reset();
    asof_join.join_stats.clear();

    duckdb::JoinCondition& condition = outer_join->conditions.emplace_back();
    condition.left = MakeRowNumberReference(asof_join);
    condition.right = MakeRowNumberReference(*row_reader);
    condition.comparison = duckdb::ExpressionType::COMPARE_EQUAL;
    outer_join->AddChild(std::move(plan));
    outer_join->AddChild(std::move(row_reader));
    plan = std::move(outer_join);
    // As the build side, the ASOF join ends before the hash table takes memory. Otherwise its merge sort would write
    // and reread whole blocks for each vector.
    SwapSidesKeepingColumnOrder(plan);
    const size_t column_count = definition->types.size();
    plan = duckdb::make_uniq<duckdb::LogicalMaterializedCTE>("asof_rows", cte_index, column_count,
                                                             std::move(definition), std::move(plan), kMaterialize);
    plan->ResolveOperatorTypes();
}

}  // namespace splitplan
