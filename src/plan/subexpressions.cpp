#include "plan/subexpressions.hpp"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace splitplan {
namespace {

/// Returns nullptr unless `expression` is a call with a lambda function.
ExpressionPointer* FindLambdaBody(duckdb::Expression& expression) {
    if (expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_FUNCTION) {
        return nullptr;
    }
    auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    if (call.function.bind_lambda == nullptr || !call.bind_info) {
        return nullptr;
    }
    auto& body = call.bind_info->Cast<duckdb::ListLambdaBindData>().lambda_expr;
    return body ? &body : nullptr;
}

void RewriteTree(ExpressionPointer& root, const std::function<void(ExpressionPointer&)>& rewrite) {
    if (auto* body = FindLambdaBody(*root)) {
        RewriteTree(*body, rewrite);
    }
    duckdb::ExpressionIterator::EnumerateChildren(*root,
                                                  [&](ExpressionPointer& child) { RewriteTree(child, rewrite); });
    rewrite(root);
}

}  // namespace

void ForEachSubexpression(duckdb::Expression& root, const std::function<void(duckdb::Expression&)>& visit) {
    visit(root);
    if (auto* body = FindLambdaBody(root)) {
        ForEachSubexpression(**body, visit);
    }
    duckdb::ExpressionIterator::EnumerateChildren(
        root, [&](duckdb::Expression& child) { ForEachSubexpression(child, visit); });
}

void ForEachSubexpression(duckdb::LogicalOperator& node, const std::function<void(duckdb::Expression&)>& visit) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        node, [&](duckdb::unique_ptr<duckdb::Expression>* root) { ForEachSubexpression(**root, visit); });
}

void RewriteSubexpressions(duckdb::LogicalOperator& plan, const std::function<void(ExpressionPointer&)>& rewrite) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* root) { RewriteTree(*root, rewrite); });
    });
}

}  // namespace splitplan
