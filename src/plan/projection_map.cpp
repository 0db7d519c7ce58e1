#include "plan/projection_map.hpp"

#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_join.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>

namespace splitplan {

ProjectionMap* FindProjectionMap(duckdb::LogicalOperator& node, size_t child_index) {
    if (auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node)) {
        return child_index == 0 ? &join->left_projection_map : &join->right_projection_map;
    }
    if (node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
        return &node.Cast<duckdb::LogicalFilter>().projection_map;
    }
    if (node.type == duckdb::LogicalOperatorType::LOGICAL_ORDER_BY) {
        return &node.Cast<duckdb::LogicalOrder>().projection_map;
    }
    return nullptr;
}

ProjectionMap MakeProjectionMap(const BindingList& available, const BindingList& selected) {
    ProjectionMap map;
    for (const auto& binding : selected) {
        map.push_back(std::ranges::find(available, binding) - available.begin());
    }
    return map;
}

void SelectOutputColumns(OperatorPointer& plan, const BindingList& columns) {
    if (plan->GetColumnBindings() != columns) {
        auto selection = duckdb::make_uniq<duckdb::LogicalFilter>(MakeConstant(duckdb::Value::BOOLEAN(true)));
        selection->projection_map = MakeProjectionMap(plan->GetColumnBindings(), columns);
        selection->AddChild(std::move(plan));
        plan = std::move(selection);
    }
}

}  // namespace splitplan
