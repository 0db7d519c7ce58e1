#include "plan/plan_shape.hpp"

#include <absl/hash/hash.h>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

void HashExpressionShape(const duckdb::Expression& expression, PlanHashes& hashes) {
    uint64_t& hash = hashes.shape_hash;
    switch (expression.GetExpressionClass()) {
        case duckdb::ExpressionClass::BOUND_CONSTANT:
            hashes.constants_hash = absl::HashOf(hashes.constants_hash, expression.Hash());
            return;
        case duckdb::ExpressionClass::BOUND_COLUMN_REF: {
            const duckdb::ColumnBinding& binding = expression.Cast<duckdb::BoundColumnRefExpression>().binding;
            hash = absl::HashOf(hash, binding.table_index, binding.column_index);
            break;
        }
        case duckdb::ExpressionClass::BOUND_FUNCTION:
            hash = absl::HashOf(hash, expression.Cast<duckdb::BoundFunctionExpression>().function.name);
            break;
        case duckdb::ExpressionClass::BOUND_AGGREGATE: {
            const auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
            hash = absl::HashOf(hash, aggregate.function.name, aggregate.IsDistinct());
            break;
        }
        default:
            hash = absl::HashOf(hash, expression.GetExpressionType());
    }
    duckdb::ExpressionIterator::EnumerateChildren(
        expression, [&](const duckdb::Expression& child) { HashExpressionShape(child, hashes); });
}

}  // namespace

PlanHashes HashPlanShape(duckdb::LogicalOperator& plan) {
    PlanHashes hashes{.shape_hash = absl::HashOf(plan.type)};
    if (const auto* scan = dynamic_cast<const LogicalRemoteScan*>(&plan)) {
        hashes.shape_hash = absl::HashOf(scan->table.name(), scan->view_id,
                                         static_cast<const std::vector<uint32_t>&>(scan->column_ids));
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        plan, [&](duckdb::unique_ptr<duckdb::Expression>* expression) { HashExpressionShape(**expression, hashes); });
    for (const auto& child : plan.children) {
        const PlanHashes child_hashes = HashPlanShape(*child);
        hashes.shape_hash = absl::HashOf(hashes.shape_hash, child_hashes.shape_hash);
        hashes.constants_hash = absl::HashOf(hashes.constants_hash, child_hashes.constants_hash);
    }
    return hashes;
}

}  // namespace splitplan
