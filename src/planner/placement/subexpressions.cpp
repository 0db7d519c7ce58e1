#include "planner/placement/subexpressions.hpp"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace splitplan {

void ForEachSubexpression(duckdb::Expression& root, const std::function<void(duckdb::Expression&)>& visit) {
    visit(root);
    if (root.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
        auto& call = root.Cast<duckdb::BoundFunctionExpression>();
        if (call.function.bind_lambda != nullptr && call.bind_info) {
            if (auto& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr) {
                ForEachSubexpression(*body, visit);
            }
        }
    }
    duckdb::ExpressionIterator::EnumerateChildren(
        root, [&](duckdb::Expression& child) { ForEachSubexpression(child, visit); });
}

void ForEachSubexpression(duckdb::LogicalOperator& node, const std::function<void(duckdb::Expression&)>& visit) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        node, [&](duckdb::unique_ptr<duckdb::Expression>* root) { ForEachSubexpression(**root, visit); });
}

}  // namespace splitplan
