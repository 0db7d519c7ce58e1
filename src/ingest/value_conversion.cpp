#include "ingest/value_conversion.hpp"

#include <duckdb/common/type_visitor.hpp>

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

std::string BuildTryCast(const std::string& value, const LogicalType& type) {
    return std::format("TRY_CAST({} AS {})", value, type.ToString());
}

ValueConversion BuildNumberConversion(std::string input, const std::string& output, const LogicalType& type,
                                      const CsvOptions& options, bool is_declared) {
    if (!options.thousands_separator.empty()) {
        input = std::format(R"(regexp_replace({}, {}, '\1', 'g'))", input,
                            QuoteSqlString(R"(\Q)" + options.thousands_separator + R"(\E(\d\d\d))"));
    }
    if (options.decimal_separator == ",") {
        input = std::format("replace(replace({}, '.', '?'), ',', '.')", input);  // A point makes the cast fail.
    }
    ValueConversion conversion{
        .cast_sql = BuildTryCast(input, type),
        .remedy = "correct it, or describe it with --decimal-separator, --thousands-separator or --null-text"};
    if (type.IsFloating()) {
        // An integer must keep every digit, even if the type is declared.
        conversion.is_exact_sql = std::format(
            R"(CASE WHEN abs({1}) < 16777216 THEN true WHEN NOT isfinite({1}) THEN NOT regexp_matches({0}, '\d') )"
            R"(ELSE regexp_matches({0}, '[.eE]') OR printf('%.0f', abs({1})) = trim({0}, ' ').ltrim('+-0') END)",
            input, output);
        conversion.is_exact_sql +=
            std::format(" AND ({} OR prints_as_{}({}, {}))", is_declared ? output + " <> 0" : "false", type.ToString(),
                        output, input);
    } else {
        const int scale = type.id() == LogicalTypeId::DECIMAL ? duckdb::DecimalType::GetScale(type) : 0;
        conversion.is_exact_sql = std::format("count_decimal_places({}) <= {}", input, scale);
    }
    if (!is_declared) {
        conversion.is_exact_sql += std::format(" AND NOT is_identifier_text({})", input);
        conversion.remedy +=
            "; a number with leading zeros, a plus sign or more digits than FLOAT or DOUBLE keeps is accepted if "
            "--column-type names the column's type";
    }
    return conversion;
}

/// Returns a pattern for the time of day that `type` holds without loss.
std::string BuildTimePattern(const LogicalType& type) {
    if (type.id() == LogicalTypeId::DATE) {
        return "[0:.]+";
    }
    const int fraction_digit_count = type.id() == LogicalTypeId::TIMESTAMP_NS ? 9 : 6;
    return std::format(R"([\d:]+(\.\d{{0,{}}}0*)?)", fraction_digit_count);
}

/// Excludes what DuckDB's casts misread or ignore: two-digit years, excess precision, UTC offsets and "PM".
std::string BuildTemporalPattern(const LogicalType& type) {
    if (type.id() == LogicalTypeId::TIME) {
        return std::format(R"(\s*{}\s*)", BuildTimePattern(type));
    }
    const char* zone_pattern = type.id() == LogicalTypeId::TIMESTAMP_TZ ? "[Z +-].*" : "Z| UTC|[+-][0:]+";
    return std::format(R"((?i)\s*-?(infinity|\d{{4,}}\D\d+\D\d+( \(BC\))?([ T]{}({})?)?)\s*)", BuildTimePattern(type),
                       zone_pattern);
}

ValueConversion BuildTemporalConversion(const std::string& input, const std::string& output, const LogicalType& type,
                                        const CsvOptions& options) {
    const bool is_date = type.id() == LogicalTypeId::DATE;
    const std::string& format = is_date ? options.date_format : options.timestamp_format;
    ValueConversion conversion{
        .cast_sql = BuildTryCast(input, type),
        .is_exact_sql = std::format("regexp_full_match({}, '{}')", input, BuildTemporalPattern(type)),
        .remedy = is_date ? "correct it, or give its format, such as --date-format '%d/%m/%Y'"
                          : "correct it, or give its format, such as --timestamp-format '%d/%m/%Y %H:%M'"};
    if (type.id() == LogicalTypeId::TIME) {
        conversion.remedy = "write it as HH:MM:SS";
    } else if (!format.empty()) {
        const std::string timestamp = std::format("try_strptime({}, {})", input, QuoteSqlString(format));
        conversion.cast_sql = BuildTryCast(timestamp, type);
        // %Y reads "26" as the year 26, so a year below 100 must be written with four digits.
        conversion.is_exact_sql =
            std::format("{0} = {1} AND (year({0}) >= 100 OR contains({2}, printf('%04d', year({0})))) IS NOT FALSE",
                        output, timestamp, input);
        conversion.remedy += "; a two-digit year is %y";
    } else {
        conversion.remedy += "; none is detected if the order of day, month and year is ambiguous or varies";
        if (type.id() == LogicalTypeId::TIMESTAMP_TZ) {
            // The cast applies a named zone to the later values of its vector too, so each branch gets its own vector.
            conversion.cast_sql = std::format("CASE WHEN regexp_matches({0}, ' [A-Za-z]') THEN {1} ELSE {1} END", input,
                                              conversion.cast_sql);
        }
    }
    return conversion;
}

/// DuckDB has no cast from TIMESTAMPTZ to TIMESTAMP_NS, and its TRY_CAST from TIMESTAMP throws on overflow.
std::string BuildTypedCast(const std::string& value, const LogicalType& target_type) {
    if (target_type.id() == LogicalTypeId::TIMESTAMP_NS) {
        return std::format("TRY({}::TIMESTAMP_NS)", BuildTryCast(value, LogicalTypeId::TIMESTAMP));
    }
    return BuildTryCast(value, target_type);
}

bool ContainsBlob(const LogicalType& type) { return duckdb::TypeVisitor::Contains(type, LogicalTypeId::BLOB); }

}  // namespace

ValueConversion BuildValueConversion(const std::string& input, const LogicalType& input_type, const std::string& output,
                                     const LogicalType& output_type, const CsvOptions& options, bool is_declared) {
    const bool is_text = input_type.id() == LogicalTypeId::VARCHAR;
    if (is_text && output_type.IsNumeric()) {
        return BuildNumberConversion(input, output, output_type, options, is_declared);
    }
    if (is_text && output_type.IsTemporal()) {
        return BuildTemporalConversion(input, output, output_type, options);
    }
    // A cast would write escapes such as \xC3.
    if (input_type.id() == LogicalTypeId::BLOB && output_type.id() == LogicalTypeId::VARCHAR) {
        return {.cast_sql = BuildTryCast(std::format("TRY(decode({}))", input), output_type),
                .is_exact_sql = "true",
                .remedy = "binary data must be valid UTF-8 to be text"};
    }
    if (is_text && !output_type.IsNested()) {
        const bool keeps_spaces = output_type.InternalType() == duckdb::PhysicalType::VARCHAR;
        return {.cast_sql = BuildTryCast(keeps_spaces ? input : std::format("trim({})", input), output_type),
                .is_exact_sql = "true",
                .remedy = "correct it"};
    }
    const std::string restored_input = BuildTypedCast(output, input_type);
    std::string is_exact_sql = std::format("{} IS NOT DISTINCT FROM {}", restored_input, input);
    if (input_type.IsFloating()) {
        is_exact_sql += std::format(" AND signbit({}) = signbit({})", restored_input, input);
    } else if (duckdb::TypeVisitor::Contains(input_type, std::mem_fn(&LogicalType::IsFloating))) {
        is_exact_sql += std::format(" AND {}::VARCHAR = {}::VARCHAR", restored_input, input);
    }
    if (input_type.IsNested() && ContainsBlob(input_type) != ContainsBlob(output_type)) {
        is_exact_sql += std::format(R"( AND NOT contains({}::VARCHAR, '\x'))", input);
    }
    return {.cast_sql = BuildTypedCast(input, output_type),
            .is_exact_sql = is_exact_sql,
            .remedy = "cast the column in the file"};
}

}  // namespace splitplan
