#include "planner/placement/unused_columns.hpp"

#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <set>

#include "planner/placement/projection_map.hpp"
#include "planner/placement/site_assignment.hpp"
#include "planner/staging/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Returns the elements of `columns` that are in `selection`, or the first if there are none: a row needs a column.
BindingList IntersectColumns(const BindingList& columns, const BindingList& selection) {
    auto result = columns;
    std::erase_if(result, [&](auto column) { return !FindBinding(selection, column); });
    return result.empty() && !columns.empty() ? BindingList{columns[0]} : result;
}

/// Returns the columns of a child that `node` reads to produce `used_outputs`.
BindingList ListUsedInputs(LogicalOperator& node, size_t child_index, BindingList used_outputs) {
    static const std::set kTypesThatReadByBinding = {
        LOGICAL_PROJECTION, LOGICAL_FILTER,    LOGICAL_AGGREGATE_AND_GROUP_BY,
        LOGICAL_ORDER_BY,   LOGICAL_TOP_N,     LOGICAL_LIMIT,
        LOGICAL_SAMPLE,     LOGICAL_WINDOW,    LOGICAL_UNNEST,
        LOGICAL_DISTINCT,   LOGICAL_DELIM_JOIN};
    auto inputs = node.children[child_index]->GetColumnBindings();
    if (node.type == LOGICAL_UNION && node.Cast<duckdb::LogicalSetOperation>().setop_all) {
        for (auto& column : used_outputs) {
            column = inputs[column.column_index];
        }
    } else if (!kTypesThatReadByBinding.contains(node.type) && !staging::IsJoin(node) &&
               (node.type != LOGICAL_MATERIALIZED_CTE || child_index == 0)) {
        return inputs;
    }
    VisitExpressions(node, [&](duckdb::Expression& expression) {
        if (const auto column = GetReferencedBinding(expression)) {
            used_outputs.push_back(*column);
        }
    });
    return IntersectColumns(inputs, used_outputs);
}

void PruneSubtree(const SiteAssignment& sites, LogicalOperator& node, const BindingList& used_outputs) {
    for (size_t index = 0; node.type == LOGICAL_PROJECTION && index < node.expressions.size(); ++index) {
        if (!FindBinding(used_outputs, {node.GetTableIndex()[0], index})) {
            node.expressions[index] = MakeConstant(duckdb::Value(node.expressions[index]->return_type));
        }
    }
    for (size_t index = 0; index < node.children.size(); ++index) {
        auto& child = node.children[index];
        // A union reads by position, so only a projection, which keeps its width, can omit columns below it.
        const bool keeps_width = node.type == LOGICAL_UNION;
        const auto used_inputs = keeps_width && child->type != LOGICAL_PROJECTION
                                     ? child->GetColumnBindings()
                                     : ListUsedInputs(node, index, used_outputs);
        auto* map = FindProjectionMap(node, index);
        const auto forwarded_inputs = IntersectColumns(node.GetColumnBindings(), used_outputs);
        PruneSubtree(sites, *child, used_inputs);
        if (!keeps_width && !sites.GetSite(*child).empty() && sites.GetSite(node).empty() &&
            used_inputs != child->GetColumnBindings()) {
            auto selection = duckdb::make_uniq<duckdb::LogicalFilter>(MakeConstant(duckdb::Value::BOOLEAN(true)));
            selection->projection_map = MakeProjectionMap(child->GetColumnBindings(), used_inputs);
            selection->AddChild(std::move(child));
            child = std::move(selection);
        }
        if (map != nullptr && !map->empty()) {
            auto selected = forwarded_inputs;
            std::erase_if(selected, [&](auto column) { return !FindBinding(used_inputs, column); });
            *map = MakeProjectionMap(child->GetColumnBindings(), selected);
        }
    }
}

}  // namespace

void PruneUnusedColumns(duckdb::ClientContext& context, LogicalOperator& plan) {
    PruneSubtree(SiteAssignment(context, plan), plan, plan.GetColumnBindings());
}

}  // namespace splitplan
