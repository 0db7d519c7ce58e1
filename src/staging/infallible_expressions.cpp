#include "staging/infallible_expressions.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <cmath>

#include "bridge/column_bounds.hpp"
#include "plan/deferred_errors.hpp"
#include "pruning/scan_constraints.hpp"

namespace splitplan::staging {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalTypeId;

bool IsSignedNumber(const duckdb::LogicalType& type) {
    return type.id() == LogicalTypeId::DECIMAL || type.id() == LogicalTypeId::DOUBLE ||
           (type.IsIntegral() && !type.IsUnsigned());
}

std::optional<double> ComputeMagnitude(const Expression& expression, const ColumnMagnitudes& find_column_magnitude) {
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&expression)) {
        return find_column_magnitude(*column);
    }
    if (const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression)) {
        return constant->value.IsNull() ? 0 : std::abs(constant->value.GetValue<double>());
    }
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression)) {
        const auto magnitude = FindMagnitude(*cast->child, find_column_magnitude);
        return magnitude ? std::optional(std::ceil(*magnitude)) : std::nullopt;
    }
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    if (call == nullptr || call->children.size() != 2) {
        return std::nullopt;
    }
    const std::string& name = call->function.name;
    const bool divides_by_constant = name == "/" && call->children[1]->type == duckdb::ExpressionType::VALUE_CONSTANT;
    const auto left = name == "+" || name == "-" || name == "*" || divides_by_constant
                          ? FindMagnitude(*call->children[0], find_column_magnitude)
                          : std::nullopt;
    const auto right = left ? FindMagnitude(*call->children[1], find_column_magnitude) : std::nullopt;
    if (!left || !right) {
        return std::nullopt;
    }
    if (divides_by_constant) {
        return *right > 0 ? std::optional(*left / *right) : std::nullopt;
    }
    return name == "*" ? *left * *right : *left + *right;
}

/// Returns true if the root of `expression` succeeds on any operands.
bool IsTotalOperation(Expression& expression) {
    switch (expression.GetExpressionClass()) {
        case ExpressionClass::BOUND_CAST: {
            const duckdb::LogicalType& source = expression.Cast<duckdb::BoundCastExpression>().child->return_type;
            return source.IsNumeric() && expression.return_type.id() == LogicalTypeId::DOUBLE;
        }
        case ExpressionClass::BOUND_FUNCTION:
            return expression.Cast<duckdb::BoundFunctionExpression>().function.errors ==
                       duckdb::FunctionErrors::CANNOT_ERROR &&
                   !FindFallibleFunction(expression);
        default:
            return true;
    }
}

}  // namespace

std::optional<double> FindMagnitude(const Expression& expression, const ColumnMagnitudes& find_column_magnitude) {
    constexpr double kRoundingMargin = 2;
    if (!IsSignedNumber(expression.return_type)) {
        return std::nullopt;
    }
    const auto magnitude = ComputeMagnitude(expression, find_column_magnitude);
    const double maximum = GetReferencedBinding(expression)
                               ? INFINITY
                               : duckdb::Value::MaximumValue(expression.return_type).GetValue<double>();
    return magnitude && *magnitude * kRoundingMargin < maximum ? magnitude : std::nullopt;
}

std::optional<double> FindStoredMagnitude(const StagePlannerOptions& options, const LeafColumn& column) {
    const auto* scan = dynamic_cast<LogicalRemoteScan*>(column.leaf);
    if (scan == nullptr || !options.find_column_range) {
        return std::nullopt;
    }
    const duckdb::LogicalType& type = scan->column_types[column.column_index];
    const auto range = options.find_column_range(pruning::DescribeScan(*scan), scan->column_ids[column.column_index]);
    if (!range.minimum().has_integer() || !range.maximum().has_integer() || !IsSignedNumber(type)) {
        return std::nullopt;
    }
    const auto get_magnitude = [&](const proto::Bound& bound) {
        return std::abs(MapFromInteger(bound.integer(), type).GetValue<double>());
    };
    // std::max returns its first argument if that is NaN.
    return std::max(get_magnitude(range.maximum()), get_magnitude(range.minimum()));
}

bool IsInfallible(const StagePlannerOptions& options, duckdb::LogicalOperator& input, Expression& expression) {
    if (!IsTotalOperation(expression)) {
        const auto find_column_magnitude = [&](const duckdb::BoundColumnRefExpression& reference) {
            const auto column = FindLeafColumn(input, reference.binding);
            return column ? FindStoredMagnitude(options, *column) : std::nullopt;
        };
        return FindMagnitude(expression, find_column_magnitude).has_value();
    }
    bool is_infallible = true;
    duckdb::ExpressionIterator::EnumerateChildren(
        expression, [&](Expression& child) { is_infallible = is_infallible && IsInfallible(options, input, child); });
    return is_infallible;
}

}  // namespace splitplan::staging
