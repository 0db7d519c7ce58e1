#include "ingest/csv_inspection.hpp"

#include <regex>

#include "ingest/date_detection.hpp"
#include "ingest/text_notation.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxSampleRowCount = 100'000;
constexpr uint64_t kMaxSampleValueCount = 2'000'000;

std::string BuildDialectSql(const CsvOptions& options) {
    std::vector<std::string> null_texts = {"''"};
    std::ranges::transform(options.null_texts, std::back_inserter(null_texts), QuoteSqlString);
    return std::format(R"(quote = '"', escape = '"', comment = '', skip = {}, nullstr = [{}])",
                       options.skipped_row_count, JoinSqlList(null_texts));
}

void RejectUnsplitRows(duckdb::MaterializedQueryResult& first_rows) {
    constexpr size_t kMaxRowCount = 5;
    const size_t row_count = first_rows.ColumnCount() == 1 ? std::min(first_rows.RowCount(), kMaxRowCount) : 0;
    for (size_t row_index = 0; row_index < row_count; ++row_index) {
        const std::string text = first_rows.GetValue(0, row_index).ToString();
        if (text.find_first_of(",;|\t") != std::string::npos) {
            throw Error(ErrorCode::kInvalidInput,
                        "the first row has one column, but row {} ('{}') contains a delimiter; close any open quote, "
                        "skip a title with --skip-rows, or pass --delimiter",
                        row_index + 1, text);
        }
    }
}

std::vector<std::string> ReadColumnNames(duckdb::MaterializedQueryResult& first_rows, const CsvOptions& options) {
    static const std::regex kDataPattern(R"([-+]?\d[-\d.,:/ ]{0,40})");
    std::vector<std::string> names;
    duckdb::case_insensitive_set_t distinct_names;
    size_t column_count = first_rows.ColumnCount();
    while (column_count > 1 && first_rows.GetValue(column_count - 1, 0).IsNull()) {
        --column_count;
    }
    for (size_t index = 0; index < column_count; ++index) {
        const duckdb::Value field = first_rows.GetValue(index, 0);
        std::string name = field.IsNull() ? "" : field.ToString();
        duckdb::StringUtil::Trim(name);
        if (!options.has_header.has_value() && std::regex_match(name, kDataPattern)) {
            throw Error(ErrorCode::kInvalidInput,
                        "column {} of the header is '{}', which looks like data; pass --no-header or --header",
                        index + 1, name);
        }
        if (name.empty() || !distinct_names.insert(name).second) {
            throw Error(ErrorCode::kInvalidInput,
                        "column {} of the header has the empty or repeated name '{}'; name the column, or skip a title "
                        "with --skip-rows",
                        index + 1, name);
        }
        names.push_back(std::move(name));
    }
    return names;
}

uint64_t GetSampleRowCount(const InputFile& file) {
    return std::min(kMaxSampleRowCount, kMaxSampleValueCount / file.column_names.size());
}

/// The sniffer takes fractions and Booleans with surrounding spaces for text, and also numbers that follow "inf".
void DetectMissedTypes(IngestSession& session, const InputFile& file, const CsvOptions& options,
                       std::vector<duckdb::LogicalType>& types) {
    const std::string number_pattern = std::format(
        R"((?i:-?((0|[1-9]\d*)([{0}]\d+)?(e[-+]?\d+)?|inf(inity)?|nan)|\+\d+[{0}]\d+))", options.decimal_separator);
    std::vector<std::string> conditions;
    std::vector<std::pair<size_t, duckdb::LogicalTypeId>> candidates;
    for (size_t index = 0; index < types.size(); ++index) {
        for (const auto& [pattern, type_id] : {std::pair{number_pattern, duckdb::LogicalTypeId::DOUBLE},
                                               {"(?i:true|false)", duckdb::LogicalTypeId::BOOLEAN}}) {
            if (types[index].id() == duckdb::LogicalTypeId::VARCHAR) {
                candidates.emplace_back(index, type_id);
                conditions.push_back(std::format("bool_and(regexp_full_match({}, ' *{} *')) IS TRUE",
                                                 GetInputColumnAlias(index), pattern));
            }
        }
    }
    if (candidates.empty()) {
        return;
    }
    const auto matches =
        session.RunQuery(std::format("SELECT {} FROM {}", JoinSqlList(conditions), BuildSampleSql(file)));
    for (size_t index = 0; const auto& [column_index, type_id] : candidates) {
        if (matches->GetValue(index++, 0).GetValue<bool>()) {
            types[column_index] = type_id;
        }
    }
}

/// The sniffer takes a column whose only value is a code such as "F" or "NO" for Booleans.
void DetectConstantCodes(IngestSession& session, const InputFile& file, std::vector<duckdb::LogicalType>& types) {
    std::vector<std::string> indexes;
    for (size_t index = 0; index < types.size(); ++index) {
        if (types[index].id() == duckdb::LogicalTypeId::BOOLEAN) {
            indexes.push_back(
                std::format("if(min({0}) = max({0}) AND lower(min({0})) NOT IN ('true', 'false'), {1}, NULL)",
                            GetInputColumnAlias(index), index));
        }
    }
    if (indexes.empty()) {
        return;
    }
    const duckdb::Value code_indexes =
        session.RunQuery(std::format("SELECT list_distinct([{}]) FROM {}", JoinSqlList(indexes), BuildSampleSql(file)))
            ->GetValue(0, 0);
    for (const auto& index : duckdb::ListValue::GetChildren(code_indexes)) {
        types[index.GetValue<uint64_t>()] = duckdb::LogicalTypeId::VARCHAR;
    }
}

}  // namespace

std::string BuildSampleSql(const InputFile& file) {
    return std::format("(FROM {} LIMIT {})", file.BuildReaderSql({file.path}), GetSampleRowCount(file));
}

std::string ChooseDelimiter(IngestSession& session, const std::string& path, const CsvOptions& options) {
    if (!options.delimiter.empty()) {
        return options.delimiter;
    }
    // Without ignore_errors, one malformed row makes the sniffer choose a delimiter that does not occur.
    return session
        .RunQuery(std::format("SELECT Delimiter FROM sniff_csv({}, {}, header = true, all_varchar = true, "
                              "ignore_errors = true, sample_size = 1)",
                              QuoteSqlPath(path), BuildDialectSql(options)))
        ->GetValue(0, 0)
        .ToString();
}

InputFile InspectCsvFile(IngestSession& session, const std::string& path, const CsvOptions& options) {
    if (std::filesystem::is_empty(path)) {
        throw Error(ErrorCode::kInvalidInput, "the file is empty; a CSV file needs at least a header");
    }
    const std::string delimiter = ChooseDelimiter(session, path, options);
    InputFile file{.path = path,
                   .is_csv = true,
                   .has_column_names = options.has_header.value_or(true),
                   .dialect_sql = std::format("delim = {}, {}", QuoteSqlString(delimiter), BuildDialectSql(options))};
    const auto first_rows =
        session.RunQuery(std::format("FROM read_csv({}, {}, header = false, all_varchar = true, ignore_errors = true, "
                                     "hive_partitioning = false, sample_size = 1, parallel = false) LIMIT 2048",
                                     QuoteSqlPaths({path}), file.dialect_sql));
    if (first_rows->RowCount() == 0) {
        throw Error(ErrorCode::kInvalidInput, "no row is readable; check --skip-rows and --encoding");
    }
    // UTF-16 text has NUL bytes, and its header is skipped as invalid UTF-8.
    if (first_rows->GetValue(0, 0).ToString().find('\0') != std::string::npos && file.has_column_names) {
        throw Error(ErrorCode::kInvalidInput, "the header contains a NUL byte; for UTF-16, pass --encoding utf-16");
    }
    if (options.delimiter.empty()) {
        RejectUnsplitRows(*first_rows);
    }
    file.column_names = file.has_column_names ? ReadColumnNames(*first_rows, options) : first_rows->names;
    for (const auto& name : file.column_names) {
        file.columns.push_back({.name = name});
    }
    file.unnamed_column_count = first_rows->ColumnCount() - file.column_names.size();
    file.date_formats = DetectDateFormats(session, file, *first_rows);
    return file;
}

std::vector<duckdb::LogicalType> DetectCsvTypes(IngestSession& session, const InputFile& file,
                                                const CsvOptions& options) {
    std::string arguments = file.dialect_sql;
    for (const auto& [name, value] : {std::pair{"decimal_separator", options.decimal_separator},
                                      {"thousands", options.thousands_separator},
                                      {"dateformat", options.date_format},
                                      {"timestampformat", options.timestamp_format}}) {
        arguments += value.empty() ? "" : std::format(", {} = {}", name, QuoteSqlString(value));
    }
    // The reader's error for a malformed row names its line, and the sniffer's does not.
    const auto value_counts = session.RunQuery("SELECT count(COLUMNS(*)) FROM " + BuildSampleSql(file));
    auto types = session
                     .RunQuery(std::format(
                         "FROM read_csv({}, {}, header = {}, hive_partitioning = false, sample_size = {}) LIMIT 0",
                         QuoteSqlPaths({file.path}), arguments, file.has_column_names, GetSampleRowCount(file)))
                     ->types;
    types.resize(file.column_names.size(), duckdb::LogicalTypeId::VARCHAR);
    for (size_t index = 0; index < types.size(); ++index) {
        if (value_counts->GetValue(index, 0) == 0) {
            types[index] = duckdb::LogicalTypeId::SQLNULL;
        }
    }
    for (const auto& [index, format] : file.date_formats) {
        types[index] =
            format.find(':') == std::string::npos ? duckdb::LogicalTypeId::DATE : duckdb::LogicalTypeId::TIMESTAMP;
    }
    DetectConstantCodes(session, file, types);
    DetectMissedTypes(session, file, options, types);
    return types;
}

void RejectAmbiguousText(IngestSession& session, const InputFile& file, const std::vector<size_t>& column_indexes) {
    if (column_indexes.empty()) {
        return;
    }
    std::vector<std::string> aggregates;
    for (const size_t column_index : column_indexes) {
        for (const auto& notation : kAmbiguousNotations) {
            aggregates.push_back(BuildNotationExampleSql(GetInputColumnAlias(column_index), notation));
        }
    }
    const auto examples =
        session.RunQuery(std::format("SELECT {} FROM {}", JoinSqlList(aggregates), BuildSampleSql(file)));
    for (size_t index = 0; index < aggregates.size(); ++index) {
        if (const duckdb::Value example = examples->GetValue(index, 0); !example.IsNull()) {
            throw Error(ErrorCode::kInvalidInput,
                        "file '{0}', column '{1}': value '{2}' is ambiguous; {3}; for text, pass --column-type "
                        "'{1}=VARCHAR'",
                        file.path, file.column_names[column_indexes[index / kAmbiguousNotations.size()]],
                        example.ToString(), kAmbiguousNotations.at(index % kAmbiguousNotations.size()).load_remedy);
        }
    }
}

}  // namespace splitplan
