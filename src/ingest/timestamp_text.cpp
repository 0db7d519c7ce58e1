#include "ingest/timestamp_text.hpp"

#include <duckdb/function/scalar/strftime_format.hpp>

#include <map>

#include "base/error.hpp"
#include "ingest/sql_function.hpp"

namespace splitplan {
namespace {

class TimestampFormat : public duckdb::StrpTimeFormat {
public:
    [[nodiscard]] std::optional<std::string> BuildFieldWidthPattern() const {
        std::string pattern;
        bool has_adjacent_numbers = false;
        for (size_t index = 0; index < literals.size(); ++index) {
            for (const char character : literals[index]) {
                if (duckdb::StringUtil::CharacterIsDigit(character)) {
                    pattern += R"(\d)";
                } else if (!pattern.ends_with(R"(\D+)")) {
                    pattern += R"(\D+)";
                }
            }
            if (index < specifiers.size()) {
                pattern += BuildFieldPattern(index);
                has_adjacent_numbers |= IsAdjacentToPreviousNumber(index);
            }
        }
        return has_adjacent_numbers ? std::optional(std::format(R"(\s*{}\s*|\D*)", pattern)) : std::nullopt;
    }

private:
    [[nodiscard]] bool IsAdjacentToPreviousNumber(size_t index) const {
        return index > 0 && index < specifiers.size() && literals[index].empty() && numeric_width[index - 1] > 0 &&
               numeric_width[index] > 0;
    }

    [[nodiscard]] std::string BuildFieldPattern(size_t index) const {
        using enum duckdb::StrTimeSpecifier;
        const auto specifier = specifiers[index];
        if (specifier == UTC_OFFSET || specifier == TZ_NAME) {
            return specifier == UTC_OFFSET ? R"(\D[\d:]*)" : R"(\s*\S*)";
        }
        if (numeric_width[index] <= 0) {
            return "[A-Za-z]+";
        }
        size_t first_index = index;
        while (IsAdjacentToPreviousNumber(first_index)) {
            --first_index;
        }
        // A short fraction could hide a missing leading zero, which a year does not have.
        const bool is_fraction =
            specifier == MILLISECOND_PADDED || specifier == MICROSECOND_PADDED || specifier == NANOSECOND_PADDED;
        const bool can_be_short = first_index == index || (is_fraction && specifiers[first_index] == YEAR_DECIMAL);
        return can_be_short && !IsAdjacentToPreviousNumber(index + 1)
                   ? R"(\d+)"
                   : std::format(R"(\d{{{}}})", numeric_width[index]);
    }
};

const TimestampFormat& ParseFormat(std::string_view specifier) {
    thread_local std::map<std::string, TimestampFormat, std::less<>> formats;
    if (const auto match = formats.find(specifier); match != formats.end()) {
        return match->second;
    }
    TimestampFormat format;
    format.format_specifier = specifier;
    if (const auto error = duckdb::StrTimeFormat::ParseFormatSpecifier(std::string(specifier), format);
        !error.empty()) {
        throw Error(ErrorCode::kInvalidInput, "format '{}' is invalid: {}", specifier, error);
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

std::optional<std::string> BuildFieldWidthPattern(std::string_view format) {
    return ParseFormat(format).BuildFieldWidthPattern();
}

void RegisterTimestampTextFunction(IngestSession& session) {
    using enum duckdb::LogicalTypeId;
    RegisterSqlFunction<FormatIsoTimestamp>(session, "format_iso_timestamp", {VARCHAR, VARCHAR}, VARCHAR);
}

}  // namespace splitplan
