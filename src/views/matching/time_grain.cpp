#include "views/matching/time_grain.hpp"

#include <duckdb/planner/expression/list.hpp>

#include <array>
#include <map>

#include "bridge/column_bounds.hpp"
#include "plan/monotonic_calls.hpp"

namespace splitplan::views {
namespace {

using duckdb::BoundColumnRefExpression;
using duckdb::Date;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalTypeId;
using enum TimeGrain;

struct GrainProperties {
    std::string_view name;
    int64_t max_minute_count = 0;
    int32_t month_count = 0;
};

constexpr int64_t kMinutesPerDay = 1440;
constexpr auto kGrains = std::to_array<GrainProperties>({
    {.name = "minute", .max_minute_count = 1},
    {.name = "hour", .max_minute_count = 60},
    {.name = "day", .max_minute_count = kMinutesPerDay},
    {.name = "week", .max_minute_count = 7 * kMinutesPerDay},
    {.name = "month", .max_minute_count = 31 * kMinutesPerDay, .month_count = 1},
    {.name = "quarter", .max_minute_count = 92 * kMinutesPerDay, .month_count = 3},
    {.name = "year", .max_minute_count = 366 * kMinutesPerDay, .month_count = 12},
});

const GrainProperties& GetProperties(TimeGrain grain) { return kGrains.at(static_cast<size_t>(grain)); }

int64_t RoundDownToMultiple(int64_t value, int64_t unit) { return value - (((value % unit) + unit) % unit); }

std::optional<TimeGrain> FindPartGrain(const std::string& name) {
    using enum duckdb::DatePartSpecifier;
    static const std::map<std::string, TimeGrain> kFunctionGrains = {
        {"dayname", kDay}, {"monthname", kMonth}, {"last_day", kMonth}};
    static const std::map<duckdb::DatePartSpecifier, TimeGrain> kPartGrains = {
        {MINUTE, kMinute},   {HOUR, kHour}, {DAY, kDay},       {DOW, kDay},      {ISODOW, kDay},
        {DOY, kDay},         {WEEK, kWeek}, {YEARWEEK, kWeek}, {ISOYEAR, kWeek}, {MONTH, kMonth},
        {QUARTER, kQuarter}, {YEAR, kYear}, {DECADE, kYear},   {CENTURY, kYear}, {MILLENNIUM, kYear}};
    if (kFunctionGrains.contains(name)) {
        return kFunctionGrains.at(name);
    }
    duckdb::DatePartSpecifier part{};
    return duckdb::TryGetDatePartSpecifier(name, part) && kPartGrains.contains(part)
               ? std::optional(kPartGrains.at(part))
               : std::nullopt;
}

std::optional<TimeGrain> FindFormatGrain(std::string_view format) {
    static const std::map<TimeGrain, std::string_view> kSpecifiers = {
        {kMinute, "M"}, {kHour, "HIp"}, {kDay, "aAdjuUVwWG"}, {kMonth, "bBm"}, {kYear, "yY%"}};
    TimeGrain grain = kYear;
    for (size_t index = format.find('%'); index != std::string_view::npos; index = format.find('%', index + 2)) {
        const auto entry = std::ranges::find_if(kSpecifiers, [&](const auto& candidate) {
            return index + 1 < format.size() && candidate.second.find(format[index + 1]) != std::string_view::npos;
        });
        if (entry == kSpecifiers.end()) {
            return std::nullopt;
        }
        grain = std::min(grain, entry->first);
    }
    return grain;
}

const duckdb::Value* FindConstant(const Expression& expression) {
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression);
    return constant != nullptr && !constant->value.IsNull() ? &constant->value : nullptr;
}

/// Returns the column if `expression` is a time column, or a DATE column as a TIMESTAMP.
const BoundColumnRefExpression* MatchTimeColumn(const Expression& expression) {
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression);
    const bool widens_date = cast != nullptr && cast->child->return_type.id() == LogicalTypeId::DATE &&
                             cast->return_type.id() == LogicalTypeId::TIMESTAMP && !cast->try_cast;
    const auto* column = dynamic_cast<const BoundColumnRefExpression*>(widens_date ? cast->child.get() : &expression);
    return column != nullptr && IsTimeType(column->return_type) ? column : nullptr;
}

std::optional<PeriodFunction> MakePeriodFunction(const Expression& argument, std::optional<TimeGrain> grain,
                                                 bool is_truncation = false) {
    const auto* column = MatchTimeColumn(argument);
    return column != nullptr && grain
               ? std::optional(PeriodFunction{.column = column, .grain = *grain, .is_truncation = is_truncation})
               : std::nullopt;
}

/// Returns the width of a time_bucket with the default origin, in either months or microseconds.
std::optional<duckdb::interval_t> FindBucketWidth(const duckdb::BoundFunctionExpression& call) {
    constexpr int32_t kMaxBucketDayCount = 100'000;
    const duckdb::Value* value =
        call.function.name == "time_bucket" && call.children.size() == 2 ? FindConstant(*call.children[0]) : nullptr;
    if (value == nullptr || value->type().id() != LogicalTypeId::INTERVAL) {
        return std::nullopt;
    }
    duckdb::interval_t width = duckdb::IntervalValue::Get(*value);
    const std::array<int64_t, 3> fields = {width.months, width.days, width.micros};
    if (std::ranges::count(fields, 0) != 2 || std::ranges::min(fields) < 0 || width.days > kMaxBucketDayCount) {
        return std::nullopt;
    }
    width.micros += std::exchange(width.days, 0) * duckdb::Interval::MICROS_PER_DAY;
    return width;
}

/// Buckets start at 2000-01-01 if they are months, and otherwise at Monday, 2000-01-03.
std::optional<TimeGrain> FindBucketGrain(duckdb::interval_t width) {
    for (const TimeGrain grain : {kYear, kQuarter, kMonth, kWeek, kDay, kHour, kMinute}) {
        const GrainProperties& period = GetProperties(grain);
        if (period.month_count > 0
                ? width.months > 0 && width.months % period.month_count == 0
                : width.micros % (period.max_minute_count * duckdb::Interval::MICROS_PER_MINUTE) == 0) {
            return grain;
        }
    }
    return std::nullopt;
}

std::optional<PeriodFunction> MatchCall(const duckdb::BoundFunctionExpression& call) {
    const std::string& name = call.function.name;
    if (const auto width = FindBucketWidth(call)) {
        auto function = MakePeriodFunction(*call.children[1], FindBucketGrain(*width));
        if (function) {
            function->is_bucket = true;
        }
        return function;
    }
    if (call.children.size() == 1) {
        return MakePeriodFunction(*call.children[0], FindPartGrain(name));
    }
    if (call.children.size() != 2) {
        return std::nullopt;
    }
    const size_t text_index = call.children[0]->return_type.id() == LogicalTypeId::VARCHAR ? 0 : 1;
    const duckdb::Value* text = FindConstant(*call.children[text_index]);
    const Expression& argument = *call.children[1 - text_index];
    if (text == nullptr || text->type().id() != LogicalTypeId::VARCHAR) {
        return std::nullopt;
    }
    const bool is_truncation = name == "date_trunc" || name == "datetrunc";
    if (is_truncation || name == "date_part" || name == "datepart") {
        return MakePeriodFunction(argument, FindPartGrain(text->ToString()), is_truncation);
    }
    return name == "strftime" ? MakePeriodFunction(argument, FindFormatGrain(text->ToString())) : std::nullopt;
}

using PeriodStartTest = std::function<bool(int64_t time, const duckdb::LogicalType& type)>;

/// Returns true if a period starts at `bound`, or with `is_last_time` directly after it.
bool IsPeriodBound(const Expression& bound, const duckdb::LogicalType& type, const PeriodStartTest& is_period_start,
                   bool is_last_time) {
    const duckdb::Value* value = FindConstant(bound);
    const auto time = value != nullptr && value->type() == type ? MapToInteger(*value) : std::nullopt;
    if (!time || *time == INT64_MAX) {
        return false;
    }
    return is_period_start(*time + (is_last_time ? 1 : 0), type);
}

const BoundColumnRefExpression* MatchPeriodBounds(const Expression& expression,
                                                  const PeriodStartTest& is_period_start) {
    const auto match_bound = [&](const Expression& operand, const Expression& bound, bool is_last_time) {
        const auto* column = dynamic_cast<const BoundColumnRefExpression*>(&operand);
        return IsTimeType(operand.return_type) &&
                       IsPeriodBound(bound, operand.return_type, is_period_start, is_last_time)
                   ? column
                   : nullptr;
    };
    if (const auto* range = dynamic_cast<const duckdb::BoundBetweenExpression*>(&expression)) {
        return match_bound(*range->input, *range->lower, !range->lower_inclusive) != nullptr
                   ? match_bound(*range->input, *range->upper, range->upper_inclusive)
                   : nullptr;
    }
    const bool is_last_time = expression.type == ExpressionType::COMPARE_GREATERTHAN ||
                              expression.type == ExpressionType::COMPARE_LESSTHANOREQUALTO;
    if (!is_last_time && expression.type != ExpressionType::COMPARE_GREATERTHANOREQUALTO &&
        expression.type != ExpressionType::COMPARE_LESSTHAN) {
        return nullptr;
    }
    const auto& comparison = expression.Cast<duckdb::BoundComparisonExpression>();
    return match_bound(*comparison.left, *comparison.right, is_last_time);
}

}  // namespace

std::string_view GetGrainName(TimeGrain grain) { return GetProperties(grain).name; }

double GetMaxDayCount(TimeGrain grain) {
    return static_cast<double>(GetProperties(grain).max_minute_count) / kMinutesPerDay;
}

bool IsNestedGrain(TimeGrain fine, TimeGrain coarse) { return fine == coarse || (fine < coarse && fine != kWeek); }

bool IsTimeType(const duckdb::LogicalType& type) {
    return type.id() == LogicalTypeId::DATE || type.id() == LogicalTypeId::TIMESTAMP ||
           type.id() == LogicalTypeId::TIMESTAMP_TZ;
}

std::optional<int64_t> RoundTimeDown(int64_t time, const duckdb::LogicalType& type, TimeGrain grain) {
    constexpr int64_t kMaxDayCount = 36'500'000;
    const int64_t units_per_day = GetUnitsPerDay(type);
    if (time / units_per_day < -kMaxDayCount || time / units_per_day > kMaxDayCount) {
        return std::nullopt;
    }
    const GrainProperties& properties = GetProperties(grain);
    if (grain <= kDay) {
        return RoundDownToMultiple(time,
                                   std::max<int64_t>(1, units_per_day / kMinutesPerDay * properties.max_minute_count));
    }
    const duckdb::date_t date(static_cast<int32_t>(RoundDownToMultiple(time, units_per_day) / units_per_day));
    if (grain == kWeek) {
        return Date::GetMondayOfCurrentWeek(date).days * units_per_day;
    }
    const int32_t month = 1 + ((Date::ExtractMonth(date) - 1) / properties.month_count * properties.month_count);
    return Date::FromDate(Date::ExtractYear(date), month, 1).days * units_per_day;
}

std::optional<int64_t> RoundTimeUp(int64_t time, const duckdb::LogicalType& type, TimeGrain grain) {
    const auto start = RoundTimeDown(time, type, grain);
    if (!start || *start == time) {
        return start;
    }
    const int64_t max_length = GetUnitsPerDay(type) * GetProperties(grain).max_minute_count / kMinutesPerDay;
    return RoundTimeDown(*start + max_length, type, grain);
}

std::optional<PeriodFunction> MatchPeriodFunction(const Expression& expression) {
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression)) {
        return expression.return_type.id() == LogicalTypeId::DATE
                   ? MakePeriodFunction(*cast->child, kDay, /*is_truncation=*/true)
                   : std::nullopt;
    }
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    return call != nullptr ? MatchCall(*call) : std::nullopt;
}

const BoundColumnRefExpression* MatchAlignedComparison(const Expression& expression, TimeGrain grain) {
    return MatchPeriodBounds(expression, [grain](int64_t time, const duckdb::LogicalType& type) {
        return RoundTimeDown(time, type, grain) == time;
    });
}

std::optional<TimeBucket> MatchTimeBucket(const Expression& expression) {
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    const auto width = call != nullptr ? FindBucketWidth(*call) : std::nullopt;
    if (!width || width->months > 0 || duckdb::Interval::MICROS_PER_DAY % width->micros != 0) {
        return std::nullopt;
    }
    const auto* column = dynamic_cast<const BoundColumnRefExpression*>(call->children[1].get());
    return column != nullptr && column->return_type.id() == LogicalTypeId::TIMESTAMP
               ? std::optional(TimeBucket{.column = column, .width_microseconds = width->micros})
               : std::nullopt;
}

bool IsConstantInBuckets(const Expression& expression, const TimeBucket& bucket) {
    const auto is_multiple = [&](int64_t microseconds) { return microseconds % bucket.width_microseconds == 0; };
    const BoundColumnRefExpression* column = nullptr;
    if (const auto other = MatchTimeBucket(expression)) {
        column = is_multiple(other->width_microseconds) ? other->column : nullptr;
    } else if (const auto function = MatchPeriodFunction(expression)) {
        const int64_t minute_count = GetProperties(std::min(function->grain, kDay)).max_minute_count;
        column = is_multiple(minute_count * duckdb::Interval::MICROS_PER_MINUTE) ? function->column : nullptr;
    } else {
        column = MatchPeriodBounds(expression, [&](int64_t time, const duckdb::LogicalType& type) {
            return RoundTimeDown(time, type, kDay) && is_multiple(time);
        });
    }
    return column != nullptr && column->binding == bucket.column->binding;
}

bool TryTruncateToDay(duckdb::ClientContext& context, duckdb::unique_ptr<Expression>& time, ExpressionType comparison,
                      const Expression& bound) {
    using duckdb::BoundCastExpression;
    const auto* cast = dynamic_cast<const BoundCastExpression*>(&bound);
    if ((comparison != ExpressionType::COMPARE_GREATERTHANOREQUALTO &&
         comparison != ExpressionType::COMPARE_LESSTHAN) ||
        time->type != ExpressionType::BOUND_COLUMN_REF || time->return_type.id() != LogicalTypeId::TIMESTAMP ||
        cast == nullptr || cast->child->return_type.id() != LogicalTypeId::DATE) {
        return false;
    }
    time = BoundCastExpression::AddCastToType(
        context, BoundCastExpression::AddCastToType(context, std::move(time), LogicalTypeId::DATE),
        LogicalTypeId::TIMESTAMP);
    return true;
}

}  // namespace splitplan::views
