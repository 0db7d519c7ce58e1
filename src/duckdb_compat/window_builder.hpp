// Adds window functions to a plan that is not yet optimized.
#pragma once

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include "plan/pass_context.hpp"

namespace splitplan {

using WindowPointer = duckdb::unique_ptr<duckdb::BoundWindowExpression>;

/// Returns a call whose frame is the whole partition.
WindowPointer MakeWindowCall(duckdb::ExpressionType type, const duckdb::LogicalType& return_type,
                             ExpressionList partitions);
WindowPointer MakeRowNumber(ExpressionList partitions);
/// Returns `name(argument) OVER ()`.
WindowPointer MakeWindowAggregate(duckdb::ClientContext& context, const std::string& name, ExpressionPointer argument);

/// Appends the result of `call` to the columns of `plan`, and returns a reference to it.
ExpressionPointer AddWindowColumn(const PassContext& context, OperatorPointer& plan, WindowPointer call);

}  // namespace splitplan
