#include "duckdb_compat/subqueries.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/function/cast/cast_function_set.hpp>
#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>

#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using enum duckdb::LogicalOperatorType;

void RebindTimeZoneCast(duckdb::ClientContext& context, duckdb::Expression& expression) {
    const auto has_time_zone = [](const duckdb::LogicalType& type) {
        return duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::TIMESTAMP_TZ);
    };
    auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression);
    if (cast != nullptr && (has_time_zone(cast->return_type) || has_time_zone(cast->child->return_type))) {
        duckdb::GetCastFunctionInput input(context);
        input.query_location = cast->child->GetQueryLocation();
        cast->bound_cast =
            duckdb::CastFunctionSet::Get(context).GetCastFunction(cast->child->return_type, cast->return_type, input);
    }
}

/// These functions never return NULL.
bool IsZeroWithoutRows(const duckdb::Expression& call) {
    const std::string& name = call.Cast<duckdb::BoundAggregateExpression>().function.name;
    return name == "approx_count_distinct" || name == "entropy" || name == "regr_count";
}

}  // namespace

void RebindTimeZoneCasts(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        VisitExpressions(node, std::bind_front(RebindTimeZoneCast, std::ref(context.client)));
    });
}

void RestoreEmptyAggregates(const PassContext& /*context*/, OperatorPointer& plan) {
    duckdb::column_binding_set_t columns;
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        // Only decorrelation puts an aggregate directly below a join, and only one that always yields a row.
        if (node.type != LOGICAL_COMPARISON_JOIN || node.children[0]->type != LOGICAL_DELIM_GET ||
            node.children[1]->type != LOGICAL_AGGREGATE_AND_GROUP_BY) {
            return;
        }
        const auto& aggregate = node.children[1]->Cast<duckdb::LogicalAggregate>();
        for (size_t index = 0; index < aggregate.expressions.size(); ++index) {
            if (IsZeroWithoutRows(*aggregate.expressions[index])) {
                columns.emplace(aggregate.aggregate_index, index);
                node.Cast<duckdb::LogicalComparisonJoin>().join_type = duckdb::JoinType::LEFT;
            }
        }
    });
    if (columns.empty()) {
        return;
    }
    RewriteSubexpressions(*plan, [&](ExpressionPointer& expression) {
        if (const auto column = GetReferencedBinding(*expression); column && columns.contains(*column)) {
            auto zero = MakeConstant(duckdb::Value::Numeric(expression->return_type, 0));
            expression = MakeCoalesce(MakeExpressionList(std::move(expression), std::move(zero)));
        }
    });
}

}  // namespace splitplan
