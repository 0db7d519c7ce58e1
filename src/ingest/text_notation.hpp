// Notations of numbers and dates that DuckDB's CSV reader detects as text.
#pragma once

#include <array>
#include <string>
#include <string_view>

namespace splitplan {

/// A column is ambiguous if every value matches `all_pattern` and some value contains `any_pattern`.
struct AmbiguousNotation {
    std::string_view all_pattern;
    std::string_view any_pattern;
    std::string_view load_remedy;
    std::string_view query_remedy;
};

inline constexpr std::array<AmbiguousNotation, 5> kAmbiguousNotations = {{
    {R"(\s*[-+]?(\d+|\d{1,3}([,. '\x{a0}\x{202f}]\d{3})+)([,.]\d+)?\s*)", R"([,'\x{a0}\x{202f}])",
     "for numbers, pass --decimal-separator or --thousands-separator",
     "for numbers, pass decimal_separator = ',' or thousands = ',' to read_csv"},
    {R"((?i)\s*([-+]?\d*\.?\d+|\d{4}-\d\d-\d\d[\d :.]*|NA|#?N/A|#DIV/0!|#VALUE!|#REF!|NULL|None|\\N|-)\s*)",
     R"((?i)[N#]|^\s*-\s*$)", "if it marks a missing value, pass it as --null-text",
     "if it marks a missing value, pass it as nullstr to read_csv"},
    {R"((?i)\s*(\d\d?[-/. ](\d\d?|[a-z]{3,9})[-/. ]|[a-z]{3,9} \d\d?, )\d{4}([ T][\d:.]+ ?([AP]M)?)?\s*)", ".",
     "for dates, pass --date-format or --timestamp-format",
     "for dates, pass dateformat or timestampformat to read_csv, such as dateformat = '%d %b %Y'"},
    {R"((?i)\s*(\d\d?-(Jan|Feb|Ma[ry]|Apr|Ju[nl]|Aug|Sep|Oct|Nov|Dec)-\d\d|\d\d?/\d\d?/\d\d [\d:]+ ?([AP]M)?)\s*)", ".",
     "for dates, pass --date-format or --timestamp-format, in which a two-digit year is %y",
     "for dates, pass dateformat or timestampformat to read_csv, such as dateformat = '%d-%b-%y'"},
    {R"(\s*\(?[-+\x{2212}]?\p{Sc}? ?\p{Nd}[\p{Nd},.\x{ff0e}]* ?\p{Sc}?[-)]?\s*)",
     R"([()\x{2212}\p{Sc}\x{ff10}-\x{ff19}]|\d-)",
     "for numbers, write only ASCII digits, a leading minus sign and a decimal separator",
     "for numbers, remove the symbols with regexp_replace and cast the column"},
}};

/// Returns an aggregate that yields a value of the VARCHAR `column_sql` if the column is ambiguous, and otherwise NULL.
std::string BuildNotationExampleSql(const std::string& column_sql, const AmbiguousNotation& notation);

/// Returns an aggregate that yields the only value of the VARCHAR `column_sql` that is not a number or date. It yields
/// NULL unless there is exactly one, and at least two others.
std::string BuildTextOutlierSql(const std::string& column_sql);

}  // namespace splitplan
