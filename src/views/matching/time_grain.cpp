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

std::optional<PeriodFunction> MatchCall(const duckdb::BoundFunctionExpression& call) {
    const std::string& name = call.function.name;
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

/// Returns true if a period starts at `bound`, or with `is_last_time` directly after it.
bool IsPeriodBound(const Expression& bound, const duckdb::LogicalType& type, TimeGrain grain, bool is_last_time) {
    const duckdb::Value* value = FindConstant(bound);
    const auto time = value != nullptr && value->type() == type ? MapToInteger(*value) : std::nullopt;
    if (!time || *time == INT64_MAX) {
        return false;
    }
    const int64_t start = *time + (is_last_time ? 1 : 0);
    return RoundTimeDown(start, type, grain) == start;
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
    const auto match_bound = [grain](const Expression& operand, const Expression& bound, bool is_last_time) {
        const auto* column = dynamic_cast<const BoundColumnRefExpression*>(&operand);
        return IsTimeType(operand.return_type) && IsPeriodBound(bound, operand.return_type, grain, is_last_time)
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

}  // namespace splitplan::views
