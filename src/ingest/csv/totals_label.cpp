#include "ingest/csv/totals_label.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <map>
#include <ranges>
#include <span>

namespace splitplan {
namespace {

/// The result is approximate, because every possible delimiter separates fields, even within quotes.
std::vector<std::string_view> SplitNonEmptyFields(std::string_view line) {
    return absl::StrSplit(line, absl::ByAnyChar(",;|\t\"\r"), absl::SkipWhitespace());
}

/// Returns an empty string if no field of `line` is a label of totals.
std::string FindTotalsLabel(std::string_view line) {
    constexpr std::array kLabels = {"total",  "totals", "totale",      "totales",        "sum",  "summe", "gesamt",
                                    "totaal", "somme",  "gesamtsumme", "gesamtergebnis", "合计", "合計",  "итого"};
    for (const std::string_view field : SplitNonEmptyFields(line)) {
        const std::string text = absl::AsciiStrToLower(absl::StripAsciiWhitespace(field));
        std::string_view label = std::string_view(text).substr(0, text.find('('));  // A unit can follow.
        label = label.substr(0, label.find_last_not_of(": ") + 1);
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

}  // namespace

std::vector<std::string_view> ReadLastNumberLines(const CsvSource& source, uint64_t min_offset, std::string& buffer) {
    constexpr uint64_t kTailBytes = 64 << 10;
    const std::string_view tail =
        source.ReadText(std::max(source.GetSize(), min_offset + kTailBytes) - kTailBytes, kTailBytes, buffer);
    std::vector<std::string_view> lines =
        absl::StrSplit(tail, absl::ByChar(tail.find('\n') == std::string_view::npos ? '\r' : '\n'));
    std::erase_if(lines, [](std::string_view line) { return std::ranges::none_of(line, absl::ascii_isdigit); });
    return lines;
}

std::string FindLastTotalsLabel(const std::vector<std::string_view>& lines) {
    return lines.size() >= 2 && FindTotalsLabel(lines[lines.size() - 2]).empty() ? FindTotalsLabel(lines.back()) : "";
}

std::vector<std::string_view> FindSparseLines(const std::vector<std::string_view>& lines) {
    constexpr size_t kMaxSparseLineCount = 4;
    if (lines.empty()) {
        return {};
    }
    std::multimap<size_t, std::string_view> lines_by_field_count;
    for (const auto line : lines | std::views::reverse) {
        lines_by_field_count.emplace(SplitNonEmptyFields(line).size(), line);
    }
    const size_t usual_index = std::min(kMaxSparseLineCount, lines.size() / 2);
    const auto usual_line = std::next(lines_by_field_count.begin(), static_cast<int64_t>(usual_index));
    const auto sparse_lines =
        std::ranges::subrange(lines_by_field_count.begin(), lines_by_field_count.lower_bound(usual_line->first)) |
        std::views::values;
    return {sparse_lines.begin(), sparse_lines.end()};
}

std::string FindSparseTotalsLabel(const std::vector<std::string_view>& lines) {
    for (const std::string_view line : FindSparseLines(lines)) {
        std::string label = FindTotalsLabel(line);
        const auto has_label = [&](std::string_view other) { return other.find(label) != std::string_view::npos; };
        if (!label.empty() && std::ranges::count_if(lines, has_label) == 1) {
            return label;
        }
    }
    return {};
}

std::optional<ValueExample> FindSparseRowLabel(const ProfiledCsv& file, const CsvNotation& notation) {
    constexpr size_t kMinPrecedingRowCount = 3;
    const auto& columns = file.profile.columns;
    const ValueExample label = columns.empty() ? ValueExample() : columns[0].ChooseReading().example;
    if (label.kinds != kOtherText) {
        return std::nullopt;
    }
    // The preceding rows can be in the previous block.
    const auto& blocks = file.profile.blocks;
    const auto end_block = std::ranges::upper_bound(blocks, label.line_number, {}, &CsvBlockRange::line_number);
    std::vector<size_t> value_counts(columns.size());
    size_t row_count = 0;
    std::string buffer;
    for (const CsvBlockRange& block : std::span(std::ranges::prev(end_block, 2, blocks.begin()), end_block)) {
        for (CsvRowReader rows = OpenCsvBlock(file, block, buffer); rows.ReadBatch();) {
            for (size_t row_index = 0; row_index < rows.GetRowCount(); ++row_index) {
                const auto is_null = [&](size_t index) { return notation.IsNull(rows.GetField(row_index, index)); };
                const auto column_indexes = std::views::iota(size_t{0}, columns.size());
                if (rows.GetLineNumber(row_index) == label.line_number) {
                    const bool is_sparse = std::ranges::any_of(column_indexes, [&](size_t index) {
                        return is_null(index) && value_counts[index] == row_count;
                    });
                    return is_sparse && row_count >= kMinPrecedingRowCount ? std::optional(label) : std::nullopt;
                }
                for (const size_t index : column_indexes) {
                    value_counts[index] += is_null(index) ? 0 : 1;
                }
                row_count += std::ranges::all_of(column_indexes, is_null) ? 0 : 1;
            }
        }
    }
    return std::nullopt;
}

}  // namespace splitplan
