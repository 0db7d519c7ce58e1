#include "plan/portability.hpp"

#include <duckdb/common/enum_util.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/operator/logical_pivot.hpp>

#include <format>

#include "plan/client_definitions.hpp"
#include "plan/subexpressions.hpp"
#include "plan/validation/allow_list.hpp"

namespace splitplan {

std::optional<std::string> FindClientOnlyFunction(duckdb::ClientContext& context, duckdb::Expression& expression) {
    std::optional<std::string> name;
    ForEachSubexpression(expression, [&](duckdb::Expression& subexpression) {
        const auto* function = FindCalledFunction(subexpression);
        if (function != nullptr &&
            (!IsAllowedFunction(function->name) || !IsBuiltInFunction(context, function->name))) {
            name = function->name;
        } else if (subexpression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST) {
            const auto& source = subexpression.Cast<duckdb::BoundCastExpression>().child->return_type;
            if (!IsBuiltInCast(context, source, subexpression.return_type)) {
                name = std::format("CAST({} AS {})", duckdb::EnumUtil::ToString(source.id()),
                                   duckdb::EnumUtil::ToString(subexpression.return_type.id()));
            }
        }
    });
    return name;
}

std::optional<std::string> FindLocalReason(duckdb::ClientContext& context, duckdb::LogicalOperator& node) {
    if (!IsAllowedOperator(node.type)) {
        return node.GetName() + " runs only on the client";
    }
    std::optional<std::string> reason;
    const auto check_expression = [&](ExpressionPointer* expression) {
        if (const auto name = FindClientOnlyFunction(context, **expression)) {
            reason = node.GetName() + " calls the client-only function " + *name;
        }
    };
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, check_expression);
    // A PIVOT keeps copies of the aggregates below it, which DuckDB does not enumerate.
    if (auto* pivot = dynamic_cast<duckdb::LogicalPivot*>(&node)) {
        for (auto& aggregate : pivot->bound_pivot.aggregates) {
            check_expression(&aggregate);
        }
    }
    return reason;
}

}  // namespace splitplan
