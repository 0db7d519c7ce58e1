#include "staging/time_buckets.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

namespace splitplan::staging {
namespace {

using duckdb::ExpressionClass;
using duckdb::LogicalTypeId;

struct TimePart {
    std::string_view name;  ///< Of the function that extracts the part, and of the unit of date_trunc.
    double day_count = 1;
    double max_value_count = INFINITY;  ///< Of the extracted part.
};

constexpr auto kTimeParts = std::to_array<TimePart>({
    {.name = "year", .day_count = 365},
    {.name = "quarter", .day_count = 90, .max_value_count = 4},
    {.name = "month", .day_count = 28, .max_value_count = 12},
    {.name = "week", .day_count = 7, .max_value_count = 53},
    {.name = "day", .max_value_count = 31},
    {.name = "dayofweek", .max_value_count = 7},
    {.name = "hour", .day_count = 1.0 / 24, .max_value_count = 24},
    {.name = "minute", .day_count = 1.0 / 1440, .max_value_count = 60},
});

/// Returns the number of days that `argument` spans, or infinity unless it is a date or timestamp column.
double CountDays(const duckdb::Expression& argument, double range_size) {
    const LogicalTypeId type = argument.return_type.id();
    const bool is_timestamp = type == LogicalTypeId::TIMESTAMP || type == LogicalTypeId::TIMESTAMP_TZ;
    if (argument.GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF ||
        (!is_timestamp && type != LogicalTypeId::DATE)) {
        return INFINITY;
    }
    return is_timestamp ? range_size / duckdb::Interval::MICROS_PER_DAY : range_size;
}

double CountFunctionValues(const duckdb::BoundFunctionExpression& call, double range_size) {
    const bool is_truncation = call.function.name == "date_trunc" && call.children.size() == 2 &&
                               call.children[0]->GetExpressionClass() == ExpressionClass::BOUND_CONSTANT;
    const std::string name =
        is_truncation ? call.children[0]->Cast<duckdb::BoundConstantExpression>().value.ToString() : call.function.name;
    const auto* part = std::ranges::find(kTimeParts, duckdb::StringUtil::Lower(name), &TimePart::name);
    auto arguments = call.children | std::views::filter([](const auto& child) { return !child->IsScalar(); });
    if (std::ranges::distance(arguments) != 1) {
        return INFINITY;
    }
    if (part == kTimeParts.end()) {
        return EstimateTimeBucketCount(*arguments.front(), range_size);
    }
    const double bucket_count = 1 + std::ceil(CountDays(*arguments.front(), range_size) / part->day_count);
    return is_truncation ? bucket_count : std::min(bucket_count, part->max_value_count);
}

}  // namespace

double EstimateTimeBucketCount(const duckdb::Expression& key, double range_size) {
    if (key.GetExpressionClass() == ExpressionClass::BOUND_FUNCTION) {
        return std::min(range_size, CountFunctionValues(key.Cast<duckdb::BoundFunctionExpression>(), range_size));
    }
    if (key.GetExpressionClass() == ExpressionClass::BOUND_CAST && key.return_type.id() == LogicalTypeId::DATE) {
        return std::min(range_size,
                        1 + std::ceil(CountDays(*key.Cast<duckdb::BoundCastExpression>().child, range_size)));
    }
    return range_size;
}

}  // namespace splitplan::staging
