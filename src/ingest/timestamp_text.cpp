#include "ingest/timestamp_text.hpp"

#include <duckdb/function/scalar/strftime_format.hpp>

#include <map>

#include "ingest/sql_function.hpp"

namespace splitplan {
namespace {

const duckdb::StrpTimeFormat& ParseFormat(std::string_view specifier) {
    thread_local std::map<std::string, duckdb::StrpTimeFormat, std::less<>> formats;
    if (const auto match = formats.find(specifier); match != formats.end()) {
        return match->second;
    }
    duckdb::StrpTimeFormat format;
    format.format_specifier = specifier;
    if (const auto error = duckdb::StrTimeFormat::ParseFormatSpecifier(std::string(specifier), format);
        !error.empty()) {
        throw duckdb::InvalidInputException(std::format("format '{}' is invalid: {}", specifier, error));
    }
    return formats.emplace(specifier, std::move(format)).first->second;
}

/// DuckDB reads day 366 of a common year as the first day of the next. Day 365 is then in December.
bool OverflowsYear(const duckdb::StrpTimeFormat& format, const std::string& text) {
    if (!format.HasFormatSpecifier(duckdb::StrTimeSpecifier::DAY_OF_YEAR_PADDED) &&
        !format.HasFormatSpecifier(duckdb::StrTimeSpecifier::DAY_OF_YEAR_DECIMAL)) {
        return false;
    }
    for (size_t offset = text.find("366"); offset != std::string::npos; offset = text.find("366", offset + 1)) {
        const std::string previous_day = std::string(text).replace(offset, 3, "365");
        if (duckdb::StrpTimeFormat::ParseResult fields{}; format.Parse(previous_day, fields) && fields.data[1] == 12) {
            return true;
        }
    }
    return false;
}

std::string FormatIsoTimestamp(duckdb::string_t text, duckdb::string_t specifier) {
    const duckdb::StrpTimeFormat& format = ParseFormat({specifier.GetData(), specifier.GetSize()});
    duckdb::StrpTimeFormat::ParseResult fields{};
    if (!format.Parse(text, fields)) {
        return "";
    }
    if (fields.is_special) {
        return text.GetString();
    }
    const auto [year, month, day, hour, minute, second, nanosecond, offset_seconds] = fields.data;
    if (month == 1 && day == 1 && OverflowsYear(format, text.GetString())) {
        return "";
    }
    std::string result = std::format("{:04}", year);
    // %Y reads "26" as the year 26.
    if (year < 1000 && text.GetString().find(result) == std::string::npos) {
        return "";
    }
    result += std::format("-{:02}-{:02} {:02}:{:02}:{:02}.{:09}", month, day, hour, minute, second, nanosecond);
    if (format.HasFormatSpecifier(duckdb::StrTimeSpecifier::UTC_OFFSET)) {  // It makes a zone name redundant.
        const int32_t seconds = std::abs(offset_seconds);
        return std::format("{}{}{:02}:{:02}:{:02}", result, offset_seconds < 0 ? '-' : '+', seconds / 3600,
                           seconds / 60 % 60, seconds % 60);
    }
    if (fields.tz.empty() || fields.tz == "Z") {
        return result;
    }
    return result + ' ' + fields.tz;
}

}  // namespace

void RegisterTimestampTextFunction(IngestSession& session) {
    using enum duckdb::LogicalTypeId;
    RegisterSqlFunction<FormatIsoTimestamp>(session, "format_iso_timestamp", {VARCHAR, VARCHAR}, VARCHAR);
}

}  // namespace splitplan
