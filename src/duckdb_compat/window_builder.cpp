#include "duckdb_compat/window_builder.hpp"

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

namespace splitplan {

WindowPointer MakeWindowCall(duckdb::ExpressionType type, const duckdb::LogicalType& return_type,
                             ExpressionList partitions) {
    auto call = duckdb::make_uniq<duckdb::BoundWindowExpression>(type, return_type, nullptr, nullptr);
    call->partitions = std::move(partitions);
    call->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
    call->end = duckdb::WindowBoundary::UNBOUNDED_FOLLOWING;
    return call;
}

WindowPointer MakeRowNumber(ExpressionList partitions) {
    return MakeWindowCall(duckdb::ExpressionType::WINDOW_ROW_NUMBER, duckdb::LogicalTypeId::BIGINT,
                          std::move(partitions));
}

WindowPointer MakeWindowAggregate(duckdb::ClientContext& context, const std::string& name, ExpressionPointer argument) {
    auto aggregate = BindAggregateCall(context, name, MakeExpressionList(std::move(argument)));
    auto call = MakeWindowCall(duckdb::ExpressionType::WINDOW_AGGREGATE, aggregate->return_type, {});
    call->aggregate = duckdb::make_uniq<duckdb::AggregateFunction>(aggregate->function);
    call->bind_info = std::move(aggregate->bind_info);
    call->children = std::move(aggregate->children);
    return call;
}

ExpressionPointer AddWindowColumn(const PassContext& context, OperatorPointer& plan, WindowPointer call) {
    auto window = duckdb::make_uniq<duckdb::LogicalWindow>(context.optimizer->binder.GenerateTableIndex());
    auto reference = MakeColumnReference(call->return_type, {window->window_index, 0});
    window->expressions.push_back(std::move(call));
    window->AddChild(std::move(plan));
    plan = std::move(window);
    return reference;
}

}  // namespace splitplan
