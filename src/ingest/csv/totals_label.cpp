#include "ingest/csv/totals_label.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

namespace splitplan {

std::vector<std::string_view> ReadLastNumberLines(const CsvSource& source, std::string& buffer) {
    constexpr uint64_t kTailBytes = 64 << 10;
    const std::string_view tail =
        source.ReadText(std::max(source.GetSize(), kTailBytes) - kTailBytes, kTailBytes, buffer);
    std::vector<std::string_view> lines =
        absl::StrSplit(tail, absl::ByChar(tail.find('\n') == std::string_view::npos ? '\r' : '\n'));
    std::erase_if(lines, [](std::string_view line) { return std::ranges::none_of(line, absl::ascii_isdigit); });
    return lines;
}

std::vector<std::string_view> SplitNonEmptyFields(std::string_view line) {
    return absl::StrSplit(line, absl::ByAnyChar(",;|\t\"\r"), absl::SkipWhitespace());
}

std::string FindTotalsLabel(std::string_view line) {
    constexpr std::array kLabels = {"total",  "totals", "totale",      "totales",        "sum",  "summe", "gesamt",
                                    "totaal", "somme",  "gesamtsumme", "gesamtergebnis", "合计", "合計",  "итого"};
    for (const std::string_view field : SplitNonEmptyFields(line)) {
        const std::string text = absl::AsciiStrToLower(absl::StripAsciiWhitespace(field));
        std::string_view label = std::string_view(text).substr(0, text.find_last_not_of(": ") + 1);
        for (const std::string_view prefix : {"grand ", "sub-", "sub"}) {
            label.remove_prefix(
                label.starts_with(prefix) && label.substr(prefix.size()).starts_with("total") ? prefix.size() : 0);
        }
        if (std::ranges::find(kLabels, label) != kLabels.end()) {
            return std::string(field);
        }
    }
    return {};
}

std::string FindLastTotalsLabel(const std::vector<std::string_view>& lines) {
    return lines.size() >= 2 && FindTotalsLabel(lines[lines.size() - 2]).empty() ? FindTotalsLabel(lines.back()) : "";
}

}  // namespace splitplan
