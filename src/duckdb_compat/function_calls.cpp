#include "duckdb_compat/function_calls.hpp"

#include <duckdb/planner/expression/list.hpp>

#include "duckdb_compat/window_builder.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;
using enum duckdb::ExpressionType;

/// Returns bit_or(set_bit(bitstring('0', maximum - minimum + 1), column - minimum, 1)).
ExpressionPointer BuildBitstringAggregate(const PassContext& context, duckdb::BoundAggregateExpression& call,
                                          OperatorPointer& input) {
    const auto& column = *call.children[0];
    const auto bind_call = [&](const std::string& name, auto... arguments) {
        return BindScalarCall(context.client, name, MakeExpressionList(std::move(arguments)...));
    };
    const auto add_extremum = [&](const std::string& name) {
        return AddWindowColumn(context, input, MakeWindowAggregate(context.client, name, column.Copy()));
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

}  // namespace splitplan
