#include "placement/enum_definitions.hpp"

#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>

#include "placement/column_origins.hpp"
#include "placement/site_assignment.hpp"
#include "plan/column_references.hpp"
#include "plan/determinism.hpp"
#include "plan/portability.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Returns true if `node` can pass on the order of a sort, of the branches of a UNION, or of the elements of a list.
bool CanBeOrdered(const LogicalOperator& node) {
    if (node.type == LOGICAL_ORDER_BY || node.type == LOGICAL_TOP_N || node.type == LOGICAL_UNION ||
        node.type == LOGICAL_UNNEST || node.type == LOGICAL_CTE_REF || node.type == LOGICAL_RECURSIVE_CTE ||
        (node.type == LOGICAL_GET && !node.children.empty())) {
        return true;
    }
    return node.type != LOGICAL_AGGREGATE_AND_GROUP_BY && node.type != LOGICAL_DISTINCT &&
           node.type != LOGICAL_COMPARISON_JOIN &&
           std::ranges::any_of(node.children, [](const auto& child) { return CanBeOrdered(*child); });
}

bool HasDistinctRows(LogicalOperator& node) {
    return node.type == LOGICAL_PROJECTION
               ? HasDistinctRows(*node.children[0])
               : (node.type == LOGICAL_DISTINCT || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) &&
                     node.GetColumnBindings().size() == 1;
}

/// Returns true if a DISTINCT ON `label` that follows `sort`, which can be null, would reveal more about a local
/// column.
bool CanRevealLocalColumn(const ColumnOrigins& origins, const duckdb::Expression& label,
                          const duckdb::LogicalOrder* sort) {
    const auto needs_values = [&](const duckdb::Expression& key) {
        return origins.GetOrigin(key).is_local && !GetReferencedBinding(key);
    };
    if (needs_values(label) || sort == nullptr) {
        return needs_values(label);
    }
    // A sorted DISTINCT ON uploads the ranks of its target too.
    return std::ranges::any_of(sort->orders, [&](const auto& order) { return needs_values(*order.expression); }) ||
           (origins.GetOrigin(label).is_local &&
            std::ranges::none_of(sort->orders, [&](const auto& order) { return order.expression->Equals(label); }));
}

/// `label` reads the output of `rows`, a subtree of `plan`.
void DeduplicateRows(duckdb::ClientContext& context, LogicalOperator& plan, OperatorPointer& rows,
                     ExpressionPointer label) {
    if (rows->type == LOGICAL_MATERIALIZED_CTE) {
        DeduplicateRows(context, plan, rows->children[1], std::move(label));
        return;
    }
    if (rows->type == LOGICAL_PROJECTION && CanBeOrdered(*rows)) {
        if (!HasVolatileExpression(*rows) && !FindLocalReason(context, *rows)) {
            DeduplicateRows(context, plan, rows->children[0], InlineDefinitions(*label, rows->expressions));
        }
        return;
    }
    // The first occurrence of a label is also the first in its branch.
    if (const auto* branches = dynamic_cast<duckdb::LogicalSetOperation*>(rows.get());
        rows->type == LOGICAL_UNION && branches->setop_all) {
        for (auto& branch : rows->children) {
            if (ContainsRemoteTable(*branch)) {
                auto branch_label = InlineDefinitions(*label, MakeOutputReferences(*branch));
                DeduplicateRows(context, plan, branch, std::move(branch_label));
            }
        }
        return;
    }
    const auto* sort = dynamic_cast<duckdb::LogicalOrder*>(rows.get());
    auto& input = sort != nullptr ? rows->children[0] : rows;
    if (sort != nullptr ? HasVolatileExpression(*rows) : CanBeOrdered(*rows)) {
        return;
    }
    // A query that selects DISTINCT already needs no second operator.
    if (HasDistinctRows(*input)) {
        return;
    }
    if (SiteAssignment(context, plan).AppendsLocalRows(*input) ||
        CanRevealLocalColumn(ColumnOrigins(plan), *label, sort)) {
        return;
    }
    auto distinct = duckdb::make_uniq<duckdb::LogicalDistinct>(MakeExpressionList(std::move(label)),
                                                               duckdb::DistinctType::DISTINCT_ON);
    if (sort != nullptr) {
        distinct->order_by = duckdb::make_uniq<duckdb::BoundOrderModifier>();
        for (const auto& order : sort->orders) {
            distinct->order_by->orders.push_back(order.Copy());
        }
    }
    distinct->AddChild(std::move(input));
    input = std::move(distinct);
}

}  // namespace

void DeduplicateEnumDefinitions(duckdb::ClientContext& context, LogicalOperator& plan) {
    VisitOperators(plan, [&](LogicalOperator& node) {
        if (node.type == LOGICAL_CREATE_TYPE && ContainsRemoteTable(node)) {
            DeduplicateRows(context, plan, node.children[0], std::move(MakeOutputReferences(*node.children[0])[0]));
        }
    });
}

}  // namespace splitplan
