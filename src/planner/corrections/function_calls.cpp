#include "planner/corrections/function_calls.hpp"

#include <duckdb/planner/expression/list.hpp>

#include "planner/corrections/window_builder.hpp"
#include "planner/placement/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;
using duckdb::Value;
using enum duckdb::ExpressionType;

/// Returns bit_or(set_bit(bitstring('0', maximum - minimum + 1), column - minimum, 1)).
ExpressionPointer BuildBitstringAggregate(const PassContext& context, duckdb::BoundAggregateExpression& call,
                                          OperatorPointer& input) {
    const auto& column = *call.children[0];
    const auto bind_call = [&](const std::string& name, auto... arguments) {
        return BindScalarCall(context.client, name, MakeExpressionList(std::move(arguments)...));
    };
    const auto add_extremum = [&](const std::string& name) {
        auto aggregate = BindAggregateCall(context.client, name, MakeExpressionList(column.Copy()));
        auto window = MakeWindowCall(WINDOW_AGGREGATE, column.return_type, {});
        window->aggregate = duckdb::make_uniq<duckdb::AggregateFunction>(aggregate->function);
        window->bind_info = std::move(aggregate->bind_info);
        window->children = std::move(aggregate->children);
        return AddWindowColumn(context, input, std::move(window));
    };
    const auto minimum = add_extremum("min");
    const auto make_bit_index = [&](ExpressionPointer value) {
        return duckdb::BoundCastExpression::AddCastToType(
            context.client, bind_call("-", std::move(value), minimum->Copy()), LogicalTypeId::INTEGER);
    };
    auto zeros =
        bind_call("bitstring", MakeConstant("0"), bind_call("+", make_bit_index(add_extremum("max")), MakeConstant(1)));
    auto result = BindAggregateCall(
        context.client, "bit_or",
        MakeExpressionList(bind_call("set_bit", std::move(zeros), make_bit_index(column.Copy()), MakeConstant(1))));
    result->filter = std::move(call.filter);
    return result;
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

void AdjustLeadOffset(duckdb::ClientContext& context, duckdb::BoundWindowExpression& call) {
    auto is_outside_frame = MakeOutsideFrameTest(call);
    // DuckDB uses another algorithm if the argument's order is a prefix of the window's.
    if (!is_outside_frame ||
        duckdb::BoundWindowExpression::GetSharedOrders(call.orders, call.arg_orders) == call.arg_orders.size()) {
        return;
    }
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

}  // namespace

void CompleteToBaseSignatures(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, [](duckdb::Expression& expression) {
            auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
            if (call != nullptr && call->function.name == "to_base") {
                call->function.arguments.resize(call->children.size(), LogicalTypeId::INTEGER);
            }
        });
    });
}

void ComputeBitstringRanges(const PassContext& context, OperatorPointer& plan) {
    using enum duckdb::LogicalOperatorType;
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        if (node.type != LOGICAL_AGGREGATE_AND_GROUP_BY || node.children[0]->type != LOGICAL_GET) {
            return;
        }
        for (auto& expression : node.expressions) {
            auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
            // Only the overload without bounds has a statistics callback.
            if (call.function.name == "bitstring_agg" && call.function.statistics != nullptr &&
                call.children[0]->type == BOUND_COLUMN_REF) {
                expression = BuildBitstringAggregate(context, call, node.children[0]);
            }
        }
    });
}

void AdjustLeadOffsets(const PassContext& context, OperatorPointer& plan) {
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        for (auto& expression : node.expressions) {
            if (expression->type == WINDOW_LEAD || expression->type == WINDOW_LAG) {
                AdjustLeadOffset(context.client, expression->Cast<duckdb::BoundWindowExpression>());
            }
        }
    });
}

}  // namespace splitplan
