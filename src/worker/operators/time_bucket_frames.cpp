#include "worker/operators/time_bucket_frames.hpp"

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <numeric>

namespace splitplan {
namespace {

using duckdb::ExpressionClass;

/// Stands for calendar months, whose lengths differ.
constexpr int64_t kMonthBuckets = duckdb::Interval::MICROS_PER_MONTH;

int64_t GetDatePartMicroseconds(const std::string& part_name) {
    using enum duckdb::DatePartSpecifier;
    auto part = INVALID;
    duckdb::TryGetDatePartSpecifier(part_name, part);
    switch (part) {
        case YEAR:
        case QUARTER:
        case MONTH:
            return kMonthBuckets;
        case ISOYEAR:
        case WEEK:
        case YEARWEEK:
        case DAY:
        case DOW:
        case ISODOW:
        case DOY:
            return duckdb::Interval::MICROS_PER_DAY;
        case HOUR:
            return duckdb::Interval::MICROS_PER_HOUR;
        case MINUTE:
            return duckdb::Interval::MICROS_PER_MINUTE;
        default:
            return 0;
    }
}

/// Returns true if the strftime `format` has no specifier that depends on the time of day.
bool IsDateFormat(std::string_view format) {
    for (size_t index = format.find('%'); index != std::string_view::npos; index = format.find('%', index + 2)) {
        if (format.find_first_of("aAbBdGhjmuUVwWyY%", index + 1) != index + 1) {
            return false;
        }
    }
    return true;
}

std::pair<int32_t, int32_t> GetYearAndMonth(int64_t timestamp) {
    const duckdb::date_t date = duckdb::Timestamp::GetDate(duckdb::timestamp_t(timestamp));
    return {duckdb::Date::ExtractYear(date), duckdb::Date::ExtractMonth(date)};
}

}  // namespace

int64_t GetBucketMicroseconds(const duckdb::Expression& expression) {
    if (expression.GetExpressionClass() == ExpressionClass::BOUND_CAST) {
        return expression.return_type.id() == duckdb::LogicalTypeId::DATE ? duckdb::Interval::MICROS_PER_DAY : 0;
    }
    if (expression.GetExpressionClass() != ExpressionClass::BOUND_FUNCTION) {
        return 0;
    }
    const auto& call = expression.Cast<duckdb::BoundFunctionExpression>();
    const std::string& name = call.function.name;
    if (call.children.size() <= 1) {
        const bool is_date_function = name == "dayname" || name == "monthname" || name == "last_day";
        return is_date_function ? duckdb::Interval::MICROS_PER_DAY : GetDatePartMicroseconds(name);
    }
    if (name == "strftime" && call.children[1]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
        const auto format = call.children[1]->Cast<duckdb::BoundConstantExpression>().value.ToString();
        return IsDateFormat(format) ? duckdb::Interval::MICROS_PER_DAY : 0;
    }
    if (const auto* width = dynamic_cast<const duckdb::BoundConstantExpression*>(call.children[0].get());
        name == "time_bucket" && call.children.size() == 2 && width != nullptr && !width->value.IsNull()) {
        // The origin of the buckets is at midnight.
        const int64_t microseconds = duckdb::IntervalValue::Get(width->value).micros;
        return microseconds % duckdb::Interval::MICROS_PER_MINUTE == 0
                   ? std::gcd(microseconds, duckdb::Interval::MICROS_PER_DAY)
                   : 0;
    }
    if ((name == "date_diff" || name == "datediff") &&
        call.children[0]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
        const auto part = call.children[0]->Cast<duckdb::BoundConstantExpression>().value.ToString();
        return part == "day" || GetDatePartMicroseconds(part) == kMonthBuckets ? GetDatePartMicroseconds(part) : 0;
    }
    if ((call.function.name == "date_trunc" || call.function.name == "date_part") &&
        call.children[0]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT) {
        return GetDatePartMicroseconds(call.children[0]->Cast<duckdb::BoundConstantExpression>().value.ToString());
    }
    return 0;
}

std::optional<FrameOfReference> MakeBucketFrame(ValueRange range, int64_t bucket_microseconds) {
    constexpr int64_t kMaxMagnitude = int64_t{1} << 61;  // Excludes the infinities.
    constexpr int64_t kMaxRange = int64_t{1} << 51;
    const auto [minimum, maximum] = range;
    if (minimum < -kMaxMagnitude || maximum > kMaxMagnitude || maximum - minimum > kMaxRange) {
        return std::nullopt;
    }
    if (bucket_microseconds == kMonthBuckets) {
        if (GetYearAndMonth(minimum) == GetYearAndMonth(maximum)) {
            return FrameOfReference{.base = minimum, .step = range.GetWidth() + 1, .null_code = 1};
        }
        bucket_microseconds = duckdb::Interval::MICROS_PER_DAY;
    }
    const int64_t base = minimum - (((minimum % bucket_microseconds) + bucket_microseconds) % bucket_microseconds);
    return FrameOfReference{.base = base,
                            .step = static_cast<uint64_t>(bucket_microseconds),
                            .null_code = static_cast<uint64_t>((maximum - base) / bucket_microseconds) + 1};
}

bool HasOneBucket(const std::optional<ColumnBounds>& bounds, int64_t bucket_microseconds) {
    const auto frame =
        bounds && !bounds->can_have_nulls ? MakeBucketFrame(bounds->range, bucket_microseconds) : std::nullopt;
    return frame && frame->null_code == 1;
}

}  // namespace splitplan
