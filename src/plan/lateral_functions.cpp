#include "plan/lateral_functions.hpp"

#include <duckdb/planner/expression/bound_unnest_expression.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_get.hpp>
#include <duckdb/planner/operator/logical_unnest.hpp>

#include <algorithm>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

namespace splitplan {
namespace {

bool IsLateralListFunction(const duckdb::LogicalGet& call) {
    const auto& name = call.function.name;
    return call.children.size() == 1 && (name == "unnest" || name == "range" || name == "generate_series");
}

/// Makes the step among the `arguments` of a scalar range call fail if it is 0, as that of the table function does.
void RejectZeroStep(duckdb::ClientContext& context, ExpressionList& arguments) {
    ExpressionPointer& step = arguments[2];
    const auto type = step->return_type;
    const bool is_interval = type.id() == duckdb::LogicalTypeId::INTERVAL;
    auto is_zero = MakeComparison(
        duckdb::ExpressionType::COMPARE_EQUAL, step->Copy(),
        MakeConstant(is_interval ? duckdb::Value::INTERVAL(0, 0, 0) : duckdb::Value(0).DefaultCastAs(type)));
    for (const size_t index : {0, 1}) {  // A row with a NULL bound yields no rows, whatever its step.
        is_zero = MakeValueOrNull(MakeIsNotNull(arguments[index]->Copy()), std::move(is_zero));
    }
    auto failure = BindScalarCall(context, "error", MakeExpressionList(MakeConstant("interval cannot be 0!")));
    step = duckdb::make_uniq<duckdb::BoundCaseExpression>(
        std::move(is_zero), duckdb::BoundCastExpression::AddCastToType(context, std::move(failure), type),
        std::move(step));
}

/// Returns the list of the values that `call` yields in `column` for one input row.
ExpressionPointer MakeColumnList(duckdb::ClientContext& context, duckdb::LogicalGet& call,
                                 const duckdb::ColumnIndex& column) {
    auto arguments = MakeOutputReferences(*call.children[0]);
    arguments.resize(call.input_table_types.size());
    if (call.function.name != "unnest" && arguments.size() == 3) {
        RejectZeroStep(context, arguments);
    }
    // The scalar functions range and generate_series return the table function's rows as a list.
    auto list = call.function.name == "unnest" ? std::move(arguments[0])
                                               : BindScalarCall(context, call.function.name, std::move(arguments));
    if (!call.ordinality_idx.IsValid() || call.ordinality_idx.GetIndex() != column.GetPrimaryIndex()) {
        return list;
    }
    auto length = BindScalarCall(context, "length", MakeExpressionList(std::move(list)));
    return BindScalarCall(context, "generate_series",
                          MakeExpressionList(MakeConstant(duckdb::Value::BIGINT(1)), std::move(length)));
}

OperatorPointer MakeEquivalentUnnest(duckdb::ClientContext& context, duckdb::LogicalGet& call) {
    if (call.GetColumnIds().empty()) {
        call.AddColumnId(0);
    }
    const auto output_columns = call.GetColumnBindings();
    auto unnest = duckdb::make_uniq<duckdb::LogicalUnnest>(call.table_index);
    for (const auto& column : call.GetColumnIds()) {
        auto list = MakeColumnList(context, call, column);
        const bool is_list = list->return_type.id() == duckdb::LogicalTypeId::LIST;
        auto element = duckdb::make_uniq<duckdb::BoundUnnestExpression>(
            is_list ? duckdb::ListType::GetChildType(list->return_type) : list->return_type);
        element->child = std::move(list);
        unnest->expressions.push_back(std::move(element));
    }
    unnest->children = std::move(call.children);

    // A filter's projection map reorders columns without changing their bindings.
    auto reordering = duckdb::make_uniq<duckdb::LogicalFilter>(MakeConstant(duckdb::Value::BOOLEAN(true)));
    const auto unnest_columns = unnest->GetColumnBindings();
    for (const auto& column : output_columns) {
        reordering->projection_map.push_back(std::ranges::find(unnest_columns, column) - unnest_columns.begin());
    }
    reordering->children.push_back(std::move(unnest));
    return reordering;
}

}  // namespace

void RewriteLateralFunctions(duckdb::ClientContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        RewriteLateralFunctions(context, child);
    }
    if (auto* call = dynamic_cast<duckdb::LogicalGet*>(plan.get()); call != nullptr && IsLateralListFunction(*call)) {
        plan = MakeEquivalentUnnest(context, *call);
    }
}

}  // namespace splitplan
