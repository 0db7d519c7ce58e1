#include "duckdb_compat/argument_orders.hpp"

#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "base/error.hpp"
#include "duckdb_compat/window_builder.hpp"

namespace splitplan {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::Value;
using enum duckdb::ExpressionType;

void VisitCallsWithArgumentOrder(duckdb::LogicalOperator& plan,
                                 const std::function<void(duckdb::LogicalWindow&, size_t call_index)>& visit) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        if (node.type != duckdb::LogicalOperatorType::LOGICAL_WINDOW) {
            return;
        }
        for (size_t index = 0; index < node.expressions.size(); ++index) {
            if (!node.expressions[index]->Cast<BoundWindowExpression>().arg_orders.empty()) {
                visit(node.Cast<duckdb::LogicalWindow>(), index);
            }
        }
    });
}

/// Adds calls to `window`, and returns the expression over them that yields the correct result of its nth_value call.
ExpressionPointer BuildNthValue(duckdb::ClientContext& context, duckdb::LogicalWindow& window, size_t call_index) {
    const auto& call = window.expressions[call_index]->Cast<BoundWindowExpression>();
    const auto add_call = [&](duckdb::ExpressionType type, const auto& adjust) {
        auto copy = call.Copy();
        copy->type = type;
        adjust(copy->Cast<BoundWindowExpression>());
        auto reference = MakeColumnReference(copy->return_type, {window.window_index, window.expressions.size()});
        window.expressions.push_back(std::move(copy));
        return reference;
    };
    auto last_value = add_call(WINDOW_LAST_VALUE, [](BoundWindowExpression& copy) { copy.children.pop_back(); });
    auto value_count = add_call(WINDOW_AGGREGATE, [&](BoundWindowExpression& copy) {
        auto count =
            MakeWindowAggregate(context, "count", call.ignore_nulls ? call.children[0]->Copy() : MakeConstant(1));
        copy.return_type = count->return_type;
        copy.aggregate = std::move(count->aggregate);
        copy.children = std::move(count->children);
        copy.arg_orders.clear();
        copy.ignore_nulls = false;
    });
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(
        MakeComparison(COMPARE_EQUAL, std::move(value_count), call.children[1]->Copy()), std::move(last_value),
        MakeColumnReference(call.return_type, {window.window_index, call_index}));
}

void ReplaceReferences(ExpressionPointer& expression, duckdb::ColumnBinding binding,
                       const duckdb::Expression& replacement) {
    if (GetReferencedBinding(*expression) == binding) {
        expression = replacement.Copy();
        return;
    }
    duckdb::ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPointer& child) { ReplaceReferences(child, binding, replacement); });
}

/// Returns the condition under which the frame of `call` omits the current row, or null if it never does.
ExpressionPointer MakeOutsideFrameTest(const duckdb::BoundWindowExpression& call) {
    using enum duckdb::WindowBoundary;
    // The expression of a RANGE boundary is a value of the sort key, not an offset.
    const auto test_boundary = [&](const duckdb::Expression& boundary, bool is_range) {
        return MakeComparison(COMPARE_NOTEQUAL, boundary.Copy(),
                              is_range ? call.orders[0].expression->Copy() : MakeConstant(Value::BIGINT(0)));
    };
    if (call.start == EXPR_FOLLOWING_ROWS || call.start == EXPR_FOLLOWING_GROUPS ||
        call.start == EXPR_FOLLOWING_RANGE) {
        return test_boundary(*call.start_expr, call.start == EXPR_FOLLOWING_RANGE);
    }
    if (call.end == EXPR_PRECEDING_ROWS || call.end == EXPR_PRECEDING_GROUPS || call.end == EXPR_PRECEDING_RANGE) {
        return test_boundary(*call.end_expr, call.end == EXPR_PRECEDING_RANGE);
    }
    return nullptr;
}

void AdjustLeadOffset(duckdb::ClientContext& context, BoundWindowExpression& call, ExpressionPointer is_outside_frame) {
    const bool is_lead = call.type == WINDOW_LEAD;
    const auto offset = call.offset_expr ? std::move(call.offset_expr) : MakeConstant(Value::BIGINT(1));
    auto is_forward = MakeComparison(is_lead ? COMPARE_GREATERTHAN : COMPARE_LESSTHAN, offset->Copy(),
                                     MakeConstant(Value::BIGINT(0)));
    call.offset_expr = BindScalarCall(context, is_lead ? "-" : "+",
                                      MakeExpressionList(offset->Copy(), MakeConstant(Value::BIGINT(1))));
    for (auto* condition : {&is_forward, &is_outside_frame}) {
        call.offset_expr = duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(*condition),
                                                                          std::move(call.offset_expr), offset->Copy());
    }
}

void CorrectArgumentOrder(duckdb::ClientContext& context, BoundWindowExpression& call) {
    const bool is_prefix =
        BoundWindowExpression::GetSharedOrders(call.orders, call.arg_orders) == call.arg_orders.size();
    if (call.type == WINDOW_LEAD || call.type == WINDOW_LAG) {
        auto is_outside_frame = MakeOutsideFrameTest(call);
        if (is_prefix && !is_outside_frame) {
            return;
        }
        if (call.ignore_nulls) {
            throw Error(ErrorCode::kUnsupported,
                        "{} cannot combine IGNORE NULLS with this ORDER BY argument; move the order into OVER (...)",
                        call.type == WINDOW_LEAD ? "lead" : "lag");
        }
        if (is_outside_frame) {
            AdjustLeadOffset(context, call, std::move(is_outside_frame));
        }
    }
    if (is_prefix && call.type == WINDOW_FILL) {
        // `fill` computes on its first key, and ignores the window's order if it has its own.
        call.orders.clear();
        call.start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
        call.end = duckdb::WindowBoundary::UNBOUNDED_FOLLOWING;
        call.start_expr.reset();
        call.end_expr.reset();
        call.expr_stats.clear();
    } else if (is_prefix && call.type != WINDOW_AGGREGATE) {
        call.arg_orders.emplace(call.arg_orders.begin(), duckdb::OrderType::ASCENDING,
                                duckdb::OrderByNullType::NULLS_LAST, MakeConstant(Value::UTINYINT(0)));
    }
}

}  // namespace

void CompleteNthValues(const PassContext& context, OperatorPointer& plan) {
    VisitCallsWithArgumentOrder(*plan, [&](duckdb::LogicalWindow& window, size_t call_index) {
        if (window.expressions[call_index]->type != WINDOW_NTH_VALUE) {
            return;
        }
        const auto replacement = BuildNthValue(context.client, window, call_index);
        VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
            duckdb::LogicalOperatorVisitor::EnumerateExpressions(node, [&](ExpressionPointer* root) {
                ReplaceReferences(*root, {window.window_index, call_index}, *replacement);
            });
        });
    });
}

void CorrectArgumentOrders(const PassContext& context, OperatorPointer& plan) {
    VisitCallsWithArgumentOrder(*plan, [&](duckdb::LogicalWindow& window, size_t call_index) {
        CorrectArgumentOrder(context.client, window.expressions[call_index]->Cast<BoundWindowExpression>());
    });
}

}  // namespace splitplan
