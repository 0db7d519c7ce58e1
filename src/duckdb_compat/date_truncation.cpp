#include "duckdb_compat/date_truncation.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/rule/date_trunc_simplification.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>

namespace splitplan {
namespace {

using duckdb::BoundCastExpression;
using duckdb::ExpressionType;
using duckdb::LogicalTypeId;
using duckdb::Value;
using enum duckdb::ExpressionType;

ExpressionPointer MakeConjunction(ExpressionType type, ExpressionPointer left, ExpressionPointer right) {
    return duckdb::make_uniq<duckdb::BoundConjunctionExpression>(type, std::move(left), std::move(right));
}

/// Matches a call of date_trunc, which can be cast between DATE and TIMESTAMP.
duckdb::BoundFunctionExpression* MatchTruncation(duckdb::Expression& expression) {
    if (auto* cast = dynamic_cast<BoundCastExpression*>(&expression)) {
        const auto has_no_zone = [](const duckdb::LogicalType& type) {
            return type.id() == LogicalTypeId::DATE || type.id() == LogicalTypeId::TIMESTAMP;
        };
        return has_no_zone(cast->return_type) && has_no_zone(cast->child->return_type) ? MatchTruncation(*cast->child)
                                                                                       : nullptr;
    }
    auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(&expression);
    return call != nullptr && (call->function.name == "date_trunc" || call->function.name == "datetrunc") ? call
                                                                                                          : nullptr;
}

/// Matches the cast that the binder adds to a string literal. An explicit cast has a query_location of its own.
BoundCastExpression* MatchImplicitLiteralCast(duckdb::Expression& expression) {
    auto* cast = dynamic_cast<BoundCastExpression*>(&expression);
    return cast != nullptr && cast->child->type == VALUE_CONSTANT &&
                   cast->child->return_type.id() == LogicalTypeId::VARCHAR &&
                   cast->GetQueryLocation() == cast->child->GetQueryLocation()
               ? cast
               : nullptr;
}

/// date_trunc returns a DATE for units from a day up, so a string literal that it is compared with loses its time.
void PreserveLiteralTimes(duckdb::ClientContext& context, duckdb::Expression& comparison) {
    bool has_truncation = false;
    bool has_literal_time = false;
    duckdb::ExpressionIterator::EnumerateChildren(comparison, [&](duckdb::Expression& operand) {
        if (operand.return_type.id() != LogicalTypeId::DATE) {
            return;
        }
        has_truncation |= operand.type == BOUND_FUNCTION && MatchTruncation(operand) != nullptr;
        if (const auto* cast = MatchImplicitLiteralCast(operand)) {
            has_literal_time |= cast->child->ToString().find(':') != std::string::npos;
        }
    });
    if (has_truncation && has_literal_time) {
        duckdb::ExpressionIterator::EnumerateChildren(comparison, [&](ExpressionPointer& operand) {
            auto* cast = MatchImplicitLiteralCast(*operand);
            operand = BoundCastExpression::AddCastToType(context, std::move(cast != nullptr ? cast->child : operand),
                                                         LogicalTypeId::TIMESTAMP);
        });
    }
}

/// Translates comparisons of `truncation`, which MatchTruncation accepts, with `constant` into ranges of its column.
class RangeBuilder {
public:
    RangeBuilder(duckdb::ClientContext& context, duckdb::Expression& truncation, const duckdb::Expression& constant)
        : context_(context),
          truncation_(truncation),
          unit_(*MatchTruncation(truncation)->children[0]),
          column_(*MatchTruncation(truncation)->children[1]),
          constant_(EvaluateAs(constant.Copy(), constant.return_type)) {}

    /// Returns null if no equivalent range is known.
    [[nodiscard]] ExpressionPointer BuildRange(ExpressionType comparison) const {
        if (column_.type != BOUND_COLUMN_REF || column_.return_type.id() == LogicalTypeId::INTERVAL ||
            !unit_.IsFoldable() || constant_.IsNull()) {
            return nullptr;
        }
        const auto combine = [](ExpressionType type, ExpressionPointer left, ExpressionPointer right) {
            return left && right ? MakeConjunction(type, std::move(left), std::move(right)) : nullptr;
        };
        switch (comparison) {
            case COMPARE_EQUAL:
                return combine(CONJUNCTION_AND, BuildBound(COMPARE_GREATERTHANOREQUALTO),
                               BuildBound(COMPARE_LESSTHANOREQUALTO));
            case COMPARE_NOTEQUAL:
                return combine(CONJUNCTION_OR, BuildBound(COMPARE_LESSTHAN), BuildBound(COMPARE_GREATERTHAN));
            case COMPARE_NOT_DISTINCT_FROM:
                return combine(CONJUNCTION_AND, BuildRange(COMPARE_EQUAL), MakeIsNotNull(column_.Copy()));
            case COMPARE_DISTINCT_FROM:
                return nullptr;
            default:
                return BuildBound(comparison);
        }
    }

private:
    /// Returns NULL if the evaluation fails.
    [[nodiscard]] Value EvaluateAs(ExpressionPointer expression, const duckdb::LogicalType& type) const {
        Value result;
        expression = BoundCastExpression::AddCastToType(context_, std::move(expression), type);
        return duckdb::ExpressionExecutor::TryEvaluateScalar(context_, *expression, result) ? result : Value(type);
    }

    [[nodiscard]] Value AddInterval(const Value& value, const Value& interval) const {
        return EvaluateAs(
            BindScalarCall(context_, "+", MakeExpressionList(MakeConstant(value), MakeConstant(interval))),
            column_.return_type);
    }

    [[nodiscard]] Value TruncateValue(const Value& value, const duckdb::LogicalType& result_type) const {
        auto copy = truncation_.Copy();
        MatchTruncation(*copy)->children[1] = MakeConstant(value);
        return EvaluateAs(std::move(copy), result_type);
    }

    /// Returns the least column value whose truncation is greater than the constant, or equal if `allows_equal`.
    [[nodiscard]] std::optional<Value> FindBoundary(bool allows_equal) const {
        const auto is_above = [&](const Value& value) { return allows_equal ? value >= constant_ : value > constant_; };
        const auto unit_name = EvaluateAs(unit_.Copy(), LogicalTypeId::VARCHAR).ToString();
        const auto unit_interval = EvaluateAs(MakeConstant("1 " + unit_name), LogicalTypeId::INTERVAL);
        const auto start = EvaluateAs(MakeConstant(constant_), column_.return_type);
        for (const auto& candidate : {start, TruncateValue(AddInterval(start, unit_interval), column_.return_type)}) {
            const auto current = TruncateValue(candidate, constant_.type());
            const auto previous = TruncateValue(AddInterval(candidate, Value::INTERVAL(0, 0, -1)), constant_.type());
            if (!current.IsNull() && !previous.IsNull() && is_above(current) && !is_above(previous)) {
                return candidate;
            }
        }
        return std::nullopt;
    }

    [[nodiscard]] ExpressionPointer BuildBound(ExpressionType inequality) const {
        const auto boundary =
            FindBoundary(inequality == COMPARE_GREATERTHANOREQUALTO || inequality == COMPARE_LESSTHAN);
        if (!boundary) {
            return nullptr;
        }
        const bool is_lower_bound = inequality == COMPARE_GREATERTHANOREQUALTO || inequality == COMPARE_GREATERTHAN;
        const auto compare_column = [&](const Value& bound) {
            return MakeComparison(is_lower_bound ? COMPARE_GREATERTHANOREQUALTO : COMPARE_LESSTHAN, column_.Copy(),
                                  MakeConstant(bound));
        };
        if (column_.return_type.id() != LogicalTypeId::TIMESTAMP_TZ) {
            return compare_column(*boundary);
        }
        // Truncation is not monotonic where a time zone's offset decreases, so rows near the boundary evaluate it.
        const int64_t margin_microseconds = (is_lower_bound ? 1 : -1) * duckdb::Interval::MICROS_PER_DAY;
        const auto outer_bound = AddInterval(*boundary, Value::INTERVAL(0, 0, -margin_microseconds));
        const auto inner_bound = AddInterval(*boundary, Value::INTERVAL(0, 0, margin_microseconds));
        if (outer_bound.IsNull() || inner_bound.IsNull()) {
            return nullptr;
        }
        auto exact_test = MakeComparison(inequality, truncation_.Copy(), MakeConstant(constant_));
        return MakeConjunction(CONJUNCTION_AND, compare_column(outer_bound),
                               MakeConjunction(CONJUNCTION_OR, compare_column(inner_bound), std::move(exact_test)));
    }

    duckdb::ClientContext& context_;
    const duckdb::Expression& truncation_;
    const duckdb::Expression& unit_;
    const duckdb::Expression& column_;
    Value constant_;
};

void RewriteComparisons(duckdb::ClientContext& context, ExpressionPointer& expression) {
    duckdb::ExpressionIterator::EnumerateChildren(
        *expression, [&](ExpressionPointer& child) { RewriteComparisons(context, child); });
    if (auto* call = MatchTruncation(*expression)) {
        call->function.statistics = nullptr;  // It takes the nullability of the unit for that of the result.
    }
    auto* comparison = dynamic_cast<duckdb::BoundComparisonExpression*>(expression.get());
    const auto type = expression->type;
    if (comparison != nullptr || type == COMPARE_IN || type == COMPARE_NOT_IN || type == COMPARE_BETWEEN) {
        PreserveLiteralTimes(context, *expression);
    }
    if (comparison == nullptr) {
        return;
    }
    const bool is_flipped = comparison->left->IsFoldable();
    auto& operand = is_flipped ? *comparison->right : *comparison->left;
    const auto& constant = is_flipped ? *comparison->left : *comparison->right;
    if (MatchTruncation(operand) != nullptr && constant.IsFoldable()) {
        if (auto range = RangeBuilder(context, operand, constant)
                             .BuildRange(is_flipped ? duckdb::FlipComparisonExpression(type) : type)) {
            range->alias = expression->alias;
            expression = std::move(range);
        }
    }
}

}  // namespace

void RewriteDateTruncComparisons(const PassContext& context, OperatorPointer& plan) {
    std::erase_if(context.optimizer->rewriter.rules, [](const auto& rule) {
        return dynamic_cast<duckdb::DateTruncSimplificationRule*>(rule.get()) != nullptr;
    });
    VisitOperators(*plan, [&](duckdb::LogicalOperator& node) {
        duckdb::LogicalOperatorVisitor::EnumerateExpressions(
            node, [&](ExpressionPointer* root) { RewriteComparisons(context.client, *root); });
    });
}

}  // namespace splitplan
