#include "plan/validation/expression_validation.hpp"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <core_functions/aggregate/quantile_helpers.hpp>

#include <algorithm>

#include "bridge/column_layout.hpp"
#include "plan/validation/compression_functions.hpp"
#include "plan/validation/plan_requirement.hpp"

namespace splitplan {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::PhysicalType;

bool IsParameterized(const LogicalType& type) {
    return type.IsNested() || type.id() == LogicalTypeId::DECIMAL || type.id() == LogicalTypeId::ENUM;
}

/// `expected` can be a pattern from a function's signature, such as ANY, ANY[] or DECIMAL without a width.
bool HasLayout(const LogicalType& actual, const LogicalType& expected) {
    if (expected.id() == LogicalTypeId::ANY || expected.id() == LogicalTypeId::TEMPLATE) {
        return true;
    }
    if (expected.id() == LogicalTypeId::UNKNOWN) {  // The parameter of list_slice for an untyped NULL.
        return actual.id() == LogicalTypeId::SQLNULL;
    }
    if (IsParameterized(expected) && !expected.AuxInfo()) {
        return actual.id() == expected.id();
    }
    if (actual.InternalType() != expected.InternalType() ||
        (expected.id() == LogicalTypeId::ENUM && actual != expected)) {
        return false;
    }
    if (expected.id() == LogicalTypeId::ARRAY && !duckdb::ArrayType::IsAnySize(expected) &&
        duckdb::ArrayType::GetSize(actual) != duckdb::ArrayType::GetSize(expected)) {
        return false;
    }
    return std::ranges::equal(GetChildTypes(actual), GetChildTypes(expected), HasLayout);
}

void RequireBoolean(const Expression& expression) { RequireSameLayout(expression.return_type, LogicalTypeId::BOOLEAN); }

void ValidateOperatorExpression(const duckdb::BoundOperatorExpression& expression) {
    const auto& operands = expression.children;
    RequirePlan(!operands.empty(), "an operator has no operand");
    auto operand_type = operands[0]->return_type;
    switch (expression.GetExpressionType()) {
        case ExpressionType::OPERATOR_NOT:
            RequireBoolean(*operands[0]);
            [[fallthrough]];
        case ExpressionType::OPERATOR_IS_NULL:
        case ExpressionType::OPERATOR_IS_NOT_NULL:
        case ExpressionType::COMPARE_IN:
        case ExpressionType::COMPARE_NOT_IN:
            RequireBoolean(expression);
            break;
        case ExpressionType::OPERATOR_COALESCE:
        case ExpressionType::OPERATOR_TRY:
            operand_type = expression.return_type;
            break;
        default:
            RequirePlan(false, "an operator expression has an unknown type");
    }
    for (const auto& operand : operands) {
        RequireSameLayout(operand->return_type, operand_type);
    }
}

void ValidateCase(const duckdb::BoundCaseExpression& expression) {
    for (const auto& check : expression.case_checks) {
        RequireBoolean(*check.when_expr);
        RequireSameLayout(check.then_expr->return_type, expression.return_type);
    }
    RequireSameLayout(expression.else_expr->return_type, expression.return_type);
}

/// A null `scope` stands for the body of a lambda, whose references DuckDB checks when it evaluates them.
void ValidateScalar(const Expression& expression, const ColumnScope* scope);

void ValidateFunction(const duckdb::BoundFunctionExpression& call, const ColumnScope* scope) {
    RequirePlan(scope != nullptr || !IsCompressionFunction(call.function.name), "a lambda calls an internal function");
    const auto* lambda = dynamic_cast<const duckdb::ListLambdaBindData*>(call.bind_info.get());
    if (lambda == nullptr) {
        ValidateArguments(call.function, call.children);
    } else if (lambda->lambda_expr) {
        RequireSameLayout(call.children[0]->return_type, LogicalType::LIST(LogicalTypeId::ANY));
        ValidateScalar(*lambda->lambda_expr, nullptr);
    }
    // Deserialization selects the implementation of decimal arithmetic by the result type alone.
    const auto& name = call.function.name;
    if (call.function.deserialize != nullptr &&
        (name == "+" || name == "-" || name == "*" || name == "add" || name == "subtract" || name == "multiply")) {
        for (const auto& operand : call.children) {
            RequireSameLayout(operand->return_type, call.return_type);
        }
    }
}

void ValidateColumnReference(const duckdb::BoundColumnRefExpression& reference, const ColumnScope* scope) {
    if (scope == nullptr || reference.depth != 0 || !scope->contains(reference.binding)) {
        throw Error(ErrorCode::kInvalidPlan, "the column {} is not in scope", reference.binding.ToString());
    }
    RequirePlan(reference.return_type == scope->at(reference.binding), "a column reference has a wrong type");
}

void ValidateScalar(const Expression& expression, const ColumnScope* scope) {
    ValidateColumnType(expression.return_type);
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](const Expression& child) { ValidateScalar(child, scope); });
    switch (expression.GetExpressionClass()) {
        case ExpressionClass::BOUND_CAST:
        case ExpressionClass::BOUND_CONSTANT:
            break;
        case ExpressionClass::BOUND_COLUMN_REF:
            ValidateColumnReference(expression.Cast<duckdb::BoundColumnRefExpression>(), scope);
            break;
        case ExpressionClass::BOUND_COMPARISON: {
            const auto& comparison = expression.Cast<duckdb::BoundComparisonExpression>();
            ValidateComparison(comparison.GetExpressionType(), *comparison.left, *comparison.right);
            break;
        }
        case ExpressionClass::BOUND_BETWEEN: {
            const auto& between = expression.Cast<duckdb::BoundBetweenExpression>();
            ValidateComparison(between.LowerComparisonType(), *between.input, *between.lower);
            ValidateComparison(between.UpperComparisonType(), *between.input, *between.upper);
            break;
        }
        case ExpressionClass::BOUND_CONJUNCTION:
            RequirePlan(!expression.Cast<duckdb::BoundConjunctionExpression>().children.empty() &&
                            (expression.GetExpressionType() == ExpressionType::CONJUNCTION_AND ||
                             expression.GetExpressionType() == ExpressionType::CONJUNCTION_OR),
                        "a conjunction is malformed");
            duckdb::ExpressionIterator::EnumerateChildren(expression, RequireBoolean);
            break;
        case ExpressionClass::BOUND_OPERATOR:
            ValidateOperatorExpression(expression.Cast<duckdb::BoundOperatorExpression>());
            break;
        case ExpressionClass::BOUND_CASE:
            ValidateCase(expression.Cast<duckdb::BoundCaseExpression>());
            break;
        case ExpressionClass::BOUND_FUNCTION:
            ValidateFunction(expression.Cast<duckdb::BoundFunctionExpression>(), scope);
            break;
        default:
            RequirePlan(scope == nullptr && expression.GetExpressionClass() == ExpressionClass::BOUND_REF,
                        "an expression is not a bound scalar expression");
    }
}

/// DuckDB uses the fractions of a quantile, and their sort order, as array indexes.
void ValidateQuantiles(const duckdb::QuantileBindData& data) {
    RequirePlan(std::ranges::all_of(data.quantiles,
                                    [](const auto& fraction) { return fraction.dbl >= 0 && fraction.dbl <= 1; }) &&
                    data.order.size() == data.quantiles.size() &&
                    std::ranges::all_of(data.order, [&](auto index) { return index < data.order.size(); }),
                "the fractions of a quantile are out of range");
}

void ValidateAggregate(const duckdb::AggregateFunction& function, const ExpressionList& arguments,
                       const duckdb::FunctionData* bind_data) {
    ValidateArguments(function, arguments);
    if (const auto* quantiles = dynamic_cast<const duckdb::QuantileBindData*>(bind_data)) {
        ValidateQuantiles(*quantiles);
    }
}

void ValidateFrameBoundary(const duckdb::BoundWindowExpression& window, duckdb::WindowBoundary boundary,
                           const ExpressionPointer& offset) {
    using enum duckdb::WindowBoundary;
    RequirePlan(boundary > INVALID && boundary <= EXPR_FOLLOWING_GROUPS, "a window frame has an unknown boundary");
    const bool has_offset = boundary >= EXPR_PRECEDING_ROWS && boundary != CURRENT_ROW_GROUPS;
    RequirePlan(has_offset == (offset != nullptr), "a window frame has a missing or superfluous offset");
    if (boundary == EXPR_PRECEDING_RANGE || boundary == EXPR_FOLLOWING_RANGE) {
        RequireSameLayout(offset->return_type, window.orders[0].expression->return_type);
    }
}

void ValidateWindow(const duckdb::BoundWindowExpression& window) {
    ValidateFrameBoundary(window, window.start, window.start_expr);
    ValidateFrameBoundary(window, window.end, window.end_expr);
    if (window.filter_expr) {
        RequireBoolean(*window.filter_expr);
    }
    switch (window.GetExpressionType()) {
        case ExpressionType::WINDOW_AGGREGATE:
            ValidateAggregate(*window.aggregate, window.children, window.bind_info.get());
            RequireSameLayout(window.return_type, window.aggregate->return_type);
            break;
        case ExpressionType::WINDOW_NTILE:
            RequireSameLayout(window.children[0]->return_type, LogicalTypeId::BIGINT);
            [[fallthrough]];
        case ExpressionType::WINDOW_ROW_NUMBER:
        case ExpressionType::WINDOW_RANK:
        case ExpressionType::WINDOW_RANK_DENSE:
            RequireSameLayout(window.return_type, LogicalTypeId::BIGINT);
            break;
        case ExpressionType::WINDOW_PERCENT_RANK:
        case ExpressionType::WINDOW_CUME_DIST:
            RequireSameLayout(window.return_type, LogicalTypeId::DOUBLE);
            break;
        case ExpressionType::WINDOW_FIRST_VALUE:
        case ExpressionType::WINDOW_LAST_VALUE:
        case ExpressionType::WINDOW_NTH_VALUE:
        case ExpressionType::WINDOW_LEAD:
        case ExpressionType::WINDOW_LAG:
        case ExpressionType::WINDOW_FILL:
            RequireSameLayout(window.return_type, window.children[0]->return_type);
            break;
        default:
            RequirePlan(false, "a window function has an unknown type");
    }
}

}  // namespace

void ValidateColumnType(const LogicalType& type) {
    const auto layout = type.InternalType();
    RequirePlan(IsParameterized(type) ? static_cast<bool>(type.AuxInfo())
                                      : duckdb::TypeIsConstantSize(layout) || layout == PhysicalType::VARCHAR,
                "a column has an incomplete type");
    RequirePlan(type.id() != LogicalTypeId::DECIMAL ||
                    duckdb::DecimalType::GetScale(type) <= duckdb::DecimalType::GetWidth(type),
                "the scale of a DECIMAL exceeds its width");
    std::ranges::for_each(GetChildTypes(type), ValidateColumnType);
}

void ValidateScalarExpression(const Expression& expression, const ColumnScope& scope) {
    ValidateScalar(expression, &scope);
}

void ValidatePredicate(const Expression& expression, const ColumnScope& scope) {
    ValidateScalar(expression, &scope);
    RequireBoolean(expression);
}

void ValidateCall(const Expression& expression, ExpressionClass expression_class, const ColumnScope& scope) {
    RequirePlan(expression.GetExpressionClass() == expression_class, "an operator has an expression of a wrong class");
    ValidateColumnType(expression.return_type);
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](const Expression& child) { ValidateScalar(child, &scope); });
    if (expression_class == ExpressionClass::BOUND_WINDOW) {
        ValidateWindow(expression.Cast<duckdb::BoundWindowExpression>());
    } else if (expression_class == ExpressionClass::BOUND_AGGREGATE) {
        const auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
        ValidateAggregate(aggregate.function, aggregate.children, aggregate.bind_info.get());
        if (aggregate.filter) {
            RequireBoolean(*aggregate.filter);
        }
    } else if (const auto& list_type = expression.Cast<duckdb::BoundUnnestExpression>().child->return_type;
               list_type.id() != LogicalTypeId::SQLNULL) {
        RequireSameLayout(list_type, LogicalType::LIST(expression.return_type));
    }
}

void ValidateArguments(const duckdb::BaseScalarFunction& function, const ExpressionList& arguments) {
    // A deserialized quantile lists its fraction as a parameter, although the fraction is in its bind data.
    const size_t parameter_count = function.name.starts_with("quantile") ? 1 : function.arguments.size();
    RequirePlan(arguments.size() == parameter_count || (arguments.size() > parameter_count && function.HasVarArgs()),
                "a function has a wrong number of arguments");
    // Binding removes trailing arguments, except that date_part(['year', 'day'], value) loses its first.
    const size_t first_original_index = function.name == "date_part" || function.name == "datepart" ? 1 : 0;
    for (size_t index = 0; index < arguments.size(); ++index) {
        const auto& type = arguments[index]->return_type;
        RequireSameLayout(type, index < parameter_count ? function.arguments[index] : function.varargs);
        // These types select the overload during deserialization.
        if (first_original_index + index < function.original_arguments.size()) {
            RequireSameLayout(type, function.original_arguments[first_original_index + index]);
        }
    }
}

void ValidateComparison(ExpressionType type, const Expression& left, const Expression& right) {
    RequirePlan((type >= ExpressionType::COMPARE_EQUAL && type <= ExpressionType::COMPARE_GREATERTHANOREQUALTO) ||
                    type == ExpressionType::COMPARE_DISTINCT_FROM || type == ExpressionType::COMPARE_NOT_DISTINCT_FROM,
                "a comparison has an unknown type");
    RequireSameLayout(right.return_type, left.return_type);
}

void RequireSameLayout(const LogicalType& actual, const LogicalType& expected) {
    if (!HasLayout(actual, expected)) {
        throw Error(ErrorCode::kInvalidPlan, "an expression of type {} is used as {}", actual.ToString(),
                    expected.ToString());
    }
}

}  // namespace splitplan
