#include "ingest/summary_rows.hpp"

#include "ingest/csv/totals_label.hpp"

namespace splitplan {
namespace {

/// With fewer, sequences such as 1, 2, 3 would end in a sum.
constexpr int kMinAddendCount = 3;

[[noreturn]] void ThrowSummaryRow(const InputFile& file, const std::string& evidence) {
    throw Error(ErrorCode::kInvalidInput,
                "file '{}': {}, so the row looks like totals or units; delete it, or pass --keep-summary-rows to load "
                "it as data",
                file.path, evidence);
}

/// Returns a FROM item with the first rows, in which totals and units are sought.
std::string BuildSampleSql(const InputFile& file) {
    constexpr uint64_t kMaxRowCount = 100'000;
    constexpr uint64_t kMaxValueCount = 2'000'000;
    return std::format("(FROM {} LIMIT {})", file.BuildReaderSql({file.path}),
                       std::min(kMaxRowCount, kMaxValueCount / file.column_names.size()));
}

/// Returns an aggregate that yields the only value of the VARCHAR `column_sql` that is not a number or date. It yields
/// NULL unless there is exactly one, and at least two others.
std::string BuildTextOutlierSql(const std::string& column_sql) {
    // Digits with a leading zero are an identifier, not a number.
    const std::string pattern = R"(\s*[-+]?(0|[1-9]\d*|\d*[-.,/:]\d[-+\d.,/: TZeE]*)\s*)";
    const std::string text_sql =
        std::format("CASE WHEN NOT regexp_full_match({0}, {1}) THEN {0} END", column_sql, QuoteSqlString(pattern));
    return std::format("CASE WHEN count({0}) > 2 AND count({1}) = 1 THEN min({1}) END", column_sql, text_sql);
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

}  // namespace

void RejectTrailingTotals(IngestSession& session, const InputFile& file, const CsvOptions& options) {
    std::string buffer;
    const auto lines = ReadLastNumberLines(file.csv->file.source, 0, buffer);
    if (lines.size() < 2) {
        return;
    }
    if (const auto label = FindLastTotalsLabel(lines); !label.empty()) {
        ThrowSummaryRow(file, std::format("the last row with a number has the label '{}'", label));
    }
    // The tail of a small file includes its skipped rows.
    if (const auto label = FindSparseTotalsLabel(lines); !label.empty() && options.skipped_row_count == 0) {
        ThrowSummaryRow(file, std::format("a row with a number and empty fields has the label '{}'", label));
    }
    if (std::ranges::count(FindSparseLines(lines), lines.back().data(), &std::string_view::data) > 0) {
        RejectSumsInLastRow(session, file, file.BuildReaderSql({file.path}), options);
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
    CsvNotation notation;
    std::ranges::copy(file.csv->null_texts, std::back_inserter(notation.null_texts));
    if (const auto label = column_indexes[0] == 0 ? FindSparseRowLabel(file.csv->file, notation) : std::nullopt) {
        ThrowSummaryRow(file, std::format("line {} has the text '{}' below numbers or dates and lacks values",
                                          label->line_number, label->text));
    }
}

void RejectColumnSums(IngestSession& session, const InputFile& file, const CsvOptions& options) {
    RejectSumsInLastRow(session, file, BuildSampleSql(file), options);
}

}  // namespace splitplan
