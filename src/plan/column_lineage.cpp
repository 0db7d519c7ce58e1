#include "plan/column_lineage.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using enum duckdb::LogicalOperatorType;

/// Returns a column of the other child of `join` that equals `binding`, a column of `side`, in every output row.
std::optional<duckdb::ColumnBinding> FindJoinedColumn(duckdb::LogicalOperator& join, size_t side,
                                                      duckdb::ColumnBinding binding) {
    for (auto* condition : GetKeyConditions(join)) {
        if (!PreservesUnmatchedRows(GetJoinType(join), side) &&
            GetEqualColumn(*GetOperand(*condition, side)) == binding) {
            return GetEqualColumn(*GetOperand(*condition, 1 - side));
        }
    }
    return std::nullopt;
}

std::optional<LeafColumn> TraceColumn(duckdb::LogicalOperator& node, duckdb::ColumnBinding binding,
                                      bool requires_input) {
    if (auto* leaf = dynamic_cast<LogicalLeaf*>(&node)) {
        const auto* input = dynamic_cast<LogicalInput*>(leaf);
        const auto index = FindBinding(leaf->bindings, binding);
        if (!index || (requires_input && input == nullptr)) {
            return std::nullopt;
        }
        return LeafColumn{.leaf = leaf, .column_index = *index};
    }
    if (node.type == duckdb::LogicalOperatorType::LOGICAL_UNION) {
        return std::nullopt;  // Merged branches have equal bindings, but each holds only a part of the values.
    }
    if (const auto* definition = FindDefinition(node, binding)) {
        const auto source = GetEqualColumn(*definition);
        return source ? TraceColumn(*node.children[0], *source, requires_input) : std::nullopt;
    }
    const auto side = FindChildWithBinding(node, binding);
    if (!side) {
        return std::nullopt;
    }
    const auto column = TraceColumn(*node.children[*side], binding, requires_input);
    if (column || !requires_input) {
        return column;
    }
    const auto joined_column = FindJoinedColumn(node, *side, binding);
    return joined_column ? TraceColumn(*node.children[1 - *side], *joined_column, true) : std::nullopt;
}

}  // namespace

const duckdb::Expression* FindDefinition(duckdb::LogicalOperator& node, duckdb::ColumnBinding binding) {
    if (node.type == LOGICAL_PROJECTION) {
        return node.expressions[binding.column_index].get();
    }
    if (node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
        auto& aggregate = node.Cast<duckdb::LogicalAggregate>();
        return binding.table_index == aggregate.group_index ? aggregate.groups[binding.column_index].get() : nullptr;
    }
    return nullptr;
}

std::optional<duckdb::ColumnBinding> GetEqualColumn(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CAST) {
        return GetReferencedBinding(expression);
    }
    const auto& cast = expression.Cast<duckdb::BoundCastExpression>();
    const bool preserves_value =
        !cast.try_cast && cast.return_type.IsIntegral() && cast.child->return_type.IsIntegral();
    return preserves_value ? GetEqualColumn(*cast.child) : std::nullopt;
}

std::optional<LeafColumn> FindLeafColumn(duckdb::LogicalOperator& plan, duckdb::ColumnBinding binding) {
    return TraceColumn(plan, binding, false);
}

std::optional<LeafColumn> FindKeySource(duckdb::LogicalOperator& plan, duckdb::ColumnBinding binding) {
    return TraceColumn(plan, binding, true);
}

bool CopiesTableColumns(duckdb::LogicalOperator& plan) {
    if (const auto* scan = dynamic_cast<LogicalRemoteScan*>(&plan)) {
        return scan->key_filters.empty() && scan->ranges.empty();
    }
    bool copies_columns = plan.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION;
    VisitExpressions(plan, [&](duckdb::Expression& expression) {
        copies_columns &=
            GetReferencedBinding(expression) || expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST;
    });
    return copies_columns && CopiesTableColumns(*plan.children[0]);
}

}  // namespace splitplan
