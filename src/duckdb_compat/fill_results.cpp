#include "duckdb_compat/fill_results.hpp"

#include <duckdb/common/types/decimal.hpp>
#include <duckdb/planner/expression/bound_case_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "plan/monotonic_calls.hpp"

namespace splitplan {
namespace {

using duckdb::BoundWindowExpression;
using duckdb::ExpressionType;
using duckdb::LogicalTypeId;
using duckdb::Value;

ExpressionPointer MakeCase(ExpressionPointer condition, ExpressionPointer value, ExpressionPointer else_value) {
    return duckdb::make_uniq<duckdb::BoundCaseExpression>(std::move(condition), std::move(value),
                                                          std::move(else_value));
}

void ReverseSortKey(BoundWindowExpression& call) {
    using enum duckdb::OrderType;
    auto& order = call.arg_orders.empty() ? call.orders[0] : call.arg_orders[0];
    order.type = order.type == DESCENDING ? ASCENDING : DESCENDING;
}

/// Computes on the count of the smallest unit of the call's type.
class FillBuilder {
public:
    FillBuilder(duckdb::ClientContext& context, duckdb::LogicalOperator& window, duckdb::ColumnBinding column)
        : context_(context),
          window_(window),
          column_(column),
          call_(window.expressions[column.column_index]->Cast<BoundWindowExpression>()),
          type_(call_.return_type) {}

    ExpressionPointer BuildResult() {
        const auto count = FillCounts(*ConvertToCount(call_.children[0]->Copy()));
        // The original result stays if it is infinite or correct.
        const auto original = MakeColumnReference(type_, column_);
        auto original_count = MakeCoalesce(
            MakeExpressionList(AddCast(ConvertToCount(original->Copy()), LogicalTypeId::HUGEINT), count->Copy()));
        auto is_correct =
            MakeComparison(ExpressionType::COMPARE_NOT_DISTINCT_FROM, std::move(original_count), count->Copy());
        // `fill` returns NULL for a value that its type cannot hold.
        return MakeCoalesce(MakeExpressionList(
            MakeValueOrNull(std::move(is_correct), original->Copy()),
            MakeUnaryOperator(ExpressionType::OPERATOR_TRY, type_, ConvertFromCount(count->Copy()))));
    }

private:
    /// Returns the filled `count` as a HUGEINT. An extrapolation of decreasing values is too low by their difference,
    /// so the greater result of the two sort orders is correct.
    ExpressionPointer FillCounts(const duckdb::Expression& count) {
        const auto offset = MakeConstant(
            Value::HUGEINT(type_.id() == LogicalTypeId::UBIGINT ? std::numeric_limits<int64_t>::min() : 0));
        const auto signed_count = AddCast(BindCall("+", AddCast(count.Copy(), LogicalTypeId::HUGEINT), offset->Copy()),
                                          LogicalTypeId::BIGINT);
        const auto forward = AddFillCall(signed_count->Copy());
        const auto backward = AddFillCall(signed_count->Copy());
        ReverseSortKey(window_.expressions.back()->Cast<BoundWindowExpression>());
        // Only an interpolation commutes with the bitwise complement.
        const auto complement = BindCall("~", AddFillCall(BindCall("~", signed_count->Copy())));
        auto is_interpolated = MakeComparison(ExpressionType::COMPARE_EQUAL, forward->Copy(), complement->Copy());
        auto signed_result = MakeCase(std::move(is_interpolated), forward->Copy(),
                                      BindCall("greatest", forward->Copy(), backward->Copy()));
        auto candidate = BindCall("-", AddCast(std::move(signed_result), LogicalTypeId::HUGEINT), offset->Copy());

        // The estimate applies if 64 bits overflow, or if the two sorts order equal keys differently.
        const auto estimate = AddFillCall(AddCast(count.Copy(), LogicalTypeId::DOUBLE));
        auto tolerance = BuildTolerance(*estimate, *SubtractCounts(*complement, *forward),
                                        BindCall("abs", SubtractCounts(*backward, *forward)));
        auto is_plausible =
            MakeComparison(ExpressionType::COMPARE_LESSTHAN,
                           BindCall("abs", BindCall("-", candidate->Copy(), estimate->Copy())), std::move(tolerance));
        return MakeCase(std::move(is_plausible), std::move(candidate),
                        duckdb::BoundCastExpression::AddCastToType(context_, estimate->Copy(), LogicalTypeId::HUGEINT,
                                                                   /*try_cast=*/true));
    }

    /// Returns the largest plausible distance of a result from `estimate`, whose rounding error grows with the
    /// extrapolation distance. `step` and `backward_step` are the difference of the two known values in each sort
    /// order. If they agree, the tolerance allows for a long extrapolation.
    [[nodiscard]] ExpressionPointer BuildTolerance(const duckdb::Expression& estimate, const duckdb::Expression& step,
                                                   ExpressionPointer backward_step) const {
        const auto scale_value = [&](ExpressionPointer value, double factor) {
            return BindCall("+", BindCall("*", std::move(value), MakeConstant(Value::DOUBLE(factor))),
                            MakeConstant(Value::DOUBLE(2)));
        };
        auto are_steps_equal = MakeComparison(ExpressionType::COMPARE_LESSTHANOREQUALTO,
                                              BindCall("abs", BindCall("-", std::move(backward_step), step.Copy())),
                                              scale_value(step.Copy(), 0x1p-20));
        auto magnitude = BindCall("+", BindCall("abs", estimate.Copy()), scale_value(step.Copy(), 0x1p16));
        return MakeCase(std::move(are_steps_equal), scale_value(std::move(magnitude), 0x1p-24),
                        scale_value(BindCall("abs", estimate.Copy()), 0x1p-48));
    }

    /// Returns the difference of two BIGINT values as a DOUBLE.
    [[nodiscard]] ExpressionPointer SubtractCounts(const duckdb::Expression& left,
                                                   const duckdb::Expression& right) const {
        return AddCast(BindCall("-", AddCast(left.Copy(), LogicalTypeId::HUGEINT), right.Copy()),
                       LogicalTypeId::DOUBLE);
    }

    ExpressionPointer AddFillCall(ExpressionPointer argument) {
        auto result = MakeColumnReference(argument->return_type, {column_.table_index, window_.expressions.size()});
        window_.expressions.push_back(call_.Copy());
        auto& copy = window_.expressions.back()->Cast<BoundWindowExpression>();
        copy.return_type = argument->return_type;
        copy.children[0] = std::move(argument);
        // `fill` ignores its frame, and RANGE offsets are valid for one sort order only.
        copy.start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
        copy.end = duckdb::WindowBoundary::CURRENT_ROW_RANGE;
        copy.start_expr.reset();
        copy.end_expr.reset();
        return result;
    }

    /// The count of an infinite value is NULL, so `fill` ignores it as it ignores the value.
    [[nodiscard]] ExpressionPointer ConvertToCount(ExpressionPointer value) const {
        if (type_.IsIntegral()) {
            return value;
        }
        if (type_.id() == LogicalTypeId::DATE || type_.id() == LogicalTypeId::TIMESTAMP_NS) {
            auto is_finite = BindCall("isfinite", value->Copy());
            value = MakeValueOrNull(std::move(is_finite), std::move(value));
        }
        switch (type_.id()) {
            case LogicalTypeId::DECIMAL: {
                const uint8_t scale = duckdb::DecimalType::GetScale(type_);
                const auto wide_type = duckdb::LogicalType::DECIMAL(duckdb::Decimal::MAX_WIDTH_DECIMAL, scale);
                return AddCast(BindCall("*", AddCast(std::move(value), wide_type),
                                        MakeConstant(Value::HUGEINT(duckdb::Hugeint::POWERS_OF_TEN[scale]))),
                               LogicalTypeId::HUGEINT);
            }
            case LogicalTypeId::DATE:
                return BindCall("-", std::move(value), MakeConstant(Value::DATE(duckdb::date_t::epoch())));
            case LogicalTypeId::TIMESTAMP_NS:
                return BindCall("epoch_ns", std::move(value));
            case LogicalTypeId::TIMESTAMP_SEC:
            case LogicalTypeId::TIMESTAMP_MS:
                return BindCall("//", BindCall("epoch_us", AddCast(std::move(value), LogicalTypeId::TIMESTAMP)),
                                MakeMicrosecondsPerUnit());
            default:
                return BindCall("epoch_us", std::move(value));
        }
    }

    [[nodiscard]] ExpressionPointer ConvertFromCount(ExpressionPointer count) const {
        if (type_.IsIntegral()) {
            return AddCast(std::move(count), type_);
        }
        count = AddCast(std::move(count), LogicalTypeId::BIGINT);
        switch (type_.id()) {
            case LogicalTypeId::DECIMAL: {
                const uint8_t scale = duckdb::DecimalType::GetScale(type_);
                auto unit = MakeConstant(Value::DECIMAL(int64_t{1}, duckdb::Decimal::MAX_WIDTH_INT64, scale));
                return AddCast(BindCall("*", std::move(count), std::move(unit)), type_);
            }
            case LogicalTypeId::DATE:
                return BindCall("+", MakeConstant(Value::DATE(duckdb::date_t::epoch())),
                                AddCast(std::move(count), LogicalTypeId::INTEGER));
            case LogicalTypeId::TIME:
                return BindCall("+", MakeConstant(Value::TIME(duckdb::dtime_t(0))),
                                BindCall("to_microseconds", std::move(count)));
            case LogicalTypeId::TIMESTAMP_NS:
                return BindCall("make_timestamp_ns", std::move(count));
            case LogicalTypeId::TIMESTAMP_TZ:
                return BindCall("make_timestamptz", std::move(count));
            default:
                return AddCast(BindCall("make_timestamp", BindCall("*", std::move(count), MakeMicrosecondsPerUnit())),
                               type_);
        }
    }

    template <typename... Arguments>
    [[nodiscard]] ExpressionPointer BindCall(const std::string& name, Arguments... arguments) const {
        return BindScalarCall(context_, name, MakeExpressionList(std::move(arguments)...));
    }

    [[nodiscard]] ExpressionPointer AddCast(ExpressionPointer value, const duckdb::LogicalType& type) const {
        return duckdb::BoundCastExpression::AddCastToType(context_, std::move(value), type);
    }

    [[nodiscard]] ExpressionPointer MakeMicrosecondsPerUnit() const {
        return MakeConstant(Value::BIGINT(duckdb::Interval::MICROS_PER_DAY / GetUnitsPerDay(type_)));
    }

    duckdb::ClientContext& context_;
    duckdb::LogicalOperator& window_;
    duckdb::ColumnBinding column_;
    const BoundWindowExpression& call_;
    duckdb::LogicalType type_;
};

}  // namespace

bool IsIntegerFillCall(const BoundWindowExpression& call) {
    const duckdb::LogicalType& type = call.return_type;
    return call.type == ExpressionType::WINDOW_FILL &&
           (GetUnitsPerDay(type) > 0 || type.id() == LogicalTypeId::TIME ||
            (type.IsNumeric() && !type.IsFloating() && duckdb::GetTypeIdSize(type.InternalType()) <= sizeof(int64_t)));
}

ExpressionPointer BuildFillResult(duckdb::ClientContext& context, duckdb::LogicalOperator& window,
                                  duckdb::ColumnBinding column) {
    return FillBuilder(context, window, column).BuildResult();
}

}  // namespace splitplan
