#include "planner/placement/enum_definitions.hpp"

#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>

#include "planner/determinism.hpp"
#include "planner/placement/column_references.hpp"
#include "planner/placement/portability.hpp"
#include "planner/placement/remote_table.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalOperator;
using enum duckdb::LogicalOperatorType;

/// Returns true if `node` can pass on the order of a sort.
bool CanBeSorted(const LogicalOperator& node) {
    if (node.type == LOGICAL_ORDER_BY || node.type == LOGICAL_TOP_N) {
        return true;
    }
    return node.type != LOGICAL_AGGREGATE_AND_GROUP_BY && node.type != LOGICAL_DISTINCT &&
           node.type != LOGICAL_COMPARISON_JOIN &&
           std::ranges::any_of(node.children, [](const auto& child) { return CanBeSorted(*child); });
}

bool HasDistinctRows(LogicalOperator& node) {
    return node.type == LOGICAL_PROJECTION
               ? HasDistinctRows(*node.children[0])
               : (node.type == LOGICAL_DISTINCT || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) &&
                     node.GetColumnBindings().size() == 1;
}

/// `label` reads the output of `rows`.
void DeduplicateRows(duckdb::ClientContext& context, OperatorPointer& rows, ExpressionPointer label) {
    if (rows->type == LOGICAL_MATERIALIZED_CTE) {
        DeduplicateRows(context, rows->children[1], std::move(label));
        return;
    }
    if (rows->type == LOGICAL_PROJECTION && CanBeSorted(*rows)) {
        if (!HasVolatileExpression(*rows) && !FindLocalReason(context, *rows)) {
            DeduplicateRows(context, rows->children[0], InlineDefinitions(*label, rows->expressions));
        }
        return;
    }
    const auto* sort = dynamic_cast<duckdb::LogicalOrder*>(rows.get());
    auto& input = sort != nullptr ? rows->children[0] : rows;
    if (sort != nullptr ? HasVolatileExpression(*rows) : CanBeSorted(*rows)) {
        return;
    }
    // A query that selects DISTINCT already needs no second operator.
    if (HasDistinctRows(*input)) {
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
            DeduplicateRows(context, node.children[0], std::move(MakeOutputReferences(*node.children[0])[0]));
        }
    });
}

}  // namespace splitplan
