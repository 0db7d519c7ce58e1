#include "duckdb_compat/list_membership.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>

#include "bridge/column_bounds.hpp"
#include "plan/determinism.hpp"
#include "plan/monotonic_calls.hpp"

namespace splitplan {
namespace {

/// Returns true if IN and list_contains compare values of `type` alike.
bool HasPlainEquality(const duckdb::LogicalType& type) {
    return type.IsNumeric() || HasByteOrder(type) || GetUnitsPerDay(type) > 0 ||
           type.id() == duckdb::LogicalTypeId::UUID;
}

void RewriteCalls(duckdb::ClientContext& context, ExpressionPointer& expression) {
    constexpr std::array kFunctionNames{"contains", "list_contains", "list_has", "array_contains", "array_has"};
    duckdb::ExpressionIterator::EnumerateChildren(*expression,
                                                  [&](ExpressionPointer& child) { RewriteCalls(context, child); });
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(expression.get());
    if (call == nullptr || std::ranges::count(kFunctionNames, call->function.name) == 0 || call->children.size() != 2) {
        return;
    }
    const duckdb::Expression& list = *call->children[0];
    ExpressionPointer& operand = call->children[1];
    duckdb::Value elements;
    if (!HasPlainEquality(operand->return_type) || IsVolatile(*operand) ||
        list.return_type != duckdb::LogicalType::LIST(operand->return_type) ||
        !HasPlainEquality(duckdb::ListType::GetChildType(list.return_type)) || !list.IsFoldable() ||
        !duckdb::ExpressionExecutor::TryEvaluateScalar(context, list, elements) || elements.IsNull()) {
        return;
    }
    auto in_list = duckdb::make_uniq<duckdb::BoundOperatorExpression>(duckdb::ExpressionType::COMPARE_IN,
                                                                      duckdb::LogicalTypeId::BOOLEAN);
    // A NULL element matches nothing in list_contains, but would turn the result of IN from false to NULL.
    for (const duckdb::Value& element : duckdb::ListValue::GetChildren(elements)) {
        if (!element.IsNull()) {
            in_list->children.push_back(MakeConstant(element));
        }
    }
    if (!in_list->children.empty()) {
        in_list->children.insert(in_list->children.begin(), std::move(operand));
        expression = std::move(in_list);
    }
}

}  // namespace

void RewriteListMembership(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (node.type == duckdb::LogicalOperatorType::LOGICAL_FILTER) {
            std::ranges::for_each(node.expressions, std::bind_front(RewriteCalls, std::ref(context.client)));
        }
    });
}

}  // namespace splitplan
