#include "ingest/value_conversion.hpp"

#include <duckdb/common/type_visitor.hpp>

#include "ingest/decimal_cast.hpp"
#include "ingest/timestamp_text.hpp"

namespace splitplan {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

std::string BuildTryCast(const std::string& value, const LogicalType& type) {
    return std::format("TRY_CAST({} AS {})", value, type.ToString());
}

std::string GetTextAlias(const std::string& output) { return output + "_text"; }

/// Returns `input` with a decimal point and without thousands separators. A misplaced separator makes it invalid.
std::string BuildPlainNumberText(std::string input, const CsvOptions& options) {
    if (const std::string& separator = options.thousands_separator; !separator.empty()) {
        const std::string pattern = std::format(
            R"(\s*[-+]?[1-9]\d{{0,2}}(\Q{}\E\d{{3}})+({}\s*))", separator,
            separator == options.decimal_separator ? "" : std::format(R"(([{}]\d*)?)", options.decimal_separator));
        input = std::format("replace(trim({0}, ' '), {1}, if(regexp_full_match({0}, {2}), '', '?'))", input,
                            QuoteSqlString(separator), QuoteSqlString(pattern));
    }
    if (options.decimal_separator == ",") {
        input = std::format("replace(replace({}, '.', '?'), ',', '.')", input);
    }
    return input;
}

ValueConversion BuildNumberConversion(const std::string& input, const std::string& output, const LogicalType& type,
                                      const CsvOptions& options, bool is_declared) {
    const std::string text = GetTextAlias(output);
    ValueConversion conversion{
        .text_sql = std::format("{} AS {}", BuildPlainNumberText(input, options), text),
        .remedy = "correct it, or describe it with --decimal-separator, --thousands-separator or --null-text"};
    if (type.IsFloating()) {
        conversion.cast_sql = BuildTryCast(text, type);
        // An integer must keep every digit, even if the type is declared.
        conversion.is_exact_sql = std::format(
            R"(CASE WHEN abs({1}) < 16777216 THEN true WHEN NOT isfinite({1}) THEN NOT regexp_matches({0}, '\d') )"
            R"(ELSE regexp_matches({0}, '[.eE]') OR printf('%.0f', abs({1})) = trim({0}, ' ').ltrim('+-0') END)",
            text, output);
        conversion.is_exact_sql += std::format(" AND ({} OR prints_as_{}({}, {}))",
                                               is_declared ? output + " <> 0" : "false", type.ToString(), output, text);
        conversion.is_exact_sql += std::format(" AND NOT contains({}, '+-')", text);  // The cast skips a plus sign.
    } else {
        // DuckDB's casts mishandle exponents, and read a lone sign as 0.
        conversion.cast_sql = BuildTryCast(std::format("nullif(normalize_decimal_text({}), '')", text), type);
        conversion.is_exact_sql =
            std::format("normalize_decimal_text({}::VARCHAR) = normalize_decimal_text({})", output, text);
    }
    if (!is_declared) {
        conversion.is_exact_sql += std::format(" AND NOT is_identifier_text({})", text);
        conversion.remedy +=
            "; a number with leading zeros, a plus sign or more digits than FLOAT or DOUBLE keeps is accepted if "
            "--column-type names the column's type";
    }
    return conversion;
}

/// A zone of the tz database such as Europe/Berlin. Abbreviations such as BST or CST stand for several offsets, and
/// the sign of a name such as UTC+2 depends on the convention.
constexpr std::string_view kRegionPattern = R"( ([A-Za-z]+/[-+\w/]+))";

/// Returns a pattern for the time of day that `type` holds without loss.
std::string BuildTimePattern(const LogicalType& type) {
    if (type.id() == LogicalTypeId::DATE) {
        return R"(00?(:00?){0,2}(\.0*)?)";
    }
    const int fraction_digit_count = type.id() == LogicalTypeId::TIMESTAMP_NS ? 9 : 6;
    return std::format(R"(\d\d?(:\d\d?(:\d\d?(\.\d{{0,{}}}0*)?)?)?)", fraction_digit_count);
}

/// Excludes what DuckDB's casts misread or ignore: two-digit years, excess precision, UTC offsets and "PM".
std::string BuildTemporalPattern(const LogicalType& type) {
    if (type.id() == LogicalTypeId::TIME) {
        return std::format(R"(\s*{}\s*)", BuildTimePattern(type));
    }
    const std::string zone_pattern =
        type.id() == LogicalTypeId::TIMESTAMP_TZ
            ? std::format(R"(Z| UTC| GMT|[+-]([01]\d|2[0-3])(:?[0-5]\d(:[0-5]\d)?)?|{})", kRegionPattern)
            : "Z| UTC|[+-][0:]+";
    return std::format(R"((?i)\s*-?(infinity|\d{{4,}}\D\d+\D\d+( \(BC\))?([ T]{}({})?)?)\s*)", BuildTimePattern(type),
                       zone_pattern);
}

/// A change of a region's offset skips some local times and repeats others. Each is tested by reading it back.
std::string BuildUniqueLocalTimeTest(const std::string& text, const std::string& output) {
    const auto matches_instant = [&](int shift_minutes) {
        return std::format(
            "timezone(regexp_extract({0}, '{2}', 1), make_timestamptz(epoch_us({1}) + {3} * 60000000::BIGINT)) = "
            "TRY_CAST(regexp_replace({0}, '{2}', '') AS TIMESTAMP)",
            text, output, kRegionPattern, shift_minutes);
    };
    std::vector<std::string> repetitions;
    for (const int shift_minutes : {-120, -60, -30, 30, 60, 120}) {
        repetitions.push_back(matches_instant(shift_minutes));
    }
    return std::format("CASE WHEN {} IS NOT NULL AND regexp_matches({}, '{}') THEN {} AND NOT ({}) ELSE true END",
                       output, text, kRegionPattern, matches_instant(0), JoinSqlList(repetitions, " OR "));
}

ValueConversion BuildTemporalConversion(const std::string& input, const std::string& output, const LogicalType& type,
                                        const CsvOptions& options) {
    const bool is_date = type.id() == LogicalTypeId::DATE;
    const std::string& format = is_date ? options.date_format : options.timestamp_format;
    ValueConversion conversion{
        .remedy = is_date ? "correct it, or give its format, such as --date-format '%d/%m/%Y'"
                          : "correct it, or give its format, such as --timestamp-format '%d/%m/%Y %H:%M'"};
    std::string text = input;
    std::string width_test_sql;
    if (type.id() == LogicalTypeId::TIME) {
        conversion.remedy = "write it as HH:MM:SS";
    } else if (!format.empty()) {
        text = GetTextAlias(output);
        conversion.text_sql = std::format("format_iso_timestamp({}, {}) AS {}", input, QuoteSqlString(format), text);
        conversion.remedy += "; a two-digit year is %y";
        if (const auto pattern = BuildFieldWidthPattern(format)) {
            width_test_sql = std::format(" AND regexp_full_match({}, '{}')", input, *pattern);
            conversion.remedy +=
                "; numbers without a separator between them need their leading zeros, "
                "and a fraction among them needs 3 digits for %g or 6 for %f";
        }
    } else {
        conversion.remedy += "; none is detected if the order of day, month and year is ambiguous or varies";
    }
    conversion.cast_sql = BuildTryCast(text, type);
    conversion.is_exact_sql =
        std::format("regexp_full_match({}, '{}'){}", text, BuildTemporalPattern(type), width_test_sql);
    if (type.id() == LogicalTypeId::TIMESTAMP_TZ) {
        // The cast applies a named zone to the later values of its vector too, so each branch gets its own vector.
        conversion.cast_sql =
            std::format("CASE WHEN regexp_matches({0}, ' [A-Za-z]') THEN {1} ELSE {1} END", text, conversion.cast_sql);
        conversion.is_exact_sql += " AND " + BuildUniqueLocalTimeTest(text, output);
        conversion.remedy +=
            "; write an offset such as +01:00 in place of a zone abbreviation, and for a local time that a clock "
            "change skips or repeats";
    }
    return conversion;
}

/// DuckDB has no cast from TIMESTAMPTZ to TIMESTAMP_NS, and its TRY_CAST from TIMESTAMP throws on overflow.
std::string BuildTypedCast(const std::string& value, const LogicalType& source_type, const LogicalType& target_type) {
    if (target_type.id() == LogicalTypeId::TIMESTAMP_NS) {
        return std::format("TRY({}::TIMESTAMP_NS)", BuildTryCast(value, LogicalTypeId::TIMESTAMP));
    }
    return BuildTryCast(BuildDecimalCastInput(value, source_type, target_type), target_type);
}

bool ContainsBlob(const LogicalType& type) { return duckdb::TypeVisitor::Contains(type, LogicalTypeId::BLOB); }

/// Returns true if a cast from `input` to `output` can convert between binary data and text, which uses escapes.
bool ConvertsBlob(const LogicalType& input, const LogicalType& output) {
    if (input == output || (!ContainsBlob(input) && !ContainsBlob(output))) {
        return false;
    }
    if (input.id() != output.id() || input.id() == LogicalTypeId::UNION) {
        return true;
    }
    if (input.InternalType() == duckdb::PhysicalType::LIST) {
        return ConvertsBlob(duckdb::ListType::GetChildType(input), duckdb::ListType::GetChildType(output));
    }
    if (input.id() != LogicalTypeId::STRUCT) {
        return true;
    }
    const auto& output_fields = duckdb::StructType::GetChildTypes(output);
    return std::ranges::any_of(duckdb::StructType::GetChildTypes(input), [&](const auto& field) {
        const auto match = std::ranges::find_if(
            output_fields, [&](const auto& other) { return duckdb::StringUtil::CIEquals(other.first, field.first); });
        return match == output_fields.end() ? ContainsBlob(field.second) : ConvertsBlob(field.second, match->second);
    });
}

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
    // The cast would read one byte of PostgreSQL's hexadecimal format, and then the other digits as characters.
    if (is_text && output_type.id() == LogicalTypeId::BLOB) {
        return {.cast_sql = BuildTryCast(input, output_type),
                .is_exact_sql = std::format(R"(NOT regexp_full_match({}, '\\x([0-9a-f]{{2}}){{2,}}'))", input),
                .remedy = R"(write \x before every byte, not once for the whole value as PostgreSQL does)"};
    }
    if (is_text && !output_type.IsNested()) {
        const bool keeps_spaces = output_type.InternalType() == duckdb::PhysicalType::VARCHAR;
        return {.cast_sql = BuildTryCast(keeps_spaces ? input : std::format("trim({})", input), output_type),
                .is_exact_sql = "true",
                .remedy = "correct it"};
    }
    const std::string restored_input = BuildTypedCast(output, output_type, input_type);
    std::string is_exact_sql = std::format("{} IS NOT DISTINCT FROM {}", restored_input, input);
    if (input_type.IsFloating()) {
        is_exact_sql += std::format(" AND signbit({}) = signbit({})", restored_input, input);
    } else if (duckdb::TypeVisitor::Contains(input_type, std::mem_fn(&LogicalType::IsFloating))) {
        is_exact_sql += std::format(" AND {}::VARCHAR = {}::VARCHAR", restored_input, input);
    }
    if (input_type.IsNested() && ConvertsBlob(input_type, output_type)) {
        is_exact_sql += std::format(R"( AND NOT contains({}::VARCHAR, '\x'))", input);
    }
    return {.cast_sql = BuildTypedCast(input, input_type, output_type),
            .is_exact_sql = is_exact_sql,
            .remedy = "cast the column in the file"};
}

}  // namespace splitplan
