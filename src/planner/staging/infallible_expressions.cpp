#include "planner/staging/infallible_expressions.hpp"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <cmath>

#include "planner/placement/deferred_errors.hpp"
#include "planner/staging/column_lineage.hpp"
#include "planner/staging/scan_constraints.hpp"

namespace splitplan::staging {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::LogicalTypeId;

bool IsSignedExactType(const duckdb::LogicalType& type) {
    return type.id() == LogicalTypeId::DECIMAL || (type.IsIntegral() && !type.IsUnsigned());
}

class OverflowChecker {
public:
    OverflowChecker(const StagePlannerOptions& options, duckdb::LogicalOperator& input)
        : options_(options), input_(input) {}

    /// Returns a bound on the absolute value of `expression`, if it is exact arithmetic that cannot overflow.
    [[nodiscard]] std::optional<double> FindMagnitude(const Expression& expression) const {
        constexpr double kRoundingMargin = 2;
        if (!IsSignedExactType(expression.return_type)) {
            return std::nullopt;
        }
        const auto magnitude = ComputeMagnitude(expression);
        const auto maximum = duckdb::Value::MaximumValue(expression.return_type).GetValue<double>();
        return magnitude && *magnitude * kRoundingMargin < maximum ? magnitude : std::nullopt;
    }

private:
    [[nodiscard]] std::optional<double> ComputeMagnitude(const Expression& expression) const {
        if (const auto binding = GetReferencedBinding(expression)) {
            return FindColumnMagnitude(*binding);
        }
        if (const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression)) {
            return constant->value.IsNull() ? 0 : std::abs(constant->value.GetValue<double>());
        }
        if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression)) {
            const auto magnitude = FindMagnitude(*cast->child);
            return magnitude ? std::optional(std::ceil(*magnitude)) : std::nullopt;
        }
        const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
        if (call == nullptr || call->children.size() != 2) {
            return std::nullopt;
        }
        const std::string& name = call->function.name;
        const auto left = name == "+" || name == "-" || name == "*" ? FindMagnitude(*call->children[0]) : std::nullopt;
        const auto right = left ? FindMagnitude(*call->children[1]) : std::nullopt;
        if (!left || !right) {
            return std::nullopt;
        }
        return name == "*" ? *left * *right : *left + *right;
    }

    [[nodiscard]] std::optional<double> FindColumnMagnitude(duckdb::ColumnBinding binding) const {
        const auto column = FindLeafColumn(input_, binding);
        if (!column || !options_.find_column_range) {
            return std::nullopt;
        }
        const auto* scan = dynamic_cast<LogicalRemoteScan*>(column->leaf);
        if (scan == nullptr) {
            return std::nullopt;
        }
        const duckdb::LogicalType& type = scan->column_types[column->column_index];
        const auto range = options_.find_column_range(DescribeScan(*scan), scan->column_ids[column->column_index]);
        if (!range.minimum().has_integer() || !range.maximum().has_integer() || !IsSignedExactType(type)) {
            return std::nullopt;
        }
        const int scale = type.id() == LogicalTypeId::DECIMAL ? duckdb::DecimalType::GetScale(type) : 0;
        return std::max(std::abs(static_cast<double>(range.minimum().integer())),
                        std::abs(static_cast<double>(range.maximum().integer()))) /
               std::pow(10, scale);
    }

    const StagePlannerOptions& options_;
    duckdb::LogicalOperator& input_;
};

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

bool IsInfallible(const StagePlannerOptions& options, duckdb::LogicalOperator& input, Expression& expression) {
    if (!IsTotalOperation(expression)) {
        return OverflowChecker(options, input).FindMagnitude(expression).has_value();
    }
    bool is_infallible = true;
    duckdb::ExpressionIterator::EnumerateChildren(
        expression, [&](Expression& child) { is_infallible = is_infallible && IsInfallible(options, input, child); });
    return is_infallible;
}

}  // namespace splitplan::staging
