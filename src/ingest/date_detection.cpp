#include "ingest/date_detection.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

namespace splitplan {
namespace {

/// Returns the part of `format` that spans the numeric day, month and year, with a year of either length written as
/// %Y. Returns an empty string if one of them is missing.
std::string GetNumericDatePart(std::string format) {
    format = absl::StrReplaceAll(format, {{"%-", "%"}, {"%y", "%Y"}});
    const auto [first, last] = std::minmax({format.find("%d"), format.find("%m"), format.find("%Y")});
    return last == std::string::npos ? "" : format.substr(first, last + 2 - first);
}

/// Returns the user's format for dates, or else that for timestamps.
const std::string& GetGivenFormat(const CsvOptions& options) {
    return options.date_format.empty() ? options.timestamp_format : options.date_format;
}

std::string SwapDayAndMonth(const std::string& format) {
    return absl::StrReplaceAll(format, {{"%d", "%m"}, {"%m", "%d"}});
}

/// `given_format` is the user's format for the other of DATE and TIMESTAMP.
std::string ChooseFormat(const std::string& detected_format, const std::string& given_format) {
    const std::string date_part = GetNumericDatePart(given_format);
    if (date_part.empty()) {
        return detected_format;
    }
    if (detected_format.empty()) {
        // DuckDB's cast takes any separator, and reads the month before the day.
        const bool contradicts_iso =
            given_format.find("%Y") != std::string::npos && date_part.starts_with("%Y") && date_part.ends_with("%m");
        return contradicts_iso ? date_part : "";
    }
    const bool has_opposite_order = GetNumericDatePart(detected_format) == SwapDayAndMonth(date_part);
    return has_opposite_order ? SwapDayAndMonth(detected_format) : detected_format;
}

}  // namespace

std::map<size_t, std::string> DetectDateFormats(const CsvFileProfile& profile, const CsvOptions& options) {
    const std::string excluded_part = SwapDayAndMonth(GetNumericDatePart(GetGivenFormat(options)));
    std::map<size_t, std::string> formats;
    for (size_t index = 0; index < profile.columns.size(); ++index) {
        const ColumnReading reading = profile.columns[index].ChooseReading();
        std::vector<std::string> matches;
        for (size_t format_index = 0; const std::string& format : GetDateFormats()) {
            const bool fits = (reading.date_formats >> format_index++) % 2 != 0 && !absl::StrContains(format, "%y");
            if (fits && (reading.ambiguity != Ambiguity::kDateOrder || GetNumericDatePart(format) != excluded_part)) {
                matches.push_back(format);
            }
        }
        if (matches.size() == 1 || (!matches.empty() && reading.ambiguity == Ambiguity::kNone)) {
            formats[index] = matches[0] + std::string(GetTimeFormat(TrimSpaces(reading.example.text)));
        }
    }
    return formats;
}

CsvOptions ApplyDateFormat(const InputFile& file, size_t column_index, CsvOptions options) {
    const auto match = file.date_formats.find(column_index);
    const std::string format =
        ChooseFormat(match == file.date_formats.end() ? "" : match->second, GetGivenFormat(options));
    for (std::string* option : {&options.date_format, &options.timestamp_format}) {
        *option = option->empty() ? format : *option;
    }
    return options;
}

}  // namespace splitplan
