// The allow-list of the functions and casts that preserve or reverse the order of one argument.
#pragma once

#include <duckdb/common/enums/date_part_specifier.hpp>
#include <duckdb/planner/expression.hpp>

#include <optional>

namespace splitplan {

/// A call whose other arguments are constants, and which is NULL if `argument` is. It is monotonic over the arguments
/// in GetRegularRange for which it has a value, subject to the fields below.
struct MonotonicCall {
    const duckdb::Expression* expression = nullptr;
    const duckdb::Expression* argument = nullptr;
    bool is_decreasing = false;
    /// Only arguments that are at least this many days apart keep their order. Adding a month to January 30, 23:00
    /// gives a later time than adding it to January 31, 01:00.
    int64_t margin_days = 0;
    /// If set, the order holds in the local time of this zone. The empty name stands for the session's time zone.
    std::optional<std::string> time_zone;
    /// If set, the call extracts this date part and is monotonic only within each of its cycles, as `month` in a year.
    std::optional<duckdb::DatePartSpecifier> cyclic_part;
    /// If not 0, the call returns this many leading characters of a string.
    size_t prefix_length = 0;
};

std::optional<MonotonicCall> MatchMonotonicCall(const duckdb::Expression& expression);

/// Inclusive bounds in the representation of MapToInteger.
struct IntegerRange {
    int64_t minimum = INT64_MIN;
    int64_t maximum = INT64_MAX;
};

/// Returns the arguments for which `call` is known to be monotonic. It excludes infinities, NaN, and the years before
/// 2 and after 9998, whose numbers and text are out of order. Requires an argument that is not a string.
IntegerRange GetRegularRange(const MonotonicCall& call);

/// Returns the number of units of a date or timestamp `type` in a day, or 0 for any other type.
int64_t GetUnitsPerDay(const duckdb::LogicalType& type);

}  // namespace splitplan
