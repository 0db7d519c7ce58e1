#include "ingest/csv/layout_detection.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <map>
#include <ranges>
#include <span>

namespace splitplan {
namespace {

constexpr size_t kMaxTitleRowCount = 100;
constexpr std::array<std::string_view, 4> kUsualDelimiters = {",", "|", ";", "\t"};

bool IsNullField(const HeadRow::Field& field, const CsvNotation& notation) {
    return std::ranges::find(notation.null_texts, field.text) != notation.null_texts.end();
}

uint32_t ProfileHeadColumn(std::span<const HeadRow> rows, size_t column_index, const CsvNotation& notation) {
    constexpr size_t kMaxValueCount = 32;
    ColumnProfile profile;
    for (size_t value_count = 0; const HeadRow& row : rows) {
        if (value_count == kMaxValueCount || (profile.GetKinds() & kOtherText) != 0) {
            break;
        }
        if (column_index < row.fields.size() && !IsNullField(row.fields[column_index], notation)) {
            profile.AddValue(row.fields[column_index].text, 0, notation, "");
            ++value_count;
        }
    }
    return profile.GetKinds() & ~(kBlankValue | kMissingMarker);
}

/// Returns the group of kinds that has all of `kinds`, or 0 for text.
uint32_t FindKindGroup(uint32_t kinds) {
    for (const uint32_t group : {kNumberKinds, kDateKinds | kInfinity, kBooleanKinds, uint32_t{kTimeOfDay}}) {
        if (kinds != 0 && (kinds & ~group) == 0) {
            return group;
        }
    }
    return 0;
}

/// Counts the columns of numbers, dates or Booleans by whether the first row has such a value too.
struct HeaderEvidence {
    size_t name_count = 0;
    size_t value_count = 0;
    size_t null_count = 0;
};

/// pandas and R give no name to their first column, which numbers the rows.
bool HasUnnamedIndex(std::span<const HeadRow> rows) {
    return rows.size() > 1 && rows[0].CountUsedFields() == rows[0].fields.size() &&
           (rows[0].fields[0].is_quoted || rows[1].fields[0].text == "0");
}

HeaderEvidence CollectHeaderEvidence(std::span<const HeadRow> rows, const CsvLayoutOptions& options,
                                     const CsvNotation& notation) {
    HeaderEvidence evidence;
    const auto other_rows = rows.size() == 1 ? rows : rows.subspan(1);
    for (size_t index = 0; index < rows[0].fields.size(); ++index) {
        const uint32_t kinds = ProfileHeadColumn(rows.first(1), index, notation);
        const uint32_t group = FindKindGroup(ProfileHeadColumn(other_rows, index, notation));
        std::optional<bool> is_value;
        if (kinds != 0 && group != 0) {
            is_value = (kinds & ~group) == 0;
        }
        if (kinds != 0 && !is_value.value_or(false) && index < options.column_names.size()) {
            is_value = options.test_cast(index, rows[0].fields[index].text);
        }
        if (IsNullField(rows[0].fields[index], notation)) {
            const bool is_typed = index < options.column_names.size()
                                      ? options.test_cast(index, "").has_value()
                                      : group != 0 && (index > 0 || !HasUnnamedIndex(rows));
            evidence.null_count += is_typed ? 1 : 0;
        }
        evidence.value_count += is_value.value_or(false) ? 1 : 0;
        evidence.name_count += is_value.value_or(true) ? 0 : 1;
    }
    return evidence;
}

size_t CountQuotedLines(const HeadRow& row) {
    size_t line_count = 0;
    for (const HeadRow::Field& field : row.fields) {
        line_count += std::max(std::ranges::count(field.text, '\n'), std::ranges::count(field.text, '\r'));
    }
    return line_count;
}

/// Returns true if each of `rows` has another delimiter within an unquoted field that is not a number. Commas split
/// `1;1,5;2,5` as evenly as semicolons do.
bool HasUnusedDelimiter(std::span<const HeadRow> rows) {
    return std::ranges::all_of(rows, [](const HeadRow& row) {
        return std::ranges::any_of(row.fields, [](const HeadRow::Field& field) {
            uint32_t date_formats = 0;
            return !field.is_quoted && TrimSpaces(field.text).find_first_of(",;|\t") != std::string_view::npos &&
                   (ClassifyValue(field.text, {}, date_formats) & kNumberKinds) == 0;
        });
    });
}

/// Returns true if `rows` are lines of one field above rows that all have the same larger number of fields, among them
/// numbers or dates. Single values such as `1,200`, `March 14, 2026` and `Main Street, 5` do not form a table.
bool HasTableBelowTitle(std::span<const HeadRow> rows, const std::string& delimiter) {
    const auto has_one_field = [](const HeadRow& row) { return row.fields.size() == 1; };
    const std::span table(std::ranges::find_if_not(rows, has_one_field), rows.end());
    const auto is_table_row = [&](const HeadRow& row) {
        const std::string line =
            absl::StrJoin(row.fields, delimiter, [](std::string* text, const auto& field) { *text += field.text; });
        uint32_t date_formats = 0;
        return row.fields.size() == table[0].fields.size() && ClassifyValue(line, {}, date_formats) == kOtherText;
    };
    return table.size() > 1 && std::ranges::all_of(table, is_table_row) &&
           CollectHeaderEvidence(table, {}, {}).value_count > (table[0].fields[1].text.starts_with(' ') ? 1 : 0);
}

struct LayoutCandidate {
    CsvSyntax syntax;
    std::vector<HeadRow> rows;  ///< Without the title.
    size_t column_count = 0;
    size_t matching_line_count = 0;  ///< Of the rows that have `column_count` fields.
};

class LayoutDetector {
public:
    LayoutDetector(CsvHead head, const CsvLayoutOptions& options, const CsvNotation& notation)
        : head_(head), options_(options), notation_(notation) {}

    [[nodiscard]] LayoutCandidate EvaluateSyntax(const CsvSyntax& syntax) const {
        LayoutCandidate candidate{.syntax = syntax, .rows = ReadHeadRows(SkipStatedRows(syntax), syntax)};
        auto& rows = candidate.rows;
        if (!options_.skipped_row_count && options_.has_header.value_or(true)) {
            rows.erase(rows.begin(), rows.begin() + static_cast<int64_t>(CountTitleRows(rows)));
        }
        candidate.column_count = rows.empty() ? 0 : rows[0].fields.size();
        for (const HeadRow& row : options_.pads_short_rows ? std::span(rows) : std::span<HeadRow>()) {
            candidate.column_count = std::max(candidate.column_count, row.fields.size());
        }
        if (!options_.column_names.empty()) {
            candidate.column_count = options_.column_names.size();
        }
        const size_t min_field_count = options_.pads_short_rows ? 2 : candidate.column_count;
        for (const HeadRow& row : rows) {
            if (!row.has_defect && candidate.column_count > 1 && row.fields.size() >= min_field_count &&
                row.CountUsedFields() <= candidate.column_count) {
                // Another delimiter can split each line of a quoted field. Apostrophes can join rows by chance.
                candidate.matching_line_count += 1 + (syntax.quote == '"' ? CountQuotedLines(row) : 0);
            }
        }
        return candidate;
    }

    [[nodiscard]] DetectedLayout CompleteLayout(const LayoutCandidate& candidate) const {
        DetectedLayout result{.layout = {.syntax = candidate.syntax,
                                         .column_count = candidate.column_count,
                                         .pads_short_rows = options_.pads_short_rows,
                                         .rejects_quoted_fields = candidate.syntax.quote == '\0' && !options_.quote}};
        CsvLayout& layout = result.layout;
        layout.skips_empty_lines = std::ranges::none_of(notation_.null_texts, &std::string::empty);
        CsvHead data = SkipStatedRows(candidate.syntax);
        if (!candidate.rows.empty()) {
            const bool has_header = HasHeader(candidate.rows);
            if (has_header || layout.column_count > 1) {
                data.text.remove_prefix(candidate.rows[0].offset - data.offset);
                data.offset = candidate.rows[0].offset;
                data.line_number = candidate.rows[0].line_number;
            }
            layout.syntax.is_padded = !options_.delimiter && HasPaddedFields(data.text, layout.syntax, has_header);
            if (has_header && !candidate.rows[0].has_defect) {
                result.header = TakeHeadRow(data, layout.syntax).value_or(HeadRow());
                result.has_unit_row = StartsWithUnitRow(std::span(candidate.rows).subspan(1));
            }
        } else if (!data.text.empty() && (!data.is_complete || data.text.size() > kMaxCsvRowBytes)) {
            layout.column_count = std::max<size_t>(layout.column_count, 1);  // ProfileCsvFile reports the long row.
        } else {
            data.offset += data.text.size();
        }
        layout.data_offset = data.offset;
        layout.data_line_number = data.line_number;
        return result;
    }

private:
    [[nodiscard]] CsvHead SkipStatedRows(const CsvSyntax& syntax) const {
        CsvHead head = head_;
        for (uint64_t count = 0; count < options_.skipped_row_count.value_or(0) && TakeHeadRow(head, syntax);) {
            ++count;
        }
        return head;
    }

    [[nodiscard]] bool HasHeader(std::span<const HeadRow> rows) const {
        if (options_.has_header) {
            return *options_.has_header;
        }
        if (std::ranges::equal(rows[0].fields, options_.column_names, {}, &HeadRow::Field::text)) {
            return true;
        }
        const HeaderEvidence evidence = CollectHeaderEvidence(rows, options_, notation_);
        if (options_.expects_no_header) {
            return evidence.name_count > 0 && evidence.value_count == 0;
        }
        return evidence.name_count > 0 || evidence.value_count + evidence.null_count == 0;
    }

    [[nodiscard]] bool StartsWithUnitRow(std::span<const HeadRow> rows) const {
        constexpr size_t kMinRowCount = 4;
        if (rows.size() < kMinRowCount || rows[0].fields.size() == 1) {
            return false;
        }
        const HeaderEvidence evidence = CollectHeaderEvidence(rows, {}, notation_);
        return evidence.name_count > 0 && evidence.value_count == 0 &&
               std::ranges::none_of(
                   rows[0].fields,
                   [](const auto& field) { return !field.text.empty() && absl::ascii_isdigit(field.text[0]); }) &&
               (evidence.name_count > 1 || rows[0].CountUsedFields() < rows[0].fields.size() ||
                rows[0].fields[0].text.empty());
    }

    /// Omits repetitions of the first row, and a row of units below it. Their text hides the types of the columns.
    [[nodiscard]] std::vector<HeadRow> RemoveExtraHeaderRows(std::span<const HeadRow> rows) const {
        std::vector<HeadRow> table = {rows[0]};
        std::ranges::copy_if(rows.subspan(1), std::back_inserter(table), [&](const HeadRow& row) {
            return !std::ranges::equal(row.fields, rows[0].fields, {}, &HeadRow::Field::text, &HeadRow::Field::text);
        });
        if (StartsWithUnitRow(std::span(table).subspan(1))) {
            table.erase(table.begin() + 1);
        }
        return table;
    }

    /// A title has fewer fields than most rows, or is padded with delimiters, and a header follows it.
    [[nodiscard]] size_t CountTitleRows(std::span<const HeadRow> rows) const {
        std::map<size_t, size_t> row_counts;
        for (const HeadRow& row : rows) {
            row_counts[row.fields.size()] += row.fields[0].text.starts_with("# ") ? 0 : 1;  // Omits comments.
        }
        if (rows.empty() || options_.pads_short_rows) {
            return 0;
        }
        const auto get_rank = [](const auto& entry) { return std::pair(entry.second, entry.first); };
        const size_t field_count = std::ranges::max_element(row_counts, {}, get_rank)->first;
        const auto get_used_count = [](const HeadRow& row) { return row.CountUsedFields(); };
        const size_t used_count = std::ranges::max(rows | std::views::transform(get_used_count));
        const auto is_short = [&](const HeadRow& row) { return row.fields.size() < std::min(field_count, used_count); };
        const auto is_sparse = [&](const HeadRow& row) {
            return is_short(row) || row.CountUsedFields() <= std::max<size_t>(1, used_count / 2);
        };
        const auto is_named = [&](size_t index) {
            if (index == 0 || index >= std::min(rows.size(), kMaxTitleRowCount) || field_count == 1) {
                return std::optional<HeaderEvidence>();
            }
            const std::vector<HeadRow> table = RemoveExtraHeaderRows(rows.subspan(index));
            return std::optional(CollectHeaderEvidence(table, options_, notation_));
        };
        // A padded title could be a row with NULLs, so the header must be evident.
        const size_t sparse_count = std::ranges::find_if_not(rows, is_sparse) - rows.begin();
        if (const auto evidence = is_named(sparse_count); evidence && evidence->name_count > evidence->value_count) {
            return sparse_count;
        }
        const size_t short_count = std::ranges::find_if_not(rows, is_short) - rows.begin();
        const auto evidence = is_named(short_count);
        const bool is_narrow = std::ranges::all_of(rows.first(short_count), [&](const HeadRow& row) {
            return row.fields.size() <= std::max<size_t>(1, field_count / 2);
        });
        return evidence && (evidence->name_count > 0 || (is_narrow && evidence->value_count == 0)) ? short_count : 0;
    }

    CsvHead head_;
    const CsvLayoutOptions& options_;
    const CsvNotation& notation_;
};

/// Returns the syntaxes with `delimiter` that the options allow, in the order of preference.
std::vector<CsvSyntax> ListQuotings(const std::string& delimiter, const CsvLayoutOptions& options,
                                    std::string_view text) {
    std::vector<CsvSyntax> syntaxes;
    const auto add_quote = [&](char quote) {
        const char escape = options.escape.value_or('\0');
        syntaxes.push_back({.delimiter = delimiter, .quote = quote, .escape = escape == '\0' ? quote : escape});
        if (!options.escape && quote != '\0') {
            syntaxes.push_back({.delimiter = delimiter, .quote = quote, .escape = '\\'});
        }
    };
    if (options.quote) {
        add_quote(*options.quote);
        return syntaxes;
    }
    if (!absl::StrContains(text, '"') &&
        (text.starts_with('\'') || absl::StrContains(text, "\n'") || absl::StrContains(text, delimiter + '\''))) {
        add_quote('\'');
    }
    add_quote('"');
    add_quote('\0');
    return syntaxes;
}

}  // namespace

bool HasPaddedFields(std::string_view text, const CsvSyntax& syntax, bool has_header) {
    const auto is_padded = [](const HeadRow::Field& field) {
        return field.text.starts_with(' ') || field.is_quoted || field.text.empty();
    };
    CsvHead head{.text = text};
    size_t max_padded_count = 0;
    bool is_header_padded = true;
    for (size_t row_index = 0; row_index < kMaxHeadRowCount; ++row_index) {
        const auto row = TakeHeadRow(head, syntax);
        if (!row) {
            break;
        }
        const auto fields = std::span(row->fields).subspan(1);
        if (row_index == 0 && has_header) {
            is_header_padded = std::ranges::all_of(fields, is_padded);
        } else if (!std::ranges::all_of(fields, is_padded)) {
            return false;
        } else {
            max_padded_count = std::max<size_t>(max_padded_count, std::ranges::count_if(fields, [](const auto& field) {
                                                    return !field.is_quoted && field.text.starts_with(' ');
                                                }));
        }
    }
    // The values of one column can start with a space by chance.
    return max_padded_count > (is_header_padded ? 0 : 1);
}

std::vector<DetectedLayout> DetectCsvLayouts(CsvHead head, const CsvLayoutOptions& options,
                                             const CsvNotation& notation) {
    std::vector<std::string> delimiters(kUsualDelimiters.begin(), kUsualDelimiters.end());
    const auto declared_delimiter = ParseDelimiterDeclaration(head.text.substr(0, head.text.find_first_of("\r\n")));
    if (!declared_delimiter.empty()) {
        delimiters = {std::string(declared_delimiter)};
        if (!options.skipped_row_count) {
            TakeHeadRow(head, {.quote = '\0'});
        }
    }
    if (options.delimiter) {
        delimiters = {*options.delimiter};
    }

    const LayoutDetector detector(head, options, notation);
    std::vector<LayoutCandidate> candidates;
    for (const std::string& delimiter : delimiters) {
        for (const CsvSyntax& syntax : ListQuotings(delimiter, options, head.text)) {
            // Without the characters in which two syntaxes differ, the head has the same rows in both.
            const bool has_same_rows = !candidates.empty() &&
                                       head.text.find_first_of("\"'") == std::string_view::npos &&
                                       (candidates.back().syntax.delimiter == delimiter ||
                                        (!absl::StrContains(head.text, delimiter) &&
                                         !absl::StrContains(head.text, candidates.back().syntax.delimiter)));
            candidates.push_back(has_same_rows ? candidates.back() : detector.EvaluateSyntax(syntax));
            candidates.back().syntax = syntax;
        }
    }
    // A syntax without quotes is only a last resort, and finds delimiters and line ends within quoted fields.
    const auto get_rank = [](const LayoutCandidate& candidate) {
        const bool has_quoted_field = std::ranges::any_of(candidate.rows, [](const HeadRow& row) {
            return std::ranges::any_of(row.fields, &HeadRow::Field::is_quoted);
        });
        return std::tuple(candidate.syntax.quote != '\0', candidate.matching_line_count,
                          has_quoted_field && candidate.column_count > 1,
                          candidate.matching_line_count > 0 && !HasUnusedDelimiter(candidate.rows),
                          candidate.column_count);
    };
    std::ranges::stable_sort(candidates, std::greater(), get_rank);
    // With any other delimiter, each row of that table would be one text. With its own, ProfileCsvFile reports the row.
    for (const LayoutCandidate& candidate : candidates) {
        if (candidates.front().column_count == 1 && HasTableBelowTitle(candidate.rows, candidate.syntax.delimiter)) {
            return {detector.CompleteLayout(candidate)};
        }
    }
    std::vector<DetectedLayout> layouts;
    for (const LayoutCandidate& candidate : candidates) {
        const LayoutCandidate& best = candidates.front();
        if (candidate.column_count == best.column_count &&
            (candidate.syntax.delimiter == best.syntax.delimiter || best.column_count == 1)) {
            layouts.push_back(detector.CompleteLayout(candidate));
        }
    }
    return layouts;
}

}  // namespace splitplan
