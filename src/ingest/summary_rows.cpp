#include "ingest/summary_rows.hpp"

#include <absl/strings/str_split.h>

#include <regex>

#include "ingest/csv_inspection.hpp"
#include "ingest/text_notation.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kTailBytes = 64 << 10;
/// With fewer, sequences such as 1, 2, 3 would end in a sum.
constexpr int kMinAddendCount = 3;

[[noreturn]] void ThrowSummaryRow(const InputFile& file, const std::string& evidence) {
    throw Error(ErrorCode::kInvalidInput,
                "file '{}': {}, so the row looks like totals or units; delete it, or pass --keep-summary-rows to load "
                "it as data",
                file.path, evidence);
}

/// Returns the last kTailBytes or more of the decompressed content.
std::string ReadTail(IngestSession& session, const std::string& path) {
    try {
        const auto handle = session.GetDatabase().GetFileSystem().OpenFile(
            path, duckdb::FileFlags::FILE_FLAGS_READ | duckdb::FileCompressionType::AUTO_DETECT);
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

/// Returns an empty string if no field of `line` is a label of totals.
std::string FindTotalsLabel(std::string_view line) {
    static const std::regex kLabelPattern(
        " {0,9}((grand |sub-?)?total(s|e|es)?|sum|summe|gesamt(summe|ergebnis)?|totaal|somme|合计|合計|итого)[: ]{0,9}",
        std::regex::icase);
    for (const std::string_view field : absl::StrSplit(line, absl::ByAnyChar(",;|\t\""))) {
        if (std::regex_match(field.begin(), field.end(), kLabelPattern)) {
            return std::string(field);
        }
    }
    return {};
}

/// The aggregates can order the rows by `row_index`.
auto AggregateSample(IngestSession& session, const InputFile& file, const std::string& aggregates_sql) {
    return session.RunQuery(std::format("SELECT {} FROM (SELECT *, row_index: row_number() OVER () FROM {})",
                                        aggregates_sql, BuildSampleSql(file)));
}

}  // namespace

void RejectLabelledTotals(IngestSession& session, const InputFile& file) {
    std::string tail = ReadTail(session, file.path);
    std::erase(tail, '\0');  // Reduces the ASCII characters of UTF-16 to one byte.
    std::vector<std::string_view> lines = absl::StrSplit(tail, absl::ByAnyChar("\r\n"));
    std::erase_if(lines,
                  [](std::string_view line) { return line.find_first_of("0123456789") == std::string_view::npos; });
    if (lines.size() < 2 || !FindTotalsLabel(lines[lines.size() - 2]).empty()) {
        return;
    }
    if (const std::string label = FindTotalsLabel(lines.back()); !label.empty()) {
        ThrowSummaryRow(file, std::format("the last row with a number has the label '{}'", label));
    }
}

void RejectTextOutliers(IngestSession& session, const InputFile& file, const std::vector<size_t>& column_indexes) {
    if (column_indexes.empty()) {
        return;
    }
    std::vector<std::string> aggregates;
    for (const size_t column_index : column_indexes) {
        const std::string column = GetInputColumnAlias(column_index);
        aggregates.push_back(
            std::format("CASE WHEN {0} IN (arg_min_null({1}, row_index), arg_max_null({1}, row_index)) THEN {0} END",
                        BuildTextOutlierSql(column), column));
    }
    const auto outliers = AggregateSample(session, file, JoinSqlList(aggregates));
    for (size_t index = 0; index < aggregates.size(); ++index) {
        if (const duckdb::Value outlier = outliers->GetValue(index, 0); !outlier.IsNull()) {
            ThrowSummaryRow(file, std::format("value '{}' is the only text among the numbers or dates of column '{}'",
                                              outlier.ToString(), file.column_names[column_indexes[index]]));
        }
    }
}

void RejectColumnSums(IngestSession& session, const InputFile& file, const std::vector<duckdb::LogicalType>& types,
                      const CsvOptions& options) {
    std::vector<std::string> conditions = {"bool_and(NULL)"};
    for (size_t index = 0; index < types.size(); ++index) {
        if (types[index].IsNumeric()) {
            const std::string number =
                std::format("TRY_CAST(replace(replace({}, {}, ''), {}, '.') AS DOUBLE)", GetInputColumnAlias(index),
                            QuoteSqlString(options.thousands_separator), QuoteSqlString(options.decimal_separator));
            // NULL if the last field is empty.
            conditions.push_back(
                std::format("abs(sum({0}) - 2 * arg_max_null({0}, row_index)) < if(count(nullif({0}, 0)) > {1}, 1e-9 * "
                            "abs(sum({0})), 0)",
                            number, kMinAddendCount));
        }
    }
    const auto has_sums =
        AggregateSample(session, file, std::format("least({}) IS TRUE", JoinSqlList(conditions)))->GetValue(0, 0);
    if (has_sums.GetValue<bool>()) {
        ThrowSummaryRow(file, "each number in the last row is the sum of its column");
    }
}

}  // namespace splitplan
