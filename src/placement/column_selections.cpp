#include "placement/column_selections.hpp"

#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include <set>

#include "plan/join_properties.hpp"
#include "plan/projection_map.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Of the joins, only hash joins do.
bool AppliesProjectionMaps(LogicalOperator& node) {
    duckdb::idx_t range_condition_count = 0;
    return node.type == LOGICAL_FILTER || node.type == LOGICAL_ORDER_BY ||
           (node.type == LOGICAL_COMPARISON_JOIN &&
            node.Cast<duckdb::LogicalComparisonJoin>().HasEquality(range_condition_count));
}

bool IgnoresFurtherColumns(const LogicalOperator& node, size_t child_index) {
    static const std::set kTypes = {LOGICAL_PROJECTION, LOGICAL_AGGREGATE_AND_GROUP_BY,
                                    LOGICAL_WINDOW,     LOGICAL_UNNEST,
                                    LOGICAL_LIMIT,      LOGICAL_TOP_N,
                                    LOGICAL_DELIM_JOIN};
    return kTypes.contains(node.type) || IsJoin(node) || (node.type == LOGICAL_MATERIALIZED_CTE && child_index == 1);
}

}  // namespace

ColumnSelections::ColumnSelections(OperatorPointer& plan) : plan_(plan), output_columns_(plan->GetColumnBindings()) {
    // A parent precedes its children, so their maps still apply.
    VisitOperators(*plan, [&](LogicalOperator& node) {
        for (size_t index = 0; index < node.children.size(); ++index) {
            auto* map = FindProjectionMap(node, index);
            const ProjectionMap positions = map != nullptr ? std::exchange(*map, {}) : ProjectionMap();
            selections_[&node].push_back(
                {.columns = LogicalOperator::MapBindings(node.children[index]->GetColumnBindings(), positions),
                 .has_map = !positions.empty()});
        }
    });
}

BindingList& ColumnSelections::GetColumns(const LogicalOperator& node, size_t child_index) {
    return selections_.at(&node).at(child_index).columns;
}

void ColumnSelections::ApplySelections() {
    ApplySelections(*plan_);
    SelectOutputColumns(plan_, output_columns_);
}

void ColumnSelections::ApplySelections(LogicalOperator& node) {
    for (size_t index = 0; index < node.children.size(); ++index) {
        auto& child = node.children[index];
        ApplySelections(*child);
        const auto& [columns, has_map] = selections_.at(&node)[index];
        const BindingList child_columns = child->GetColumnBindings();
        if (has_map || (AppliesProjectionMaps(node) && child_columns != columns)) {
            *FindProjectionMap(node, index) = MakeProjectionMap(child_columns, columns);
        } else if (!IgnoresFurtherColumns(node, index)) {
            SelectOutputColumns(child, columns);
        }
    }
}

}  // namespace splitplan
