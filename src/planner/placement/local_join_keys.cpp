#include "planner/placement/local_join_keys.hpp"

#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <numeric>

#include "planner/placement/plan_traversal.hpp"
#include "planner/placement/remote_table.hpp"

namespace splitplan {
namespace {

void ProjectJoinKeys(duckdb::Binder& binder, duckdb::LogicalOperator& plan, duckdb::LogicalComparisonJoin& join,
                     size_t child_index) {
    std::vector<duckdb::unique_ptr<duckdb::Expression>*> keys;
    for (auto& condition : join.conditions) {
        auto& key = child_index == 0 ? condition.left : condition.right;
        if (key->type != duckdb::ExpressionType::BOUND_COLUMN_REF) {
            keys.push_back(&key);
        }
    }
    if (keys.empty()) {
        return;
    }

    auto& child = join.children[child_index];
    child->ResolveOperatorTypes();
    const auto bindings = child->GetColumnBindings();
    const auto table_index = binder.GenerateTableIndex();
    duckdb::ColumnBindingReplacer replacer;
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>> columns;
    for (size_t index = 0; index < bindings.size(); ++index) {
        columns.push_back(duckdb::make_uniq<duckdb::BoundColumnRefExpression>(child->types[index], bindings[index]));
        replacer.replacement_bindings.emplace_back(bindings[index], duckdb::ColumnBinding(table_index, index));
    }
    for (auto* key : keys) {
        auto reference = duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
            (*key)->ToString(), (*key)->return_type, duckdb::ColumnBinding(table_index, columns.size()));
        columns.push_back(std::exchange(*key, std::move(reference)));
    }
    // The join's output must not gain the new columns.
    auto& projection_map = child_index == 0 ? join.left_projection_map : join.right_projection_map;
    if (projection_map.empty()) {
        projection_map.resize(bindings.size());
        std::iota(projection_map.begin(), projection_map.end(), 0);
    }

    auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(table_index, std::move(columns));
    projection->AddChild(std::move(child));
    child = std::move(projection);
    replacer.stop_operator = child.get();
    replacer.VisitOperator(plan);
}

}  // namespace

void ComputeJoinKeysLocally(duckdb::Binder& binder, duckdb::LogicalOperator& plan) {
    ForEachOperator(plan, [&](duckdb::LogicalOperator& node) {
        if (node.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
            return;
        }
        auto& join = node.Cast<duckdb::LogicalComparisonJoin>();
        const bool is_left_remote = ContainsRemoteTable(*join.children[0]);
        duckdb::idx_t range_condition_count = 0;
        // Only hash joins apply projection maps.
        if (is_left_remote != ContainsRemoteTable(*join.children[1]) && join.HasEquality(range_condition_count)) {
            ProjectJoinKeys(binder, plan, join, is_left_remote ? 1 : 0);
        }
    });
}

}  // namespace splitplan
