#include "ingest/summary_rows.hpp"

#include <absl/strings/str_split.h>

#include <ranges>
#include <regex>

#include "ingest/csv_inspection.hpp"
#include "ingest/text_notation.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kTailBytes = 64 << 10;
/// With fewer, sequences such as 1, 2, 3 would end in a sum.
constexpr int kMinAddendCount = 3;
constexpr size_t kMaxSparseLineCount = 4;

[[noreturn]] void ThrowSummaryRow(const InputFile& file, const std::string& evidence) {
    throw Error(ErrorCode::kInvalidInput,
                "file '{}': {}, so the row looks like totals or units; delete it, or pass --keep-summary-rows to load "
                "it as data",
                file.path, evidence);
}

/// Returns the last kTailBytes or more of the decompressed content.
std::string ReadTail(IngestSession& session, const std::string& path) {
    try {
        const auto handle = session.OpenDecompressedFile(path);
        if (handle->CanSeek()) {
            handle->Seek(std::max<uint64_t>(handle->GetFileSize(), kTailBytes) - kTailBytes);
        }
        std::string tail;
        std::string buffer(kTailBytes, '\0');
        while (const int64_t byte_count = handle->Read(buffer.data(), buffer.size())) {
            tail.erase(0, std::max(tail.size(), kTailBytes) - kTailBytes).append(buffer, 0, byte_count);
        }
        return tail;
    } catch (const duckdb::Exception& exception) {
        throw ConvertIngestError(duckdb::ErrorData(exception));
    }
}

/// The result is approximate, because every possible delimiter separates fields, even within quotes.
std::vector<std::string_view> SplitNonEmptyFields(std::string_view line) {
    return absl::StrSplit(line, absl::ByAnyChar(",;|\t\""), absl::SkipWhitespace());
}

/// Returns an empty string if no field of `line` is a label of totals.
std::string FindTotalsLabel(std::string_view line) {
    static const std::regex kLabelPattern(
        " {0,9}((grand |sub-?)?total(s|e|es)?|sum|summe|gesamt(summe|ergebnis)?|totaal|somme|合计|合計|итого)[: ]{0,9}",
        std::regex::icase);
    for (const std::string_view field : SplitNonEmptyFields(line)) {
        if (std::regex_match(field.begin(), field.end(), kLabelPattern)) {
            return std::string(field);
        }
    }
    return {};
}

/// The aggregates can order the rows of the FROM item `rows_sql` by `row_index`.
auto AggregateRows(IngestSession& session, const std::string& rows_sql, const std::string& aggregates_sql) {
    return session.RunQuery(
        std::format("SELECT {} FROM (SELECT *, row_index: row_number() OVER () FROM {})", aggregates_sql, rows_sql));
}

void RejectSumsInLastRow(IngestSession& session, const InputFile& file, const std::string& rows_sql,
                         const CsvOptions& options) {
    std::vector<std::string> conditions;
    for (size_t index = 0; index < file.column_names.size(); ++index) {
        const std::string number =
            std::format("TRY_CAST(replace(replace({}, {}, ''), {}, '.') AS DOUBLE)", GetInputColumnAlias(index),
                        QuoteSqlString(options.thousands_separator), QuoteSqlString(options.decimal_separator));
        // NULL unless the last field is a number.
        conditions.push_back(
            std::format("abs(sum({0}) - 2 * arg_max_null({0}, row_index)) < if(count(nullif({0}, 0)) > {1}, 1e-9 * "
                        "abs(sum({0})), 0)",
                        number, kMinAddendCount));
    }
    const auto has_sums =
        AggregateRows(session, rows_sql, std::format("least({}) IS TRUE", JoinSqlList(conditions)))->GetValue(0, 0);
    if (has_sums.GetValue<bool>()) {
        ThrowSummaryRow(file, "each number in the last row is the sum of its column");
    }
}

/// Returns the lines that have fewer non-empty fields than all others, if they are a few and at most half of `lines`.
std::vector<std::string_view> FindSparseLines(const std::vector<std::string_view>& lines) {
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

}  // namespace

void RejectTrailingTotals(IngestSession& session, const InputFile& file, const CsvOptions& options) {
    const std::string tail = ReadTail(session, file.path);
    std::vector<std::string_view> lines = absl::StrSplit(tail, absl::ByAnyChar("\r\n"));
    std::erase_if(lines,
                  [](std::string_view line) { return line.find_first_of("0123456789") == std::string_view::npos; });
    if (lines.size() < 2) {
        return;
    }
    if (const auto label = FindTotalsLabel(lines.back());
        !label.empty() && FindTotalsLabel(lines[lines.size() - 2]).empty()) {
        ThrowSummaryRow(file, std::format("the last row with a number has the label '{}'", label));
    }
    for (const auto line : FindSparseLines(lines)) {
        const auto label = FindTotalsLabel(line);
        const auto has_label = [&](std::string_view other) { return other.find(label) != std::string_view::npos; };
        // The tail of a small file includes its skipped rows.
        if (!label.empty() && options.skipped_row_count == 0 && std::ranges::count_if(lines, has_label) == 1) {
            ThrowSummaryRow(file, std::format("a row with a number and empty fields has the label '{}'", label));
        }
        if (line.data() == lines.back().data()) {
            RejectSumsInLastRow(session, file, file.BuildReaderSql({file.path}), options);
        }
    }
}

void RejectTextOutliers(IngestSession& session, const InputFile& file, const std::vector<size_t>& column_indexes) {
    if (column_indexes.empty()) {
        return;
    }
    std::vector<std::string> aggregates;
    for (const size_t column_index : column_indexes) {
        const std::string column = GetInputColumnAlias(column_index);
        // Text that starts with a digit, such as 08450, is an identifier and not a label.
        aggregates.push_back(
            std::format("CASE WHEN {0} IN (arg_min_null({1}, row_index), arg_max_null({1}, row_index)) "
                        R"(AND NOT regexp_matches({0}, '^\s*[-+]?\d') THEN {0} END)",
                        BuildTextOutlierSql(column), column));
    }
    const auto outliers = AggregateRows(session, BuildSampleSql(file), JoinSqlList(aggregates));
    for (size_t index = 0; index < aggregates.size(); ++index) {
        if (const duckdb::Value outlier = outliers->GetValue(index, 0); !outlier.IsNull()) {
            ThrowSummaryRow(file, std::format("value '{}' is the only text among the numbers or dates of column '{}'",
                                              outlier.ToString(), file.column_names[column_indexes[index]]));
        }
    }
}

void RejectColumnSums(IngestSession& session, const InputFile& file, const CsvOptions& options) {
    RejectSumsInLastRow(session, file, BuildSampleSql(file), options);
}

}  // namespace splitplan
