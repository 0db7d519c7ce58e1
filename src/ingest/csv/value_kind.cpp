#include "ingest/csv/value_kind.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <duckdb/common/types/time.hpp>

#include <bit>
#include <charconv>
#include <format>

namespace splitplan {
namespace {

using namespace std::string_view_literals;

constexpr std::array kTimeOfDayFormats = {""sv,          " %H:%M"sv,       " %H:%M:%S"sv,      " %H:%M:%S.%f"sv,
                                          " %I:%M %p"sv, " %I:%M:%S %p"sv, " %I:%M:%S.%f %p"sv};

bool EqualsAny(std::string_view text, std::initializer_list<std::string_view> words) {
    return std::ranges::any_of(words, [&](std::string_view word) { return absl::EqualsIgnoreCase(text, word); });
}

size_t CountLeadingDigits(std::string_view text) {
    return std::ranges::find_if_not(text, [](char character) { return absl::ascii_isdigit(character); }) - text.begin();
}

/// Returns 0 unless `text` is a number with a decimal point and without thousands separators.
uint32_t ClassifyPlainNumber(std::string_view text) {
    constexpr size_t kMaxDecimalDigitCount = 38;
    constexpr uint64_t kMaxExactInteger = uint64_t{1} << 53U;
    const bool has_plus_sign = absl::ConsumePrefix(&text, "+");
    const bool is_negative = !has_plus_sign && absl::ConsumePrefix(&text, "-");
    const size_t digit_count = CountLeadingDigits(text);
    const std::string_view suffix = text.substr(digit_count);
    const bool has_leading_zero = digit_count > 1 && text[0] == '0';
    if (digit_count > 0 && suffix.empty()) {
        uint64_t magnitude = 0;
        if (has_leading_zero || digit_count > kMaxDecimalDigitCount) {
            return kIdentifier;
        }
        if (std::from_chars(text.begin(), text.end(), magnitude).ec != std::errc() ||
            magnitude > uint64_t{INT64_MAX} + (is_negative ? 1 : 0)) {
            return has_plus_sign ? kIdentifier : kHugeInteger;
        }
        if (magnitude > kMaxExactInteger) {
            return has_plus_sign ? kIdentifier : kLargeInteger;
        }
        return has_plus_sign ? kCodeOrNumber : kSmallInteger;
    }
    if (digit_count == 0 && !suffix.starts_with('.')) {
        if (EqualsAny(text, {"inf", "infinity"})) {
            return kInfinity;
        }
        return EqualsAny(text, {"nan"}) ? kFraction : 0U;
    }
    // The most frequent form needs no conversion.
    if (suffix.size() < 2 || suffix[0] != '.' || CountLeadingDigits(suffix.substr(1)) + 1 < suffix.size() ||
        text.size() > kMaxDecimalDigitCount) {
        double number = 0;
        if (const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
            error != std::errc() || end != text.end()) {
            return 0;
        }
    }
    if (has_leading_zero) {
        return kIdentifier;
    }
    // Of the exponents without a sign or a point, programs print only the form "1e20".
    const bool is_code = suffix[0] != '.' && absl::ascii_isdigit(suffix[1]) && (digit_count > 1 || suffix[0] != 'e');
    return is_code ? kCodeOrNumber : kFraction;
}

bool ConsumeAnyPrefix(std::string_view& text, std::initializer_list<std::string_view> prefixes) {
    return std::ranges::any_of(prefixes, [&](std::string_view prefix) { return absl::ConsumePrefix(&text, prefix); });
}

/// Removes a word such as EUR from the start or the end of `text`.
std::string_view RemoveCurrencyCode(std::string_view text) {
    constexpr std::array kCodes = {"USD"sv, "EUR"sv, "GBP"sv, "CHF"sv, "JPY"sv, "CNY"sv, "INR"sv, "CAD"sv, "AUD"sv,
                                   "BRL"sv, "MXN"sv, "SEK"sv, "NOK"sv, "DKK"sv, "PLN"sv, "CZK"sv, "kr"sv,  "zł"sv};
    for (const std::string_view code : kCodes) {
        for (const std::string_view space : {" "sv, "\u00a0"sv}) {
            if (std::string_view rest = text; absl::ConsumePrefix(&rest, code) && absl::ConsumePrefix(&rest, space)) {
                return rest;
            }
            if (std::string_view rest = text; absl::ConsumeSuffix(&rest, code) && absl::ConsumeSuffix(&rest, space)) {
                return rest;
            }
        }
    }
    return text;
}

/// Returns 0 unless `text` is a number that has separators or symbols.
uint32_t ClassifyLocalizedNumber(std::string_view text) {
    constexpr std::string_view kFullWidthCharacters = "０１２３４５６７８９．－";
    if (text.starts_with(kFullWidthCharacters.substr(0, 2)) &&
        text.find_first_not_of(kFullWidthCharacters) == std::string_view::npos) {
        return kDecoratedNumber;
    }
    // ,25 and 9,5E+01.
    if (std::ranges::count(text, ',') == 1 &&
        ClassifyPlainNumber(absl::StrReplaceAll(text, {{",", "."}})) == kFraction && !text.ends_with(',')) {
        return kSeparatedNumber;
    }
    const std::string_view amount = RemoveCurrencyCode(text);
    bool has_symbol = amount.size() < text.size();
    text = amount;
    const auto consume_symbols = [&](std::initializer_list<std::string_view> symbols) {
        while (ConsumeAnyPrefix(text, symbols) || ConsumeAnyPrefix(text, {"$", "R$", "US$", "€", "£", "¥", "₹"})) {
            has_symbol = true;
            ConsumeAnyPrefix(text, {" ", "\u00a0"});
        }
    };
    consume_symbols({"(", "\u2212"});
    ConsumeAnyPrefix(text, {"-", "+"});
    consume_symbols({});
    const size_t first_digit_count = CountLeadingDigits(text);
    if (first_digit_count == 0) {
        return 0;
    }
    const std::string_view number = text;
    text.remove_prefix(first_digit_count);
    // 1,20,000 in Indian notation.
    for (std::string_view rest = text;
         first_digit_count <= 2 && absl::ConsumePrefix(&rest, ",") && CountLeadingDigits(rest) == 2;) {
        rest.remove_prefix(2);
        text = rest.starts_with(',') && CountLeadingDigits(rest.substr(1)) == 3 ? rest : text;
    }
    for (std::string_view rest = text;
         first_digit_count <= 3 && ConsumeAnyPrefix(rest, {",", ".", " ", "'", "’", "\u00a0", "\u202f"}) &&
         CountLeadingDigits(rest) == 3;
         text = rest) {
        rest.remove_prefix(3);
    }
    if (std::string_view rest = text; ConsumeAnyPrefix(rest, {",", "."}) && CountLeadingDigits(rest) > 0) {
        text = rest.substr(CountLeadingDigits(rest));
    }
    const bool has_separator =
        number.substr(0, number.size() - text.size()).find_first_not_of("0123456789. ") != std::string_view::npos;
    ConsumeAnyPrefix(text, {" ", "\u00a0"});
    consume_symbols({")", "-", "%"});
    if (!text.empty()) {
        return 0;
    }
    if (has_symbol) {
        return kDecoratedNumber;
    }
    return has_separator ? kSeparatedNumber : kGroupedDigits;
}

uint32_t ClassifyWord(std::string_view text) {
    if (text == "NO") {
        return kUpperCaseNo;
    }
    for (const auto& [word, kind] : {std::pair{"true"sv, kTrueOrFalse},
                                     {"false", kTrueOrFalse},
                                     {"yes", kYesOrNo},
                                     {"no", kYesOrNo},
                                     {"t", kLetterT},
                                     {"f", kLetterF}}) {
        if (absl::EqualsIgnoreCase(text, word)) {
            const uint32_t letter_case = text == word ? kLowerCaseLetter : kUpperCaseLetter;
            return kind | (text.size() == 1 ? letter_case : 0U);
        }
    }
    return EqualsAny(text, {"NA",
                            "N/A",
                            "N.A.",
                            "<NA>",
                            "NaT",
                            "NULL",
                            "(null)",
                            "None",
                            "nil",
                            "\\N",
                            "-",
                            "--",
                            "–",
                            "—",
                            "?",
                            ".",
                            "#N/A",
                            "#DIV/0!",
                            "#VALUE!",
                            "#REF!",
                            "#NUM!",
                            "#NAME?",
                            "#NULL!",
                            "N/D",
                            "n.d.",
                            "k.A.",
                            "TBD",
                            "TBA",
                            "TBC",
                            "unknown",
                            "missing",
                            "undefined",
                            "not available",
                            "not applicable"})
               ? kMissingMarker
               : 0U;
}

/// Returns `text` with 9 for each digit and one 'a' for each run of letters, up to the first colon.
std::string GetDateShape(std::string_view text) {
    std::string shape;
    for (const char character : text.substr(0, text.find(':'))) {
        if (!absl::ascii_isalpha(character)) {
            shape += absl::ascii_isdigit(character) ? '9' : character;
        } else if (!shape.ends_with('a')) {
            shape += 'a';
        }
    }
    return shape;
}

/// Returns true if `word` is the name of a month in a western European language, or at least three of its letters.
bool IsMonthName(std::string_view word) {
    constexpr std::string_view kNames =
        " january february march april may june july august september october november december"
        " januar jänner februar märz mrz mai juni juli oktober dezember janvier février mars avril juin juillet août"
        " septembre octobre novembre décembre enero febrero marzo abril mayo junio julio agosto septiembre octubre"
        " noviembre diciembre gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre januari februari"
        " maart mrt mei augustus janeiro fevereiro março maio junho julho setembro outubro novembro dezembro";
    return word.size() >= 3 && absl::StrContains(kNames, " " + absl::AsciiStrToLower(word));
}

/// Returns true if `text` is a day, a month and a year of four digits in any order, before any time of day.
bool HasDateParts(std::string_view text) {
    constexpr int kMaxDay = 31;
    if (const size_t colon = text.find(':'); colon != std::string_view::npos) {
        text = text.substr(0, text.find_last_of(" T", colon));
    }
    std::string parts;  // 'y' for a year, 'm' for the name of a month, 'n' for a day or the number of a month.
    for (std::string_view part : absl::StrSplit(text, absl::ByAnyChar(" ,./-"), absl::SkipEmpty())) {
        const size_t digit_count = CountLeadingDigits(part);
        int number = 0;
        std::from_chars(part.begin(), part.end(), number);
        if (digit_count == 4 && part.size() == 4 && (part.starts_with("19") || part.starts_with("20"))) {
            parts += 'y';
        } else if (digit_count > 0 && digit_count <= 2 && number <= kMaxDay &&
                   EqualsAny(part.substr(digit_count), {"", "st", "nd", "rd", "th", "er"})) {
            parts += 'n';
        } else if (IsMonthName(part)) {
            parts += 'm';
        } else if (part != "de" && !(parts.empty() &&
                                     EqualsAny(part.substr(0, 3), {"mon", "tue", "wed", "thu", "fri", "sat", "sun"}))) {
            return false;
        }
    }
    // Versions such as 2026.1.0 are not dates.
    return parts == "nmy" || parts == "mny" || parts == "ymn" ||
           (parts == "nny" && text.find_first_of("./-") != std::string_view::npos) ||
           (parts == "ynn" && !absl::StrContains(text, '.'));
}

bool HasDateShape(std::string_view text) {
    const std::string shape = GetDateShape(text);
    const bool has_time = text.find(':') != std::string_view::npos;
    const std::string_view date = has_time ? std::string_view(shape).substr(0, shape.find_last_of(" a")) : shape;
    if (EqualsAny(date, {"99-a-99", "9-a-99", "99 a 99", "9 a 99", "99/a/99", "9/a/99", "99a99"})) {
        const std::string month = absl::AsciiStrToLower(text.substr(date.find('a'), 3));
        return absl::StrContains(" jan feb mar apr may jun jul aug sep oct nov dec ", " " + month + " ");
    }
    if (date.starts_with("9999年9") && absl::StrContains(date, "9月9") && date.ends_with("9日")) {
        return true;
    }
    const bool has_year = (date == "9999-99-99" && (text.starts_with("19") || text.starts_with("20"))) ||
                          ((date == "99/99/9999" || date == "99.99.9999" || date == "99-99-9999") &&
                           (text.substr(6, 2) == "19" || text.substr(6, 2) == "20"));
    // A timestamp with a zone abbreviation stays text.
    return (has_year && !absl::ascii_isalpha(text.back())) || text.starts_with("0000-00-00") ||
           (HasDateParts(text) && (!has_time || !absl::ascii_isalpha(text.back()) ||
                                   absl::EndsWithIgnoreCase(text, "AM") || absl::EndsWithIgnoreCase(text, "PM")));
}

uint32_t ClassifyFormattedDate(std::string_view text, uint32_t& date_formats) {
    uint32_t kinds = 0;
    uint32_t matches = 0;
    const uint32_t all_formats = (1U << GetDateFormats().size()) - 1;
    for (const uint32_t candidates : {date_formats & all_formats, ~date_formats & all_formats}) {
        for (uint32_t remaining = kinds == 0 ? candidates : 0; remaining != 0; remaining &= remaining - 1) {
            const size_t index = std::countr_zero(remaining);
            if (const auto parsed = ParseFormattedTimestamp(text, index)) {
                matches |= 1U << index;
                kinds |= absl::StrContains(GetDateFormats()[index], "%y") ? kShortDate : kFormattedDate;
                kinds |= parsed->kind == kStandardDate ? 0U : kFormattedTime;
            }
        }
    }
    date_formats &= kinds == 0 ? all_formats : matches;
    return kinds;
}

std::optional<ParsedTimestamp> ParseWithFormat(std::string_view text, const duckdb::StrpTimeFormat& format,
                                               ValueKind kind, int32_t min_year) {
    duckdb::StrpTimeFormat::ParseResult fields{};
    ParsedTimestamp parsed{.kind = kind};
    if (format.Empty() || !format.Parse(text.data(), text.size(), fields) || fields.is_special ||
        fields.data[0] < min_year || !fields.TryToTimestamp(parsed.timestamp)) {
        return std::nullopt;
    }
    return parsed;
}

/// Excludes codes that DuckDB's cast accepts, such as 100234-1-2 and 4711/1/2.
bool StartsWithStandardDate(std::string_view text) {
    constexpr size_t kYearBytes = 4;
    if (CountLeadingDigits(text) != kYearBytes || text.size() < "YYYY-M-D"sv.size()) {
        return false;
    }
    const bool is_padded = text.size() >= "YYYY-MM-DD"sv.size() && text[7] == text[kYearBytes] &&
                           CountLeadingDigits(text.substr("YYYY-MM-"sv.size())) == 2;
    return (text[kYearBytes] == '-' && is_padded) ||
           ((text[kYearBytes] == '-' || text[kYearBytes] == '/') &&
            ((text >= "1800" && text < "2200") || text.starts_with("0001") || text.starts_with("9999")));
}

}  // namespace

std::string CsvNotation::NormalizeNumber(std::string_view text) const {
    std::string number(text);
    if (!thousands_separator.empty()) {
        absl::StrReplaceAll({{thousands_separator, ""}}, &number);
    }
    if (decimal_separator != '.') {
        std::ranges::replace(number, '.', '?');
        std::ranges::replace(number, decimal_separator, '.');
    }
    return number;
}

const std::vector<std::string>& GetDateFormats() {
    // No locale writes the month first with dots.
    static const std::vector<std::string> kFormats = {
        "%d/%m/%Y",  "%m/%d/%Y", "%d-%m-%Y", "%m-%d-%Y",      "%d.%m.%Y",     "%Y.%m.%d",     "%Y-%m-%d",
        "%Y/%m/%d",  "%d-%b-%Y", "%d/%b/%Y", "%d%b%Y",        "%d %b %Y",     "%d %B %Y",     "%b %d, %Y",
        "%B %d, %Y", "%b %d %Y", "%B %d %Y", "%A, %B %d, %Y", "%A, %d %B %Y", "%a, %d %b %Y", "%d/%m/%y",
        "%m/%d/%y",  "%y/%m/%d", "%d-%m-%y", "%m-%d-%y",      "%y-%m-%d",     "%d.%m.%y",     "%y.%m.%d"};
    return kFormats;
}

std::string_view GetTimeFormat(std::string_view text) {
    const size_t first_colon = text.find(':');
    if (first_colon == std::string_view::npos) {
        return kTimeOfDayFormats[0];
    }
    const std::string_view rest = text.substr(first_colon + 1);
    const size_t index = 1 + (absl::StrContains(rest, ':') ? 1 : 0) + (absl::StrContains(rest, '.') ? 1 : 0);
    return kTimeOfDayFormats.at(absl::ascii_isalpha(text.back()) ? index + 3 : index);
}

std::optional<ParsedTimestamp> ParseFormattedTimestamp(std::string_view text, size_t format_index) {
    constexpr int32_t kMinYear = 1000;  // %Y also accepts two digits, which could be the day.
    static const auto kParsers = [] {
        std::vector<duckdb::StrpTimeFormat> parsers;
        for (const std::string& date_format : GetDateFormats()) {
            for (const std::string_view time_format : kTimeOfDayFormats) {
                duckdb::StrTimeFormat::ParseFormatSpecifier(date_format + std::string(time_format),
                                                            parsers.emplace_back());
            }
        }
        return parsers;
    }();
    const std::string& format = GetDateFormats()[format_index];
    // Versions such as 1.2.10 and codes such as 4711/1/2 are not dates.
    if ((absl::StrContains(format, "%y") && format[2] != '/' &&
         !GetDateShape(text).starts_with(std::format("99{0}99{0}99", format[2]))) ||
        (format.starts_with("%Y") && (text < "1800" || text >= "2200"))) {
        return std::nullopt;
    }
    const size_t time_index = std::ranges::find(kTimeOfDayFormats, GetTimeFormat(text)) - kTimeOfDayFormats.begin();
    return ParseWithFormat(text, kParsers[(format_index * kTimeOfDayFormats.size()) + time_index],
                           time_index == 0 ? kStandardDate : kStandardTimestamp, kMinYear);
}

std::optional<ParsedTimestamp> ParseStandardTimestamp(std::string_view text, const CsvNotation& notation) {
    if (notation.HasDateFormat()) {
        if (auto parsed = ParseWithFormat(text, notation.date_format, kStandardDate, INT32_MIN)) {
            return parsed;
        }
        if (auto parsed = ParseWithFormat(text, notation.timestamp_format, kStandardTimestamp, INT32_MIN)) {
            return parsed;
        }
    }
    ParsedTimestamp parsed;
    bool has_offset = false;
    duckdb::string_t zone_name(nullptr, 0);
    if (!StartsWithStandardDate(text) || duckdb::Timestamp::TryConvertTimestampTZ(
                                             text.data(), text.size(), parsed.timestamp, true, has_offset, zone_name,
                                             &parsed.nanoseconds) != duckdb::TimestampCastResult::SUCCESS) {
        return std::nullopt;
    }
    const std::string zone = zone_name.GetString();
    parsed.has_zone_name = absl::StrContains(zone, '/');
    if (!zone.empty() && !parsed.has_zone_name && !absl::EqualsIgnoreCase(zone, "UTC")) {
        return std::nullopt;  // An abbreviation can stand for several offsets, or be AM or PM.
    }
    if (has_offset || parsed.has_zone_name) {
        parsed.kind = kZonedTimestamp;
    } else if (parsed.nanoseconds != 0) {
        parsed.kind = kNanosecondTimestamp;
    } else if (!absl::StrContains(text, ':') && text.size() <= "YYYY-MM-DD (BC)"sv.size() &&
               parsed.timestamp.value % duckdb::Interval::MICROS_PER_DAY == 0) {
        parsed.kind = kStandardDate;
    }
    return parsed;
}

uint32_t ClassifyValue(std::string_view text, const CsvNotation& notation, uint32_t& date_formats) {
    constexpr size_t kMaxDateBytes = 64;
    if (text.empty()) {
        return kOtherText;  // The options say that it is not NULL.
    }
    text = TrimSpaces(text);
    if (text.empty()) {
        return kBlankValue;
    }
    if (const auto parsed = ParseStandardTimestamp(text, notation)) {
        return parsed->kind | (parsed->nanoseconds != 0 ? kNanosecondTimestamp : 0U);
    }
    if (const uint32_t kind = notation.HasNumberSeparators() ? ClassifyPlainNumber(notation.NormalizeNumber(text))
                                                             : ClassifyPlainNumber(text)) {
        return kind;
    }
    if (text.size() > kMaxDateBytes) {
        return kOtherText;
    }
    duckdb::idx_t end = 0;
    duckdb::dtime_t time{};
    int32_t nanoseconds = 0;
    if (absl::StrContains(text, ':') && text.find_first_not_of("0123456789:.") == std::string_view::npos &&
        duckdb::Time::TryConvertTime(text.data(), text.size(), end, time, true, &nanoseconds) && nanoseconds == 0) {
        return kTimeOfDay;
    }
    if (const uint32_t kind = ClassifyLocalizedNumber(text)) {
        return kind;
    }
    if (const uint32_t kinds = text.size() < "1/2/34"sv.size() ? 0 : ClassifyFormattedDate(text, date_formats)) {
        return kinds;
    }
    if (const uint32_t kind = ClassifyWord(text)) {
        return kind;
    }
    return HasDateShape(text) ? kInvalidDate : kOtherText;
}

}  // namespace splitplan
