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

void HashExpressionShape(const duckdb::Expression& expression, uint64_t& hash) {
    switch (expression.GetExpressionClass()) {
        case duckdb::ExpressionClass::BOUND_CONSTANT:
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
        expression, [&](const duckdb::Expression& child) { HashExpressionShape(child, hash); });
}

}  // namespace

uint64_t HashPlanShape(duckdb::LogicalOperator& plan) {
    uint64_t hash = absl::HashOf(plan.type);
    if (const auto* scan = dynamic_cast<const LogicalRemoteScan*>(&plan)) {
        hash = absl::HashOf(scan->table.name(), scan->view_id,
                            static_cast<const std::vector<uint32_t>&>(scan->column_ids));
    }
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        plan, [&](duckdb::unique_ptr<duckdb::Expression>* expression) { HashExpressionShape(**expression, hash); });
    for (const auto& child : plan.children) {
        hash = absl::HashOf(hash, HashPlanShape(*child));
    }
    return hash;
}

}  // namespace splitplan
