#include "staging/difference_bounds.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_comparison_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <cmath>
#include <map>

#include "plan/join_properties.hpp"

namespace splitplan {
namespace {

using duckdb::BoundFunctionExpression;
using duckdb::Expression;
using duckdb::LogicalTypeId;
using duckdb::Value;
using enum duckdb::ExpressionType;

/// A value within `tolerance` of `(number(minuend) - number(subtrahend)) / unit`. See ConvertToNumber.
struct Difference {
    Expression* minuend = nullptr;
    Expression* subtrahend = nullptr;
    double unit = 1;
    double tolerance = 0;
    bool counts_seconds = false;
    bool is_absolute = false;
};

std::optional<Difference> MatchDateDiff(BoundFunctionExpression& call) {
    static const std::map<std::string, double> kUnitSeconds = {
        {"second", 1}, {"minute", 60}, {"hour", 3600}, {"day", 86400}};
    const auto* part = dynamic_cast<duckdb::BoundConstantExpression*>(call.children[0].get());
    const auto unit = kUnitSeconds.find(part != nullptr ? duckdb::StringUtil::Lower(part->value.ToString()) : "");
    const auto type = call.children[1]->return_type.id();
    if (unit == kUnitSeconds.end() || (type != LogicalTypeId::DATE && type != LogicalTypeId::TIMESTAMP)) {
        return std::nullopt;
    }
    // It counts boundaries, and truncation toward 1970 can omit one on each side.
    return Difference{.minuend = call.children[2].get(),
                      .subtrahend = call.children[1].get(),
                      .unit = unit->second,
                      .tolerance = 2,
                      .counts_seconds = true};
}

std::optional<Difference> MatchDifference(Expression& expression) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) {
        const bool is_exact = cast->return_type.IsIntegral() && cast->child->return_type.IsIntegral();
        return is_exact ? MatchDifference(*cast->child) : std::nullopt;
    }
    auto* call = dynamic_cast<BoundFunctionExpression*>(&expression);
    if (call == nullptr) {
        return std::nullopt;
    }
    const std::string& name = call->function.name;
    if (name == "abs" || name == "normalized_interval") {
        auto difference = MatchDifference(*call->children[0]);
        if (difference && name == "abs") {
            difference->is_absolute = true;
        }
        return difference;
    }
    if (name == "date_diff" || name == "datediff") {
        return MatchDateDiff(*call);
    }
    if (name != "-" || call->children.size() != 2 ||
        call->children[0]->return_type.id() != call->children[1]->return_type.id()) {
        return std::nullopt;
    }
    // The difference of floating-point values can be NaN, and that of TIMESTAMPTZ values depends on the time zone.
    const auto& type = call->children[0]->return_type;
    const bool is_timestamp = type.id() == LogicalTypeId::TIMESTAMP;
    if (!is_timestamp && type.id() != LogicalTypeId::DATE && (!type.IsNumeric() || type.IsFloating())) {
        return std::nullopt;
    }
    return Difference{
        .minuend = call->children[0].get(), .subtrahend = call->children[1].get(), .counts_seconds = is_timestamp};
}

/// Returns the seconds of an interval, if its fields have one sign.
std::optional<double> GetLimit(const Expression& expression) {
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression);
    if (constant == nullptr || constant->value.IsNull()) {
        return std::nullopt;
    }
    if (constant->value.type().id() != LogicalTypeId::INTERVAL) {
        return constant->value.GetValue<double>();
    }
    const auto [months, days, micros] = constant->value.GetValue<duckdb::interval_t>();
    if ((months < 0 || days < 0 || micros < 0) && (months > 0 || days > 0 || micros > 0)) {
        return std::nullopt;
    }
    const double day_count = (static_cast<double>(months) * duckdb::Interval::DAYS_PER_MONTH) + days;
    return (day_count * duckdb::Interval::SECS_PER_DAY) +
           (static_cast<double>(micros) / duckdb::Interval::MICROS_PER_SEC);
}

/// Returns the seconds since 1970 if the difference counts seconds, otherwise the days of a date or the value itself.
ExpressionPointer ConvertToNumber(duckdb::ClientContext& context, const Difference& difference,
                                  const Expression& operand) {
    auto number = operand.Copy();
    if (difference.counts_seconds) {
        number = BindScalarCall(context, "epoch", MakeExpressionList(std::move(number)));
    } else if (operand.return_type.id() == LogicalTypeId::DATE) {
        number = BindScalarCall(context, "-",
                                MakeExpressionList(std::move(number), MakeConstant(Value::DATE(duckdb::date_t(0)))));
    }
    return duckdb::BoundCastExpression::AddCastToType(context, std::move(number), LogicalTypeId::DOUBLE);
}

/// `direction` is 1 for an upper limit on the difference, and -1 for a lower one.
duckdb::JoinCondition MakeBound(duckdb::ClientContext& context, const Difference& difference, double limit,
                                double direction) {
    constexpr double kRelativeMargin = 1e-12;
    const auto call = [&](const std::string& name, ExpressionPointer left, ExpressionPointer right) {
        return BindScalarCall(context, name, MakeExpressionList(std::move(left), std::move(right)));
    };
    const double offset =
        (limit + (direction * (difference.tolerance + (std::abs(limit) * kRelativeMargin)))) * difference.unit;
    auto number = ConvertToNumber(context, difference, *difference.subtrahend);
    auto margin = call("*", BindScalarCall(context, "abs", MakeExpressionList(number->Copy())),
                       MakeConstant(Value::DOUBLE(direction * kRelativeMargin)));
    return MakeJoinCondition(
        direction > 0 ? COMPARE_LESSTHANOREQUALTO : COMPARE_GREATERTHANOREQUALTO,
        ConvertToNumber(context, difference, *difference.minuend),
        call("+", call("+", std::move(number), MakeConstant(Value::DOUBLE(offset))), std::move(margin)));
}

}  // namespace

duckdb::vector<duckdb::JoinCondition> DeriveDifferenceBounds(duckdb::ClientContext& context, const JoinSides& sides,
                                                             Expression& predicate) {
    auto* comparison = dynamic_cast<duckdb::BoundComparisonExpression*>(&predicate);
    const auto difference = comparison != nullptr ? MatchDifference(*comparison->left) : std::nullopt;
    const auto limit = difference ? GetLimit(*comparison->right) : std::nullopt;
    if (!difference || !limit || CanFail(*difference->minuend) || CanFail(*difference->subtrahend)) {
        return {};
    }
    const auto minuend_side = sides.FindOnlySide(*difference->minuend);
    if (!minuend_side || sides.FindOnlySide(*difference->subtrahend) != 1 - *minuend_side) {
        return {};
    }
    const auto type = predicate.type;
    const bool has_upper_limit = type == COMPARE_EQUAL || type == COMPARE_LESSTHAN || type == COMPARE_LESSTHANOREQUALTO;
    const bool has_lower_limit =
        type == COMPARE_EQUAL || type == COMPARE_GREATERTHAN || type == COMPARE_GREATERTHANOREQUALTO;
    duckdb::vector<duckdb::JoinCondition> bounds;
    if (has_upper_limit) {
        bounds.push_back(MakeBound(context, *difference, *limit, 1));
    }
    if (difference->is_absolute ? has_upper_limit : has_lower_limit) {
        bounds.push_back(MakeBound(context, *difference, difference->is_absolute ? -*limit : *limit, -1));
    }
    for (auto& bound : bounds) {
        if (minuend_side == kRightSide) {
            std::swap(bound.left, bound.right);
            bound.comparison = duckdb::FlipComparisonExpression(bound.comparison);
        }
    }
    return bounds;
}

}  // namespace splitplan
