#include "staging/counted_aggregates.hpp"

#include <core_functions/aggregate/quantile_helpers.hpp>
#include <duckdb/planner/expression/bound_between_expression.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>

#include <algorithm>

#include "duckdb_compat/sort_keys.hpp"
#include "duckdb_compat/window_builder.hpp"
#include "plan/aggregate_finalizers.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/quantile_digests.hpp"
#include "plan/value_summaries.hpp"
#include "staging/range_partitioning.hpp"
#include "staging/range_windows.hpp"

namespace splitplan::staging {
namespace {

/// Each fraction is tested on every row.
constexpr size_t kMaxFractionCount = 128;
constexpr int64_t kMaxTopValueCount = 10'000;

struct Percentiles {
    enum class Method : uint8_t { kContinuous, kDiscrete, kTruncated };

    Method method = Method::kContinuous;
    std::vector<duckdb::QuantileValue> fractions;
    bool is_descending = false;
};

/// Returns no fractions unless `call` is a percentile.
Percentiles FindPercentiles(const duckdb::BoundAggregateExpression& call) {
    using enum Percentiles::Method;
    const std::string& name = call.function.name;
    const duckdb::LogicalType& type = call.children[0]->return_type;
    Percentiles percentiles{.method = kTruncated};
    // reservoir_quantile orders floats by operator<, which is undefined for NaN, so any order is valid.
    if (name == "reservoir_quantile") {
        for (const double fraction : ReadApproximateFractions(call)) {
            percentiles.fractions.emplace_back(duckdb::Value::DOUBLE(fraction));
        }
    } else if (name == "median" || name == "quantile_cont" || name == "quantile_disc") {
        const auto& data = call.bind_info->Cast<duckdb::QuantileBindData>();
        const bool is_continuous =
            name == "quantile_cont" || (name == "median" && !type.HasAlias() && CanInterpolate(type));
        percentiles = {
            .method = is_continuous ? kContinuous : kDiscrete, .fractions = data.quantiles, .is_descending = data.desc};
    }
    return percentiles;
}

class CountedAggregateBuilder {
public:
    CountedAggregateBuilder(duckdb::ClientContext& context, const duckdb::Expression& value,
                            const duckdb::Expression& count, CountOperators operators)
        : context_(context), value_(value), count_(count), operators_(operators) {}

    ExpressionPointer AddPercentiles(const Percentiles& percentiles, const duckdb::LogicalType& return_type) {
        AddTotals(/*is_per_value=*/false);
        const bool is_list = return_type.id() == duckdb::LogicalTypeId::LIST && return_type != value_.return_type;
        ExpressionList results;
        for (const duckdb::QuantileValue& fraction : percentiles.fractions) {
            results.push_back(AddPercentile(percentiles, fraction,
                                            is_list ? duckdb::ListType::GetChildType(return_type) : return_type));
        }
        if (!is_list) {
            return std::move(results[0]);
        }
        auto has_values = MakeIsNotNull(results[0]->Copy());
        return MakeValueOrNull(std::move(has_values), BindScalarCall(context_, "list_value", std::move(results)));
    }

    /// `mode`, `histogram` or `approx_top_k`.
    ExpressionPointer AddFrequencies(const duckdb::BoundAggregateExpression& call) {
        AddTotals(/*is_per_value=*/true);
        auto is_last_row = MakeRankTest(total_->Copy());
        auto frequency = Cast(total_->Copy(), duckdb::LogicalTypeId::BIGINT);
        if (call.function.name == "histogram") {
            auto entry = Call("row", value_.Copy(), std::move(frequency));
            auto entries = AddMerge("list", MakeExpressionList(std::move(entry)), std::move(is_last_row));
            return Call("map_from_entries", Call("list_sort", std::move(entries), MakeConstant("ASC")));
        }
        if (value_.return_type.IsFloating()) {  // For `mode`, no two NaNs are equal.
            frequency = MakeCoalesce(MakeExpressionList(
                MakeValueOrNull(Call("isnan", value_.Copy()), MakeConstant(duckdb::Value::BIGINT(1))),
                std::move(frequency)));
        }
        auto arguments = MakeExpressionList(value_.Copy(), std::move(frequency));
        if (call.children.size() > 1) {
            arguments.push_back(call.children[1]->Copy());
        }
        return AddMerge("arg_max", std::move(arguments), std::move(is_last_row));
    }

private:
    template <typename... Arguments>
    ExpressionPointer Call(const char* name, Arguments... arguments) {
        return BindScalarCall(context_, name, MakeExpressionList(std::move(arguments)...));
    }

    ExpressionPointer Cast(ExpressionPointer operand, const duckdb::LogicalType& type) {
        return duckdb::BoundCastExpression::AddCastToType(context_, std::move(operand), type);
    }

    static ExpressionPointer MakeInteger(duckdb::hugeint_t value) {
        return MakeConstant(duckdb::Value::HUGEINT(value));
    }

    /// Sets `running_total_` and `total_`, of the group in the order of its values, or of one value of the group.
    void AddTotals(bool is_per_value) {
        const auto add_sum = [&](duckdb::WindowBoundary end) {
            auto sum = MakeWindowAggregate(context_, "sum", count_.Copy());
            sum->partitions = CopyExpressions(operators_.merge.groups);
            sum->end = end;
            // A sort restores a plain column from its key, which turns -0.0 into 0.0 and 30 days into 1 month.
            auto key = MakeCoalesce(MakeExpressionList(value_.Copy()));
            PinBinaryCollation(context_, key);
            if (is_per_value) {
                sum->partitions.push_back(std::move(key));
            } else {
                sum->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
                                         std::move(key));
            }
            return AddOutputColumn(operators_.window.expressions, operators_.window.window_index, std::move(sum));
        };
        running_total_ = add_sum(duckdb::WindowBoundary::CURRENT_ROW_ROWS);
        total_ = add_sum(duckdb::WindowBoundary::UNBOUNDED_FOLLOWING);
    }

    /// Returns a predicate that holds for the one row that counts the value with `rank`, from 1, if there is one.
    ExpressionPointer MakeRankTest(ExpressionPointer rank) {
        auto preceding_count = Call("-", running_total_->Copy(), count_.Copy());
        return duckdb::make_uniq<duckdb::BoundBetweenExpression>(Cast(std::move(rank), duckdb::LogicalTypeId::HUGEINT),
                                                                 std::move(preceding_count), running_total_->Copy(),
                                                                 /*lower_inclusive=*/false, /*upper_inclusive=*/true);
    }

    ExpressionPointer AddMerge(const char* name, ExpressionList arguments, ExpressionPointer filter) {
        auto merge = BindAggregateCall(context_, name, std::move(arguments));
        merge->filter = std::move(filter);
        return AddOutputColumn(operators_.merge_aggregates, operators_.merge.aggregate_index, std::move(merge));
    }

    /// The ranks repeat the arithmetic of DuckDB's QuantileInterpolator.
    ExpressionPointer AddPercentile(const Percentiles& percentiles, const duckdb::QuantileValue& fraction,
                                    const duckdb::LogicalType& type) {
        const auto select_value = [&](ExpressionPointer index) {
            index = Cast(std::move(index), duckdb::LogicalTypeId::HUGEINT);
            auto rank = percentiles.is_descending ? Call("-", total_->Copy(), std::move(index))
                                                  : Call("+", std::move(index), MakeInteger(1));
            return Cast(AddMerge("any_value", MakeExpressionList(value_.Copy()), MakeRankTest(std::move(rank))), type);
        };
        const auto scale = [&](ExpressionPointer count) {
            return Call("*", Cast(std::move(count), duckdb::LogicalTypeId::DOUBLE),
                        MakeConstant(duckdb::Value::DOUBLE(fraction.dbl)));
        };
        if (percentiles.method == Percentiles::Method::kDiscrete) {
            auto following_count =
                fraction.val.type().id() == duckdb::LogicalTypeId::DECIMAL
                    ? Call("//", Call("*", total_->Copy(), MakeInteger(fraction.scaling - fraction.integral)),
                           MakeInteger(fraction.scaling))
                    : Cast(Call("floor", Call("-", total_->Copy(), scale(total_->Copy()))),
                           duckdb::LogicalTypeId::HUGEINT);
            auto rank = Call("greatest", MakeInteger(1), Call("-", total_->Copy(), std::move(following_count)));
            return select_value(Call("-", std::move(rank), MakeInteger(1)));
        }
        const auto get_position = [&](ExpressionPointer total) {
            return scale(Call("-", std::move(total), MakeInteger(1)));
        };
        auto lower_value = select_value(Call("floor", get_position(total_->Copy())));
        if (percentiles.method == Percentiles::Method::kTruncated) {
            return lower_value;
        }
        auto upper_value = select_value(Call("ceil", get_position(total_->Copy())));
        return Call(kInterpolateName, std::move(lower_value), std::move(upper_value),
                    get_position(AddMerge("sum", MakeExpressionList(count_.Copy()), nullptr)));
    }

    duckdb::ClientContext& context_;
    const duckdb::Expression& value_;
    const duckdb::Expression& count_;
    CountOperators operators_;
    ExpressionPointer running_total_;
    ExpressionPointer total_;
};

}  // namespace

bool IsComputableFromCounts(const duckdb::BoundAggregateExpression& call) {
    if (call.children.empty() || call.IsDistinct() || call.order_bys || IsVolatile(call)) {
        return false;
    }
    const std::string& name = call.function.name;
    const duckdb::LogicalType& type = call.children[0]->return_type;
    if (name == "approx_top_k") {
        const auto* limit = dynamic_cast<const duckdb::BoundConstantExpression*>(call.children[1].get());
        return HasBitwiseEquality(type) && limit != nullptr && !limit->value.IsNull() && limit->value > 0 &&
               limit->value <= kMaxTopValueCount;
    }
    // These functions compare TIMETZ values by their local time, and a sort by their time in UTC.
    if (call.children.size() > 1 || type.id() == duckdb::LogicalTypeId::TIME_TZ ||
        type.id() == duckdb::LogicalTypeId::SQLNULL) {
        return false;
    }
    if (name == "mode" || name == "histogram") {
        return HasBitwiseEquality(type) || (name == "mode" && type.IsFloating());
    }
    const size_t fraction_count = FindPercentiles(call).fractions.size();
    return fraction_count > 0 && fraction_count <= kMaxFractionCount;
}

ExpressionPointer ComputeFromCounts(duckdb::ClientContext& context, const duckdb::BoundAggregateExpression& call,
                                    const duckdb::Expression& value, const duckdb::Expression& count,
                                    CountOperators operators) {
    CountedAggregateBuilder builder(context, value, count, operators);
    const Percentiles percentiles = FindPercentiles(call);
    return duckdb::BoundCastExpression::AddCastToType(context,
                                                      percentiles.fractions.empty()
                                                          ? builder.AddFrequencies(call)
                                                          : builder.AddPercentiles(percentiles, call.return_type),
                                                      call.return_type);
}

Fragment ApplyCountWindows(StageBuilder& builder, duckdb::LogicalWindow& window, Fragment rows,
                           const PartialMerger& merger) {
    const bool is_large = rows.row_count > static_cast<double>(builder.GetOptions().max_gather_rows);
    for (size_t begin = 0, end = 0; begin < window.expressions.size(); begin = end) {
        const auto& first = window.expressions[begin]->Cast<duckdb::BoundWindowExpression>();
        ExpressionList functions;
        for (; end < window.expressions.size() &&
               first.KeysAreCompatible(window.expressions[end]->Cast<duckdb::BoundWindowExpression>());
             ++end) {
            functions.push_back(window.expressions[end]->Copy());
        }
        auto keys = CopyExpressions(first.partitions);
        while (!keys.empty() && keys.back()->type == duckdb::ExpressionType::OPERATOR_COALESCE) {
            keys.back() =
                keys.back()->Cast<duckdb::BoundOperatorExpression>().children[0]->Copy();  // `merger` needs columns.
        }
        if (keys.empty() && is_large && !rows.IsComplete()) {
            rows = EvaluateByRanges(builder, std::move(rows), functions);
        } else {
            rows = builder.ColocateRows(std::move(rows), MakeKeyList(keys), begin == 0 ? merger : PartialMerger());
            rows = AppendWindowColumns(builder, std::move(rows), std::move(functions));
        }
        for (size_t index = begin; index < end; ++index) {
            rows.columns[rows.columns.size() - (end - index)] = {window.window_index, index};
        }
    }
    return rows;
}

}  // namespace splitplan::staging
