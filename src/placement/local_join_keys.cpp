#include "placement/local_join_keys.hpp"

#include <duckdb/optimizer/column_binding_replacer.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "plan/join_properties.hpp"
#include "plan/projection_map.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

void ProjectJoinKeys(duckdb::Binder& binder, duckdb::LogicalOperator& plan, duckdb::LogicalComparisonJoin& join,
                     size_t child_index) {
    std::vector<ExpressionPointer*> keys;
    for (auto& condition : join.conditions) {
        auto& key = GetOperand(condition, child_index);
        if (key->type != duckdb::ExpressionType::BOUND_COLUMN_REF) {
            keys.push_back(&key);
        }
    }
    if (keys.empty()) {
        return;
    }

    auto& child = join.children[child_index];

    const auto bindings = child->GetColumnBindings();
    const auto table_index = binder.GenerateTableIndex();
    duckdb::ColumnBindingReplacer replacer;
    auto columns = MakeOutputReferences(*child);
    for (size_t index = 0; index < bindings.size(); ++index) {
        replacer.replacement_bindings.emplace_back(bindings[index], duckdb::ColumnBinding(table_index, index));
    }
    for (auto* key : keys) {
        auto reference = duckdb::make_uniq<duckdb::BoundColumnRefExpression>(
            (*key)->ToString(), (*key)->return_type, duckdb::ColumnBinding(table_index, columns.size()));
        columns.push_back(std::exchange(*key, std::move(reference)));
    }
    // The join's output must not gain the new columns.
    if (auto& map = *FindProjectionMap(join, child_index); map.empty()) {
        map = MakeProjectionMap(bindings, bindings);
    }
    child = MakeProjection(table_index, std::move(columns), std::move(child));
    replacer.stop_operator = child.get();
    replacer.VisitOperator(plan);
}

}  // namespace

void ComputeJoinKeysLocally(duckdb::Binder& binder, duckdb::LogicalOperator& plan) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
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
