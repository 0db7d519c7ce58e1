#include "plan/monotonic_calls.hpp"

#include <duckdb/planner/expression/list.hpp>

#include <algorithm>
#include <cmath>

#include "bridge/column_bounds.hpp"

namespace splitplan {
namespace {

using duckdb::DatePartSpecifier;
using duckdb::Expression;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::Value;

bool IsDateOrTimestamp(const LogicalType& type) { return GetUnitsPerDay(type) > 0; }
bool HasTimeZone(const LogicalType& type) { return type.id() == LogicalTypeId::TIMESTAMP_TZ; }

bool IsOneOf(std::string_view name, std::initializer_list<std::string_view> names) {
    return std::ranges::find(names, name) != names.end();
}

/// A function call with one argument that is not a constant.
struct CallSite {
    std::string_view name;
    size_t argument_index = 0;
    std::vector<Value> constants;  ///< The other arguments. None is NULL.
};

/// Returns true if the specifiers of `format` are the leading ones of %Y %m %d %H %M %S, which have fixed widths.
bool IsSortableFormat(std::string_view format) {
    std::string specifiers;
    for (size_t index = format.find('%'); index != std::string_view::npos; index = format.find('%', index + 2)) {
        specifiers += format.substr(index + 1, 1);
    }
    return std::string_view("YmdHMS").starts_with(specifiers);
}

bool MatchCast(const duckdb::BoundCastExpression& cast, MonotonicCall& call) {
    const LogicalType& source = cast.child->return_type;
    const LogicalType& target = cast.return_type;
    call.argument = cast.child.get();
    if (HasTimeZone(source) != HasTimeZone(target)) {
        call.time_zone = "";
    }
    const bool is_iso_text = (source.id() == LogicalTypeId::DATE || source.id() == LogicalTypeId::TIMESTAMP) &&
                             target.id() == LogicalTypeId::VARCHAR;
    return is_iso_text || (source.IsNumeric() && target.IsNumeric()) ||
           (IsDateOrTimestamp(source) && IsDateOrTimestamp(target));
}

bool MatchAddition(const CallSite& site, MonotonicCall& call) {
    // The negation of an unsigned number wraps around, and the sum of opposite infinities is NaN, the greatest value.
    if (site.constants.empty()
            ? call.argument->return_type.IsUnsigned()
            : site.constants[0].type().IsFloating() && !std::isfinite(site.constants[0].GetValue<double>())) {
        return false;
    }
    call.is_decreasing = site.name == "-" && site.argument_index == site.constants.size();
    if (!site.constants.empty() && site.constants[0].type().id() == LogicalTypeId::INTERVAL) {
        constexpr int64_t kCalendarMarginDays = 7;
        const auto interval = site.constants[0].GetValue<duckdb::interval_t>();
        if (interval.months != 0 || (interval.days != 0 && HasTimeZone(call.argument->return_type))) {
            call.margin_days = kCalendarMarginDays;
        }
    }
    return true;
}

bool MatchNumericFunction(const CallSite& site, MonotonicCall& call) {
    if (site.constants.empty()) {
        return IsOneOf(site.name,
                       {"floor", "ceil", "ceiling", "trunc", "round", "to_timestamp", "epoch_ms", "make_timestamp"});
    }
    if (site.constants.size() != 1 || !site.constants[0].type().IsNumeric()) {
        return false;
    }
    if (site.name == "round") {
        return site.argument_index == 0 && call.argument->return_type.id() == LogicalTypeId::DECIMAL;
    }
    const auto factor = site.constants[0].GetValue<double>();
    call.is_decreasing = factor < 0;
    return std::isfinite(factor) && factor != 0 &&
           (site.name == "*" || (site.argument_index == 0 && IsOneOf(site.name, {"/", "//"})));
}

bool MatchDatePart(const std::string& name, MonotonicCall& call) {
    using enum DatePartSpecifier;
    constexpr std::array kMonotonicParts{YEAR, ISOYEAR, YEARWEEK, DECADE, CENTURY, MILLENNIUM, EPOCH, JULIAN_DAY};
    constexpr std::array kCyclicParts{QUARTER, MONTH, DOY, WEEK, DAY, ISODOW, DOW, HOUR};
    DatePartSpecifier part{};
    if (!duckdb::TryGetDatePartSpecifier(name, part)) {
        return false;
    }
    if (std::ranges::count(kCyclicParts, part) > 0) {
        call.cyclic_part = part;
    }
    return call.cyclic_part || std::ranges::count(kMonotonicParts, part) > 0;
}

bool MatchTemporalFunction(const CallSite& site, MonotonicCall& call) {
    if (HasTimeZone(call.argument->return_type)) {
        call.time_zone = "";
    }
    if (site.constants.empty()) {
        return IsOneOf(site.name, {"epoch_ms", "epoch_us", "epoch_ns", "last_day"}) ||
               MatchDatePart(std::string(site.name), call);
    }
    if (IsOneOf(site.name, {"date_diff", "datediff"})) {
        call.is_decreasing = site.argument_index == 1;
        return !call.time_zone;
    }
    if (site.constants.size() != 1) {
        return false;
    }
    const bool has_text = site.constants[0].type().id() == LogicalTypeId::VARCHAR;
    const std::string text = has_text ? site.constants[0].ToString() : "";
    if (site.name == "timezone") {
        call.time_zone = text;
        return !text.empty();
    }
    return IsOneOf(site.name, {"date_trunc", "datetrunc", "time_bucket"}) ||
           (site.name == "strftime" && IsSortableFormat(text)) ||
           (IsOneOf(site.name, {"date_part", "datepart"}) && MatchDatePart(text, call));
}

bool MatchPrefixFunction(const CallSite& site, MonotonicCall& call) {
    const bool is_substring = IsOneOf(site.name, {"substr", "substring"}) && site.constants.size() == 2 &&
                              site.constants[0] == Value::BIGINT(1);
    if (site.argument_index == 0 && (is_substring || site.name == "left")) {
        call.prefix_length = std::max<int64_t>(0, site.constants.back().GetValue<int64_t>());
    }
    return call.prefix_length > 0;
}

bool MatchFunction(const duckdb::BoundFunctionExpression& function, MonotonicCall& call) {
    CallSite site{.name = function.function.name};
    for (const auto& child : function.children) {
        if (child->type == duckdb::ExpressionType::VALUE_CONSTANT) {
            site.constants.push_back(child->Cast<duckdb::BoundConstantExpression>().value);
        } else {
            site.argument_index = site.constants.size();
            call.argument = child.get();
        }
    }
    if (site.constants.size() + 1 != function.children.size() || std::ranges::any_of(site.constants, &Value::IsNull)) {
        return false;
    }
    const LogicalType& type = call.argument->return_type;
    if (!type.IsNumeric() && !IsDateOrTimestamp(type)) {
        return type.id() == LogicalTypeId::VARCHAR && MatchPrefixFunction(site, call);
    }
    if (IsOneOf(site.name, {"+", "-"})) {
        return MatchAddition(site, call);
    }
    return type.IsNumeric() ? MatchNumericFunction(site, call) : MatchTemporalFunction(site, call);
}

/// If `expression` multiplies a decimal by a constant, returns the greatest magnitude for which the product fits its
/// type. DuckDB widens the operand's type, and omits the overflow check that the operand's values cannot need.
std::optional<int64_t> FindDecimalFactorLimit(const Expression& expression) {
    const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    if (call == nullptr || call->function.name != "*" || expression.return_type.id() != LogicalTypeId::DECIMAL) {
        return std::nullopt;
    }
    const size_t constant_index = call->children[0]->type == duckdb::ExpressionType::VALUE_CONSTANT ? 0 : 1;
    const Value& factor = call->children[constant_index]->Cast<duckdb::BoundConstantExpression>().value;
    const auto unscaled_factor = MapToInteger(factor);
    const double max_product = std::pow(10.0, duckdb::DecimalType::GetWidth(expression.return_type));
    return unscaled_factor
               ? static_cast<int64_t>(std::min(1e18, max_product / std::abs(static_cast<double>(*unscaled_factor))))
               : 0;
}

IntegerRange GetRegularTimes(const LogicalType& type) {
    const bool has_nanoseconds = type.id() == LogicalTypeId::TIMESTAMP_NS;
    const auto get_start = [&](int32_t year) { return duckdb::Date::FromDate(year, 1, 1).days * GetUnitsPerDay(type); };
    return {.minimum = get_start(has_nanoseconds ? 1679 : 2), .maximum = get_start(has_nanoseconds ? 2261 : 9999) - 1};
}

}  // namespace

std::optional<MonotonicCall> MatchMonotonicCall(const Expression& expression) {
    MonotonicCall call{.expression = &expression};
    const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression);
    const auto* function = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
    const bool matches =
        (cast != nullptr && MatchCast(*cast, call)) || (function != nullptr && MatchFunction(*function, call));
    return matches ? std::optional(call) : std::nullopt;
}

IntegerRange GetRegularRange(const MonotonicCall& call) {
    const LogicalType& type = call.argument->return_type;
    if (IsDateOrTimestamp(type)) {
        return GetRegularTimes(type);
    }
    IntegerRange range{.minimum = MapToInteger(Value::MinimumValue(type)).value_or(INT64_MIN + 1),
                       .maximum = MapToInteger(Value::MaximumValue(type)).value_or(INT64_MAX - 1)};
    const LogicalType& result_type = call.expression->return_type;
    const auto restrict_range = [&](int64_t minimum, int64_t maximum) {
        range = {.minimum = std::max(range.minimum, minimum), .maximum = std::min(range.maximum, maximum)};
    };
    if (type.id() == LogicalTypeId::DECIMAL && result_type.IsFloating()) {
        // DuckDB converts a decimal with more digits than the mantissa in two steps, each of which rounds.
        const int64_t limit = int64_t{1} << (result_type.id() == LogicalTypeId::FLOAT ? 23 : 52);
        restrict_range(-limit, limit);
    } else if (type.IsFloating() && result_type.IsIntegral()) {
        // DuckDB checks the range before it rounds, so 127.5 becomes the TINYINT -128.
        const auto map_limit = [](const Value& limit) {
            return MapToInteger(Value::DOUBLE(std::min(limit.GetValue<double>(), 1e18))).value_or(0);
        };
        restrict_range(map_limit(Value::MinimumValue(result_type)), map_limit(Value::MaximumValue(result_type)));
    } else if (const auto limit = FindDecimalFactorLimit(*call.expression)) {
        restrict_range(-*limit, *limit);
    }
    return range;
}

int64_t GetUnitsPerDay(const LogicalType& type) {
    switch (type.id()) {
        case LogicalTypeId::DATE:
            return 1;
        case LogicalTypeId::TIMESTAMP_SEC:
            return duckdb::Interval::SECS_PER_DAY;
        case LogicalTypeId::TIMESTAMP_MS:
            return duckdb::Interval::SECS_PER_DAY * duckdb::Interval::MSECS_PER_SEC;
        case LogicalTypeId::TIMESTAMP:
        case LogicalTypeId::TIMESTAMP_TZ:
            return duckdb::Interval::MICROS_PER_DAY;
        case LogicalTypeId::TIMESTAMP_NS:
            return duckdb::Interval::NANOS_PER_DAY;
        default:
            return 0;
    }
}

}  // namespace splitplan
