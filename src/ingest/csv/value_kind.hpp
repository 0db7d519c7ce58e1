// Classifies and parses the text of one CSV field.
#pragma once

#include <duckdb/common/types/date.hpp>
#include <duckdb/common/types/timestamp.hpp>
#include <duckdb/function/scalar/strftime_format.hpp>

#include <optional>

#include "ingest/csv/tokenizer.hpp"

namespace splitplan {

/// The options that describe the values of a file.
struct CsvNotation {
    [[nodiscard]] bool IsNull(const CsvField& field) const {
        return field.data == nullptr || ((allows_quoted_nulls || !field.is_quoted) &&
                                         std::ranges::find(null_texts, field.GetText()) != null_texts.end());
    }
    [[nodiscard]] bool HasDateFormat() const { return !date_format.Empty() || !timestamp_format.Empty(); }
    [[nodiscard]] bool HasNumberSeparators() const { return decimal_separator != '.' || !thousands_separator.empty(); }
    /// Returns `text` with a decimal point and without thousands separators.
    [[nodiscard]] std::string NormalizeNumber(std::string_view text) const;

    std::vector<std::string> null_texts = {""};
    bool allows_quoted_nulls = true;
    char decimal_separator = '.';
    std::string thousands_separator;
    duckdb::StrpTimeFormat date_format;
    duckdb::StrpTimeFormat timestamp_format;
};

/// A set of kinds is a bit mask.
enum ValueKind : uint32_t {
    kBlankValue = 1U << 0U,        ///< Only spaces.
    kSmallInteger = 1U << 1U,      ///< DOUBLE holds it exactly.
    kLargeInteger = 1U << 2U,      ///< BIGINT holds it.
    kHugeInteger = 1U << 3U,       ///< DECIMAL(38,0) holds it.
    kFraction = 1U << 4U,          ///< Also NaN and numbers with an exponent.
    kInfinity = 1U << 5U,          ///< A number or a date.
    kCodeOrNumber = 1U << 6U,      ///< +49 or 12E3, which are numbers only among fractions.
    kIdentifier = 1U << 7U,        ///< 00120, or more than 38 digits.
    kSeparatedNumber = 1U << 8U,   ///< 1,200 or 1,5.
    kGroupedDigits = 1U << 9U,     ///< 1 200 or 1.200.300, which are numbers only among other numbers.
    kDecoratedNumber = 1U << 10U,  ///< $5, (5), 5- or 5%.
    kTrueOrFalse = 1U << 11U,
    kYesOrNo = 1U << 12U,
    kUpperCaseNo = 1U << 13U,  ///< Also a country code.
    kLetterT = 1U << 14U,
    kLetterF = 1U << 15U,
    kTimeOfDay = 1U << 16U,
    kStandardDate = 1U << 17U,  ///< In ISO 8601, or in a format of the CsvNotation; so are the next three.
    kStandardTimestamp = 1U << 18U,
    kNanosecondTimestamp = 1U << 19U,
    kZonedTimestamp = 1U << 20U,
    kFormattedDate = 1U << 21U,  ///< In one of GetDateFormats() with a year of four digits.
    kShortDate = 1U << 22U,      ///< In one of GetDateFormats() with a year of two digits.
    kFormattedTime = 1U << 23U,  ///< Accompanies one of the last two if a time of day follows.
    kInvalidDate = 1U << 24U,    ///< Has the form of a date, as 2026-02-30 and 14-Mar-26 do, but no certain reading.
    kMissingMarker = 1U << 25U,  ///< n/a or NULL.
    kRepeatedName = 1U << 26U,   ///< The name of its column.
    kOtherText = 1U << 27U,
    kUpperCaseLetter = 1U << 28U,  ///< This or the next accompanies kLetterT and kLetterF.
    kLowerCaseLetter = 1U << 29U,
};

inline constexpr uint32_t kIntegerKinds = kSmallInteger | kLargeInteger | kHugeInteger;
inline constexpr uint32_t kNumberKinds = kIntegerKinds | kFraction | kInfinity | kCodeOrNumber | kIdentifier |
                                         kSeparatedNumber | kGroupedDigits | kDecoratedNumber;
inline constexpr uint32_t kBooleanKinds =
    kTrueOrFalse | kYesOrNo | kUpperCaseNo | kLetterT | kLetterF | kUpperCaseLetter | kLowerCaseLetter;
inline constexpr uint32_t kStandardDateKinds =
    kStandardDate | kStandardTimestamp | kNanosecondTimestamp | kZonedTimestamp;
inline constexpr uint32_t kDateKinds = kStandardDateKinds | kFormattedDate | kShortDate | kFormattedTime | kInvalidDate;

/// Returns the strptime formats of the dates that are detected. A set of them is a bit mask of their indexes.
const std::vector<std::string>& GetDateFormats();

/// Returns the kinds of `text`, which is not NULL. For kFormattedDate and kShortDate, removes the formats that do not
/// fit `text` from `date_formats`.
uint32_t ClassifyValue(std::string_view text, const CsvNotation& notation, uint32_t& date_formats);

struct ParsedTimestamp {
    ValueKind kind = kStandardTimestamp;  ///< One of kStandardDateKinds.
    duckdb::timestamp_t timestamp{};      ///< For kZonedTimestamp in UTC, unless `has_zone_name`.
    int32_t nanoseconds = 0;              ///< After the microseconds.
    bool has_zone_name = false;
};

/// Parses text of kStandardDateKinds.
std::optional<ParsedTimestamp> ParseStandardTimestamp(std::string_view text, const CsvNotation& notation);
/// Parses a date in GetDateFormats()[format_index], and a time of day that follows it.
std::optional<ParsedTimestamp> ParseFormattedTimestamp(std::string_view text, size_t format_index);
/// Returns the strptime format of the time of day at the end of `text`, or an empty string.
std::string_view GetTimeFormat(std::string_view text);

/// Parses the most frequent form of kSmallInteger: up to 15 digits without a leading zero.
inline bool TryParseDigits(std::string_view text, int64_t& number) {
    constexpr size_t kMaxDigitCount = 15;
    if (text.empty() || text.size() > kMaxDigitCount || (text[0] == '0' && text.size() > 1)) {
        return false;
    }
    number = 0;
    bool has_only_digits = true;
    for (const char character : text) {
        const auto digit = static_cast<uint8_t>(character - '0');
        has_only_digits &= digit <= 9;
        number = (number * 10) + digit;
    }
    return has_only_digits;
}

/// Parses the most frequent form of kStandardDate: YYYY-MM-DD.
inline bool TryParseIsoDate(std::string_view text, duckdb::date_t& date) {
    if (text.size() != std::string_view("YYYY-MM-DD").size() || text[4] != '-' || text[7] != '-') {
        return false;
    }
    bool has_only_digits = true;
    const auto read_pair = [&](size_t index) {
        const auto high = static_cast<uint8_t>(text[index] - '0');
        const auto low = static_cast<uint8_t>(text[index + 1] - '0');
        has_only_digits &= high <= 9 && low <= 9;
        return (high * 10) + low;
    };
    const int32_t year = (read_pair(0) * 100) + read_pair(2);
    const int32_t month = read_pair(5);
    const int32_t day = read_pair(8);
    return has_only_digits && duckdb::Date::TryFromDate(year, month, day, date);
}

}  // namespace splitplan
