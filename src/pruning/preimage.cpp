#include "pruning/preimage.hpp"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <numeric>

#include "bridge/column_bounds.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan::pruning {
namespace {

using duckdb::Date;
using duckdb::Expression;

constexpr int64_t kMicrosecondsPerDay = duckdb::Interval::MICROS_PER_DAY;
/// Bounds the planning time of a cyclic date part, at two searches each.
constexpr size_t kMaxSearchedIntervalCount = 128;

/// An expression over one argument.
class UnaryFunction {
public:
    UnaryFunction(duckdb::ClientContext& context, ExpressionPointer expression, const duckdb::LogicalType& type)
        : expression_(std::move(expression)), executor_(context, *expression_) {
        arguments_.Initialize(context, {type}, 1);
    }

    /// Returns nullopt for NULL, an error, or a result that is not a Point.
    std::optional<Point> Evaluate(int64_t argument) try {
        arguments_.SetCardinality(1);
        arguments_.SetValue(0, 0, MapFromInteger(argument, arguments_.data[0].GetType()));
        duckdb::Vector result(expression_->return_type, 1);
        executor_.ExecuteExpression(arguments_, result);
        return MapToPoint(result.GetValue(0));
    } catch (const duckdb::Exception&) {
        return std::nullopt;
    }

private:
    ExpressionPointer expression_;
    duckdb::ExpressionExecutor executor_;
    duckdb::DataChunk arguments_;
};

ExpressionPointer MakeArgumentReference(const duckdb::LogicalType& type) {
    return duckdb::make_uniq<duckdb::BoundReferenceExpression>(type, 0);
}

ExpressionPointer CopyWithoutArgument(const Expression& call) {
    auto copy = call.Copy();
    duckdb::ExpressionIterator::EnumerateChildren(*copy, [](ExpressionPointer& child) {
        if (child->type != duckdb::ExpressionType::VALUE_CONSTANT) {
            child = MakeArgumentReference(child->return_type);
        }
    });
    return copy;
}

std::string GetSetting(duckdb::ClientContext& context, const std::string& name) {
    duckdb::Value value;
    return context.TryGetCurrentSetting(name, value) ? duckdb::StringUtil::Lower(value.ToString()) : "";
}

/// Returns the first day of the cycle of `part` that follows the one that contains `day`.
int64_t FindNextCycleStart(duckdb::DatePartSpecifier part, int64_t day) {
    using enum duckdb::DatePartSpecifier;
    const duckdb::date_t date(static_cast<int32_t>(day));
    const auto find_iso_year_start = [](int32_t year) {
        return Date::GetMondayOfCurrentWeek(Date::FromDate(year, 1, 4)).days;
    };
    switch (part) {
        case HOUR:
            return day + 1;
        case ISODOW:
            return day + 8 - Date::ExtractISODayOfTheWeek(date);
        case DOW:
            return day + 7 - (Date::ExtractISODayOfTheWeek(date) % 7);
        case DAY:
            return day + 1 - Date::ExtractDay(date) +
                   Date::MonthDays(Date::ExtractYear(date), Date::ExtractMonth(date));
        case WEEK:
            return find_iso_year_start(Date::ExtractISOYearNumber(date) + 1);
        default:
            return Date::FromDate(Date::ExtractYear(date) + 1, 1, 1).days;
    }
}

class CallInverter {
public:
    CallInverter(duckdb::ClientContext& context, const MonotonicCall& call)
        : call_(call),
          units_per_day_(GetUnitsPerDay(call.argument->return_type)),
          function_(context, CopyWithoutArgument(*call.expression), call.argument->return_type) {
        const std::string zone = call.time_zone == "" ? GetSetting(context, "TimeZone") : call.time_zone.value_or("");
        if (!zone.empty() && zone != "utc" && zone != "etc/utc") {
            const duckdb::LogicalType type = duckdb::LogicalTypeId::TIMESTAMP_TZ;
            auto arguments = MakeExpressionList(MakeConstant(zone), MakeArgumentReference(type));
            local_time_.emplace(context, BindScalarCall(context, "timezone", std::move(arguments)), type);
        }
    }

    /// Returns ascending, disjoint ranges of arguments within each of which the call is monotonic.
    std::vector<IntegerRange> ListPieces(std::optional<IntegerRange> expected_days, size_t max_piece_count) {
        const IntegerRange regular = GetRegularRange(call_);
        if (!call_.cyclic_part) {
            return {regular};
        }
        std::vector<IntegerRange> pieces;
        if (!expected_days || expected_days->minimum < (regular.minimum / units_per_day_) + kMaxCycleDays ||
            expected_days->maximum > (regular.maximum / units_per_day_) - kMaxCycleDays) {
            return pieces;
        }
        int64_t start = expected_days->minimum - kMaxCycleDays;
        while (FindNextCycleStart(*call_.cyclic_part, start) <= expected_days->minimum) {
            start = FindNextCycleStart(*call_.cyclic_part, start);
        }
        while (start <= expected_days->maximum) {
            if (pieces.size() == max_piece_count) {
                return {};
            }
            const int64_t end = FindNextCycleStart(*call_.cyclic_part, start);
            pieces.push_back({.minimum = (start * units_per_day_) - FindOffsets(start * units_per_day_).minimum,
                              .maximum = (end * units_per_day_) - FindOffsets(end * units_per_day_).maximum - 1});
            start = end;
        }
        std::erase_if(pieces, [](IntegerRange piece) { return piece.minimum > piece.maximum; });
        return pieces;
    }

    /// Returns the arguments in `piece` whose result can lie in `results`.
    Interval InvertInterval(IntegerRange piece, const Interval& results) {
        const Point& first = call_.is_decreasing ? results.end : results.begin;
        const Point& last = call_.is_decreasing ? results.begin : results.end;
        Interval arguments{.begin = piece.minimum, .end = GetSuccessor(piece.maximum)};
        if (const auto excluded = FindCrossing(piece, first).last_before) {
            arguments.begin = std::max(arguments.begin, GetSuccessor(*excluded - GetMargin(*excluded)));
        }
        if (const auto excluded = FindCrossing(piece, last).first_after) {
            arguments.end = std::min(arguments.end, Point(*excluded + GetMargin(*excluded)));
        }
        return arguments;
    }

private:
    static constexpr int64_t kMaxCycleDays = 372;

    /// The closest evaluated arguments on both sides of the point at which the results cross a bound.
    struct Crossing {
        std::optional<int64_t> last_before;
        std::optional<int64_t> first_after;
    };

    Crossing FindCrossing(IntegerRange range, const Point& bound) {
        Crossing crossing;
        while (!std::holds_alternative<NegativeInfinity>(bound) && !std::holds_alternative<PositiveInfinity>(bound)) {
            const int64_t argument = std::midpoint(range.minimum, range.maximum);
            const auto result = function_.Evaluate(argument);
            // An argument without a result, such as one that overflows, proves nothing and only steers the search.
            const bool is_before = result ? (*result < bound) != call_.is_decreasing : argument < 0;
            if (result) {
                (is_before ? crossing.last_before : crossing.first_after) = argument;
            }
            if (argument == (is_before ? range.maximum : range.minimum)) {
                break;
            }
            (is_before ? range.minimum : range.maximum) = argument + (is_before ? 1 : -1);
        }
        return crossing;
    }

    /// Returns the distance from `argument` beyond which other arguments keep their order relative to it.
    int64_t GetMargin(int64_t argument) {
        const IntegerRange offsets = FindOffsets(argument);
        return (call_.margin_days * units_per_day_) + offsets.maximum - offsets.minimum;
    }

    /// Returns bounds, in the argument's unit, on the zone's UTC offsets within three days of `argument`. No offset in
    /// the time zone database reaches a day or lasts less than the sampling interval of six hours.
    IntegerRange FindOffsets(int64_t argument) {
        constexpr int64_t kSamplesPerDay = 4;
        if (!local_time_) {
            return {.minimum = 0, .maximum = 0};
        }
        if (units_per_day_ != kMicrosecondsPerDay) {
            return {.minimum = units_per_day_ == 1 ? 0 : -units_per_day_,
                    .maximum = units_per_day_ == 1 ? 0 : units_per_day_};
        }
        IntegerRange offsets{.minimum = INT64_MAX, .maximum = INT64_MIN};
        for (int64_t index = -3 * kSamplesPerDay; index <= 3 * kSamplesPerDay; ++index) {
            const int64_t instant = argument + (index * kMicrosecondsPerDay / kSamplesPerDay);
            const auto local_time = local_time_->Evaluate(instant);
            if (!local_time) {
                return {.minimum = -kMicrosecondsPerDay, .maximum = kMicrosecondsPerDay};
            }
            offsets.minimum = std::min(offsets.minimum, std::get<int64_t>(*local_time) - instant);
            offsets.maximum = std::max(offsets.maximum, std::get<int64_t>(*local_time) - instant);
        }
        return offsets;
    }

    const MonotonicCall& call_;
    int64_t units_per_day_;
    UnaryFunction function_;
    std::optional<UnaryFunction> local_time_;
};

ValueSet InvertPrefix(size_t prefix_length, const ValueSet& prefixes) {
    std::vector<Interval> intervals = prefixes.GetIntervals();
    for (Interval& interval : intervals) {
        if (const auto* end = std::get_if<std::string>(&interval.end)) {
            interval.end = MakePrefixInterval(end->substr(0, prefix_length)).end;
        }
    }
    return ValueSet(std::move(intervals));
}

}  // namespace

ValueSet FindPreimage(duckdb::ClientContext& context, const MonotonicCall& call, const ValueSet& results,
                      std::optional<IntegerRange> expected_days) {
    if (results.ContainsAllValues() || results.GetIntervals().empty()) {
        return results;
    }
    if (call.prefix_length > 0) {
        return InvertPrefix(call.prefix_length, results);
    }
    if (const std::string calendar = GetSetting(context, "Calendar");
        (call.time_zone || call.margin_days > 0) && !calendar.empty() && calendar != "gregorian") {
        return {};
    }
    CallInverter inverter(context, call);
    // The arguments between and around the pieces are kept.
    std::vector<Interval> arguments(1);
    for (const auto& piece :
         inverter.ListPieces(expected_days, kMaxSearchedIntervalCount / results.GetIntervals().size())) {
        arguments.back().end = piece.minimum;
        for (const Interval& interval : results.GetIntervals()) {
            arguments.push_back(inverter.InvertInterval(piece, interval));
        }
        arguments.push_back({.begin = GetSuccessor(piece.maximum)});
    }
    const duckdb::LogicalType& type = call.argument->return_type;
    if (type.IsIntegral() && duckdb::GetTypeIdSize(type.InternalType()) < sizeof(int64_t)) {
        // The type has no values around its one piece.
        arguments.erase(arguments.begin());
        arguments.pop_back();
    }
    return ValueSet(std::move(arguments));
}

}  // namespace splitplan::pruning
