// Calendar periods, and the expressions whose value is the same for all times in a period.
#pragma once

#include <duckdb/planner/expression/bound_columnref_expression.hpp>

#include <optional>
#include <string_view>

namespace splitplan::views {

/// The periods of a TIMESTAMPTZ are those of UTC. The query history stores the numbers.
enum class TimeGrain : uint8_t { kMinute, kHour, kDay, kWeek, kMonth, kQuarter, kYear };

/// Returns the unit's name in date_trunc.
std::string_view GetGrainName(TimeGrain grain);

/// Returns the length of the longest period.
double GetMaxDayCount(TimeGrain grain);

/// Returns true if each period of `fine` lies within one period of `coarse`.
bool IsNestedGrain(TimeGrain fine, TimeGrain coarse);

/// Returns true for DATE, TIMESTAMP and TIMESTAMPTZ.
bool IsTimeType(const duckdb::LogicalType& type);

/// Return the nearest start of a period, in the representation of MapToInteger. The result is nullopt for a time that
/// is more than about 100,000 years from 1970.
std::optional<int64_t> RoundTimeDown(int64_t time, const duckdb::LogicalType& type, TimeGrain grain);
std::optional<int64_t> RoundTimeUp(int64_t time, const duckdb::LogicalType& type, TimeGrain grain);

/// States that an expression reads only `column`, and has one value in each period of `grain`.
struct PeriodFunction {
    const duckdb::BoundColumnRefExpression* column = nullptr;
    TimeGrain grain = TimeGrain::kMinute;
    bool is_truncation = false;  ///< It yields the start of the period.
    bool is_bucket = false;      ///< It is a time_bucket.
};

/// States that an expression is `time_bucket(width, column)`, for a TIMESTAMP and a width that divides a day.
struct TimeBucket {
    const duckdb::BoundColumnRefExpression* column = nullptr;
    int64_t width_microseconds = 0;
};

std::optional<TimeBucket> MatchTimeBucket(const duckdb::Expression& expression);

/// Returns true if `expression` reads only the column of `bucket`, and has one value in each of its buckets.
bool IsConstantInBuckets(const duckdb::Expression& expression, const TimeBucket& bucket);

/// If `time comparison bound` depends only on the day of `time`, a TIMESTAMP column, because `bound` is a DATE,
/// replaces `time` by the start of its day.
bool TryTruncateToDay(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::Expression>& time,
                      duckdb::ExpressionType comparison, const duckdb::Expression& bound);

/// For a TIMESTAMPTZ column, the result holds only in the time zone UTC and the Gregorian calendar.
std::optional<PeriodFunction> MatchPeriodFunction(const duckdb::Expression& expression);

/// Returns the column if `expression` compares it with constants, and has one value in each period of `grain`.
const duckdb::BoundColumnRefExpression* MatchAlignedComparison(const duckdb::Expression& expression, TimeGrain grain);

}  // namespace splitplan::views
