#include "plan/determinism.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_distinct.hpp>
#include <duckdb/planner/operator/logical_join.hpp>
#include <duckdb/planner/operator/logical_top_n.hpp>

#include <algorithm>
#include <set>
#include <string_view>

#include <duckdb/planner/operator/logical_set_operation.hpp>
#include "plan/plan_builder.hpp"
#include "plan/subexpressions.hpp"
#include "plan/value_summaries.hpp"

namespace splitplan {
namespace {

using duckdb::ExpressionType;

/// Intervals such as 1 month and 30 days compare equal, so the row order decides which of them represents both.
bool ContainsInterval(const duckdb::LogicalType& type) {
    return duckdb::TypeVisitor::Contains(type, duckdb::LogicalTypeId::INTERVAL);
}

bool IsOrderIndependent(const std::string& function_name, const ExpressionList& arguments, bool is_distinct) {
    static const std::set<std::string_view> kExactFunctions = {
        "count",   "count_star", "count_if", "countif", "min",      "max",           "bool_and",     "bool_or",
        "bit_and", "bit_or",     "bit_xor",  "median",  "quantile", "quantile_cont", "quantile_disc"};
    static const std::set<std::string_view> kSummingFunctions = {"sum", "sum_no_overflow", "avg", "mean"};
    if (arguments.size() > 1) {
        return false;  // A collated min or max has a second argument, and ties between different strings.
    }
    if (!arguments.empty() && ContainsInterval(arguments[0]->return_type)) {
        return function_name == "count" || (kSummingFunctions.contains(function_name) && !is_distinct);
    }
    return kExactFunctions.contains(function_name) || FindSummaryFunctions(function_name) != nullptr ||
           (kSummingFunctions.contains(function_name) && !arguments[0]->return_type.IsFloating());
}

bool DependsOnPeerOrder(duckdb::WindowBoundary boundary) {
    return boundary == duckdb::WindowBoundary::CURRENT_ROW_ROWS ||
           boundary == duckdb::WindowBoundary::EXPR_PRECEDING_ROWS ||
           boundary == duckdb::WindowBoundary::EXPR_FOLLOWING_ROWS;
}

bool IsDeterministicWindow(const duckdb::BoundWindowExpression& window) {
    switch (window.GetExpressionType()) {
        case ExpressionType::WINDOW_RANK:
        case ExpressionType::WINDOW_RANK_DENSE:
        case ExpressionType::WINDOW_PERCENT_RANK:
        case ExpressionType::WINDOW_CUME_DIST:
            return window.arg_orders.empty();
        case ExpressionType::WINDOW_AGGREGATE:
            return IsOrderIndependent(window.aggregate->name, window.children, window.distinct) &&
                   !DependsOnPeerOrder(window.start) && !DependsOnPeerOrder(window.end);
        default:
            return false;
    }
}

/// DuckDB labels a conversion to TIMETZ as consistent, but it reads today's UTC offset.
bool ReadsClock(const duckdb::Expression& expression) {
    if (const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression)) {
        return ReadsCurrentTime(*call) || call->return_type.id() == duckdb::LogicalTypeId::TIME_TZ;
    }
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_CAST &&
           duckdb::TypeVisitor::Contains(expression.return_type, duckdb::LogicalTypeId::TIME_TZ);
}

bool IsDeterministicExpression(const duckdb::Expression& expression) {
    if (ReadsClock(expression)) {
        return false;
    }
    if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_AGGREGATE) {
        const auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
        return IsOrderIndependent(aggregate.function.name, aggregate.children, aggregate.IsDistinct());
    }
    return expression.GetExpressionClass() != duckdb::ExpressionClass::BOUND_WINDOW ||
           IsDeterministicWindow(expression.Cast<duckdb::BoundWindowExpression>());
}

/// Returns true if every output column of `node` is one of its keys, so that rows with equal keys are identical.
template <typename Keys, typename GetExpression>
bool AreAllColumnsKeys(duckdb::LogicalOperator& node, const Keys& keys, GetExpression get_expression) {
    return std::ranges::all_of(node.GetColumnBindings(), [&](const auto& binding) {
        return std::ranges::any_of(
            keys,
            [&](const auto& key) {
                return GetReferencedBinding(*key) == binding && !ContainsInterval(key->return_type);
            },
            get_expression);
    });
}

/// Returns true if `node` outputs one of several rows that can differ in intervals that compare equal.
bool MergesEqualIntervals(duckdb::LogicalOperator& node) {
    if (const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node)) {
        return std::ranges::any_of(aggregate->groups, ContainsInterval, &duckdb::Expression::return_type);
    }
    const auto* operation = dynamic_cast<duckdb::LogicalSetOperation*>(&node);
    return operation != nullptr && (node.type != duckdb::LogicalOperatorType::LOGICAL_UNION || !operation->setop_all) &&
           std::ranges::any_of(node.types, ContainsInterval);
}

bool IsOrderIndependentOperator(duckdb::LogicalOperator& node) {
    using enum duckdb::LogicalOperatorType;
    static const std::set<duckdb::LogicalOperatorType> kOrderIndependentTypes = {LOGICAL_PROJECTION,
                                                                                 LOGICAL_FILTER,
                                                                                 LOGICAL_AGGREGATE_AND_GROUP_BY,
                                                                                 LOGICAL_WINDOW,
                                                                                 LOGICAL_UNNEST,
                                                                                 LOGICAL_ORDER_BY,
                                                                                 LOGICAL_COMPARISON_JOIN,
                                                                                 LOGICAL_DELIM_JOIN,
                                                                                 LOGICAL_ANY_JOIN,
                                                                                 LOGICAL_CROSS_PRODUCT,
                                                                                 LOGICAL_UNION,
                                                                                 LOGICAL_EXCEPT,
                                                                                 LOGICAL_INTERSECT,
                                                                                 LOGICAL_MATERIALIZED_CTE,
                                                                                 LOGICAL_CTE_REF,
                                                                                 LOGICAL_DELIM_GET,
                                                                                 LOGICAL_CHUNK_GET,
                                                                                 LOGICAL_EXPRESSION_GET,
                                                                                 LOGICAL_DUMMY_SCAN,
                                                                                 LOGICAL_EMPTY_RESULT,
                                                                                 LOGICAL_EXTENSION_OPERATOR};
    if (node.type == LOGICAL_DISTINCT) {
        return AreAllColumnsKeys(node, node.Cast<duckdb::LogicalDistinct>().distinct_targets, std::identity());
    }
    if (node.type == LOGICAL_TOP_N) {
        return AreAllColumnsKeys(node, node.Cast<duckdb::LogicalTopN>().orders, &duckdb::BoundOrderByNode::expression);
    }
    // A single join returns an arbitrary match if scalar_subquery_error_on_multiple_rows is off.
    const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node);
    return kOrderIndependentTypes.contains(node.type) && !MergesEqualIntervals(node) &&
           (join == nullptr || join->join_type != duckdb::JoinType::SINGLE);
}

/// Returns true if `node` aggregates the one row of an ungrouped aggregate, as DuckDB does for a scalar subquery.
bool AggregatesOneRow(const duckdb::LogicalOperator& node) {
    if (node.type != duckdb::LogicalOperatorType::LOGICAL_AGGREGATE_AND_GROUP_BY) {
        return false;
    }
    const duckdb::LogicalOperator* input = &node;
    do {
        input = input->children.empty() ? nullptr : input->children[0].get();
    } while (input != nullptr && input->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION);
    const auto* aggregate = dynamic_cast<const duckdb::LogicalAggregate*>(input);
    return aggregate != nullptr && aggregate->groups.empty() && aggregate->grouping_sets.size() <= 1;
}

}  // namespace

bool ReadsCurrentTime(const duckdb::Expression& node) {
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&node);
    return call != nullptr && (call->function.name.starts_with("current_localtime") ||
                               (call->function.name == "age" && call->children.size() == 1));
}

bool IsDeterministicOperator(duckdb::LogicalOperator& node) {
    bool is_deterministic = IsOrderIndependentOperator(node) && !HasVolatileExpression(node);
    ForEachSubexpression(node, [&](duckdb::Expression& expression) {
        const auto* call = dynamic_cast<const duckdb::BoundAggregateExpression*>(&expression);
        const bool selects_only_row = call != nullptr && call->function.name == "first" && AggregatesOneRow(node);
        is_deterministic = is_deterministic && (selects_only_row || IsDeterministicExpression(expression));
    });
    return is_deterministic;
}

bool IsDeterministic(duckdb::LogicalOperator& plan) {
    return !ContainsOperator(plan, std::not_fn(IsDeterministicOperator));
}

bool IsVolatile(const duckdb::Expression& expression) {
    bool is_volatile = false;
    ForEachSubexpression(const_cast<duckdb::Expression&>(expression), [&](const duckdb::Expression& node) {
        const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&node);
        is_volatile |= call != nullptr && call->function.stability == duckdb::FunctionStability::VOLATILE &&
                       call->function.name != "error";
    });
    return is_volatile;
}

bool HasVolatileExpression(duckdb::LogicalOperator& node) {
    bool is_volatile = false;
    ForEachSubexpression(node, [&](duckdb::Expression& expression) {
        if (expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION) {
            const auto& function = expression.Cast<duckdb::BoundFunctionExpression>().function;
            is_volatile = is_volatile ||
                          (function.stability != duckdb::FunctionStability::CONSISTENT && function.name != "error");
        }
    });
    return is_volatile;
}

}  // namespace splitplan
