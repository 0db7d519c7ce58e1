#include "duckdb_compat/window_frames.hpp"

#include <duckdb/planner/column_binding_map.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <duckdb/planner/operator/logical_join.hpp>

#include <algorithm>

#include <duckdb/execution/expression_executor.hpp>
#include "duckdb_compat/fill_results.hpp"
#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

using duckdb::BoundCastExpression;
using duckdb::BoundWindowExpression;
using duckdb::ExpressionType;
using duckdb::LogicalTypeId;
using duckdb::Value;
using enum duckdb::WindowBoundary;

const Value* FindConstant(const duckdb::Expression& expression) {
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression);
    return constant != nullptr && !constant->value.IsNull() ? &constant->value : nullptr;
}

/// Replaces `offset` by `limit` where `offset <comparison> limit` holds. Constant offsets remain constants.
void ClampOffset(ExpressionPointer& offset, ExpressionType comparison, ExpressionPointer limit) {
    const Value* offset_value = FindConstant(*offset);
    const Value* limit_value = FindConstant(*limit);
    if (offset_value != nullptr && limit_value != nullptr) {
        if (comparison == ExpressionType::COMPARE_LESSTHAN ? *offset_value < *limit_value
                                                           : *offset_value > *limit_value) {
            offset = std::move(limit);
        }
    } else {
        auto exceeds_limit = MakeComparison(comparison, offset->Copy(), limit->Copy());
        offset = duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(exceeds_limit), std::move(limit),
                                                                std::move(offset));
    }
}

ExpressionPointer AddToOffset(duckdb::ClientContext& context, const duckdb::Expression& offset, int64_t addend) {
    const Value* value = FindConstant(offset);
    return value != nullptr && value->GetValue<int64_t>() >= 0
               ? MakeConstant(Value::BIGINT(value->GetValue<int64_t>() + addend))
               : BindScalarCall(context, "+", MakeExpressionList(offset.Copy(), MakeConstant(Value::BIGINT(addend))));
}

bool IsFollowingCount(duckdb::WindowBoundary boundary) {
    return boundary == EXPR_FOLLOWING_ROWS || boundary == EXPR_FOLLOWING_GROUPS;
}

bool IsPrecedingCount(duckdb::WindowBoundary boundary) {
    return boundary == EXPR_PRECEDING_ROWS || boundary == EXPR_PRECEDING_GROUPS;
}

/// Makes an empty ROWS or GROUPS frame end exactly where it starts.
void CorrectCountedFrame(duckdb::ClientContext& context, BoundWindowExpression& call) {
    constexpr int64_t kMaxOffset = int64_t{1} << 62;  // Exceeds every row count, and can be added to one.
    for (const auto& [boundary, offset] : {std::pair(call.start, &call.start_expr), {call.end, &call.end_expr}}) {
        if (IsFollowingCount(boundary) || IsPrecedingCount(boundary)) {
            ClampOffset(*offset, ExpressionType::COMPARE_GREATERTHAN, MakeConstant(Value::BIGINT(kMaxOffset)));
        }
    }
    if (IsFollowingCount(call.start) && IsFollowingCount(call.end)) {
        ClampOffset(call.end_expr, ExpressionType::COMPARE_LESSTHAN, AddToOffset(context, *call.start_expr, -1));
    } else if (IsPrecedingCount(call.start) && IsPrecedingCount(call.end)) {
        ClampOffset(call.end_expr, ExpressionType::COMPARE_GREATERTHAN, AddToOffset(context, *call.start_expr, 1));
    }
}

/// Returns the offset of the RANGE bound `key + offset` or `key - offset`, or NULL if it is not a constant.
Value EvaluateRangeOffset(duckdb::ClientContext& context, const duckdb::Expression& bound) {
    if (const auto* cast = dynamic_cast<const BoundCastExpression*>(&bound)) {
        return EvaluateRangeOffset(context, *cast->child);
    }
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&bound);
    Value offset;
    return call != nullptr && call->children.size() == 2 && call->children[1]->IsFoldable() &&
                   duckdb::ExpressionExecutor::TryEvaluateScalar(context, *call->children[1], offset)
               ? offset
               : Value();
}

bool CanInvertRangeFrame(duckdb::ClientContext& context, const BoundWindowExpression& call) {
    if (call.start != call.end || (call.start != EXPR_PRECEDING_RANGE && call.start != EXPR_FOLLOWING_RANGE)) {
        return false;
    }
    const bool is_preceding = call.start == EXPR_PRECEDING_RANGE;
    const Value near = EvaluateRangeOffset(context, is_preceding ? *call.end_expr : *call.start_expr);
    const Value far = EvaluateRangeOffset(context, is_preceding ? *call.start_expr : *call.end_expr);
    if (near.IsNull() || far.IsNull() || near.type() != far.type()) {
        return true;
    }
    if (near.type().id() != LogicalTypeId::INTERVAL) {
        return near > far;
    }
    // The lengths of months and days vary.
    const auto near_interval = near.GetValue<duckdb::interval_t>();
    const auto far_interval = far.GetValue<duckdb::interval_t>();
    return near_interval.months > far_interval.months || near_interval.days > far_interval.days ||
           near_interval.micros > far_interval.micros;
}

/// Adds a copy of the call `column` of `window` with an empty frame. Returns the expression that selects its result for
/// the rows whose RANGE frame is inverted, and gives those rows a regular frame in the original call.
ExpressionPointer BuildEmptyFrameCase(duckdb::LogicalOperator& window, duckdb::ColumnBinding column) {
    auto& call = window.expressions[column.column_index]->Cast<BoundWindowExpression>();
    const auto comparison = call.orders[0].type == duckdb::OrderType::ASCENDING ? ExpressionType::COMPARE_LESSTHAN
                                                                                : ExpressionType::COMPARE_GREATERTHAN;
    auto is_inverted = MakeComparison(comparison, call.end_expr->Copy(), call.start_expr->Copy());
    ClampOffset(call.end_expr, comparison, call.start_expr->Copy());

    auto empty_result = MakeColumnReference(call.return_type, {column.table_index, window.expressions.size()});
    window.expressions.push_back(call.Copy());
    auto& copy = window.expressions.back()->Cast<BoundWindowExpression>();
    copy.start = copy.end = EXPR_FOLLOWING_ROWS;
    copy.start_expr = MakeConstant(Value::BIGINT(1));
    copy.end_expr = MakeConstant(Value::BIGINT(0));
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(is_inverted), std::move(empty_result),
                                                          MakeColumnReference(call.return_type, column));
}

/// A bound that is NULL selects the first or the last peer of the current row.
void IncludePeers(ExpressionPointer& bound, const duckdb::Expression& key) {
    auto differs = MakeComparison(ExpressionType::COMPARE_NOTEQUAL, bound->Copy(), key.Copy());
    bound = MakeValueOrNull(std::move(differs), std::move(bound));
}

void CorrectAggregate(BoundWindowExpression& call) {
    const std::string& name = call.aggregate->name;
    // Without its own window function, an aggregate reads the frame through a segment tree.
    if (name == "mad" && call.exclude_clause != duckdb::WindowExcludeMode::NO_OTHER) {
        call.aggregate->window = nullptr;
    }
    if (name == "mode" && !call.arg_orders.empty()) {
        // DuckDB removes an argument order that is a prefix of the window's.
        call.arg_orders.emplace(call.arg_orders.begin(), duckdb::OrderType::ASCENDING,
                                duckdb::OrderByNullType::NULLS_LAST, MakeConstant(Value::UTINYINT(0)));
    }
}

void ConvertToNthValue(BoundWindowExpression& call) {
    call.type = ExpressionType::WINDOW_NTH_VALUE;
    call.children.push_back(MakeConstant(Value::BIGINT(1)));
}

/// Returns true if the rows of `node` can reach its parent through more than one pipeline.
bool HasSeveralPipelines(const duckdb::LogicalOperator& node) {
    using enum duckdb::LogicalOperatorType;
    if (node.type == LOGICAL_ORDER_BY || node.type == LOGICAL_TOP_N || node.type == LOGICAL_AGGREGATE_AND_GROUP_BY) {
        return false;
    }
    const auto* join = dynamic_cast<const duckdb::LogicalJoin*>(&node);
    const bool is_worker_join = node.type == LOGICAL_EXTENSION_OPERATOR && node.children.size() == 2;
    return node.type == LOGICAL_UNION || is_worker_join ||
           (join != nullptr && duckdb::IsRightOuterJoin(join->join_type)) ||
           std::ranges::any_of(node.children, [](const auto& child) { return HasSeveralPipelines(*child); });
}

/// The streaming operator accepts neither nth_value nor these options, which have no effect on their calls.
void DisableStreaming(BoundWindowExpression& call) {
    if (call.type == ExpressionType::WINDOW_FIRST_VALUE) {
        ConvertToNthValue(call);
    } else if (call.type == ExpressionType::WINDOW_LAG || call.type == ExpressionType::WINDOW_LEAD) {
        call.exclude_clause = duckdb::WindowExcludeMode::CURRENT_ROW;
    } else if (call.type == ExpressionType::WINDOW_AGGREGATE && call.end == CURRENT_ROW_ROWS) {
        call.ignore_nulls = true;
    }
}

/// The streaming operator compares the offset's absolute value with its buffer's size, which overflows for this one.
bool HasMinimumOffset(duckdb::ClientContext& context, const BoundWindowExpression& call) {
    duckdb::Value offset;
    return call.offset_expr && call.offset_expr->IsFoldable() &&
           duckdb::ExpressionExecutor::TryEvaluateScalar(context, *call.offset_expr, offset) &&
           duckdb::Value::NotDistinctFrom(offset, duckdb::Value::BIGINT(INT64_MIN));
}

void CorrectCall(duckdb::ClientContext& context, BoundWindowExpression& call) {
    if (HasMinimumOffset(context, call)) {
        DisableStreaming(call);
    }
    if (call.aggregate) {
        CorrectAggregate(call);
    }
    if (call.start_expr || call.end_expr) {
        call.expr_stats.clear();
    }
    CorrectCountedFrame(context, call);
    if (call.start == EXPR_FOLLOWING_RANGE) {
        IncludePeers(call.start_expr, *call.orders[0].expression);
    }
    if (call.end == EXPR_PRECEDING_RANGE) {
        IncludePeers(call.end_expr, *call.orders[0].expression);
    }
    if (call.type == ExpressionType::WINDOW_FIRST_VALUE && call.partitions.empty() && call.orders.empty() &&
        call.arg_orders.empty() && (call.start != UNBOUNDED_PRECEDING || call.end_expr)) {
        ConvertToNthValue(call);
    }
}

using CallVisitor =
    std::function<void(duckdb::LogicalOperator& window, duckdb::ColumnBinding column, BoundWindowExpression& call)>;

/// Skips the calls that `visit` adds.
void VisitWindowCalls(duckdb::LogicalOperator& plan, const CallVisitor& visit) {
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        const size_t call_count =
            node.type == duckdb::LogicalOperatorType::LOGICAL_WINDOW ? node.expressions.size() : 0;
        for (size_t index = 0; index < call_count; ++index) {
            visit(node, {node.GetTableIndex()[0], index}, node.expressions[index]->Cast<BoundWindowExpression>());
        }
    });
}

void ReplaceResults(duckdb::LogicalOperator& plan, const duckdb::column_binding_map_t<ExpressionPointer>& results) {
    if (results.empty()) {
        return;
    }
    RewriteSubexpressions(plan, [&](ExpressionPointer& expression) {
        if (const auto column = GetReferencedBinding(*expression); column && results.contains(*column)) {
            expression = results.at(*column)->Copy();
        }
    });
}

}  // namespace

void CorrectWindowFrames(const PassContext& context, OperatorPointer& plan) {
    VisitWindowCalls(*plan, [&](duckdb::LogicalOperator&, duckdb::ColumnBinding, BoundWindowExpression& call) {
        CorrectCall(context.client, call);
    });
}

void EmptyInvertedRangeFrames(const PassContext& context, OperatorPointer& plan) {
    duckdb::column_binding_map_t<ExpressionPointer> results;
    VisitWindowCalls(
        *plan, [&](duckdb::LogicalOperator& window, duckdb::ColumnBinding column, const BoundWindowExpression& call) {
            if (CanInvertRangeFrame(context.client, call)) {
                results[column] = BuildEmptyFrameCase(window, column);
            }
        });
    ReplaceResults(*plan, results);
}

void DisableRestartedStreaming(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitWindowCalls(*plan, [](duckdb::LogicalOperator& window, duckdb::ColumnBinding, BoundWindowExpression& call) {
        if (call.partitions.empty() && call.orders.empty() && call.arg_orders.empty() &&
            HasSeveralPipelines(*window.children[0])) {
            DisableStreaming(call);
        }
    });
}

void CorrectFillCalls(const PassContext& context, OperatorPointer& plan) {
    duckdb::column_binding_map_t<ExpressionPointer> results;
    VisitWindowCalls(
        *plan, [&](duckdb::LogicalOperator& window, duckdb::ColumnBinding column, const BoundWindowExpression& call) {
            if (IsIntegerFillCall(call)) {
                results[column] = BuildFillResult(context.client, window, column);
            }
        });
    ReplaceResults(*plan, results);
}

}  // namespace splitplan
