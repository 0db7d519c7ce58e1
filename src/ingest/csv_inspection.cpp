#include "ingest/csv_inspection.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <unistd.h>

#include <ranges>
#include <regex>
#include <set>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "ingest/csv_parser.hpp"
#include "ingest/date_detection.hpp"
#include "ingest/text_notation.hpp"

namespace splitplan {
namespace {

constexpr size_t kMaxSniffedRowCount = 2048;
constexpr uint64_t kMaxSampleRowCount = 100'000;
constexpr uint64_t kMaxSampleValueCount = 2'000'000;

constexpr std::string_view kQuotingSql = R"(quote = '"', escape = '"', comment = '', skip = 0)";

std::string GenerateSamplePath(const IngestSession& session) {
    return session.GetResources().directory / (GenerateRandomId() + ".csv");
}

std::string DetectDelimiter(IngestSession& session, const CsvBlock& block) {
    std::string sample;
    for (const auto& row : block.rows | std::views::take(kMaxSniffedRowCount)) {
        if (std::string text(block.GetText(row)); !IsBlankRow(text, "")) {
            // The sniffer takes the first line break for the line end, even within quotes, and skips invalid UTF-8.
            std::ranges::replace_if(
                text, [](uint8_t byte) { return byte == '\r' || byte == '\n' || byte == '\0' || byte >= 0x80; }, 'x');
            sample += text + '\n';
        }
    }
    const std::string sample_path = GenerateSamplePath(session);
    const absl::Cleanup remove_sample = [&] { unlink(sample_path.c_str()); };
    File(sample_path, O_WRONLY | O_CREAT | O_EXCL).WriteAt(0, sample.empty() ? "x\n" : sample);
    // Without ignore_errors, one malformed row makes the sniffer choose a delimiter that does not occur.
    return session
        .RunQuery(std::format("SELECT Delimiter FROM sniff_csv({}, {}, header = true, all_varchar = true, "
                              "ignore_errors = true, sample_size = 1)",
                              QuoteSqlPath(sample_path), kQuotingSql))
        ->GetValue(0, 0)
        .ToString();
}

/// Returns the number of fields if `delimiter` splits each of the first rows into that many, and otherwise 0.
size_t CountUniformFields(const CsvBlock& block, const std::string& delimiter) {
    CsvFieldSplitter splitter("", delimiter);
    std::set<size_t> field_counts;
    try {
        for (const auto& row : block.rows | std::views::take(kMaxSniffedRowCount)) {
            if (const std::string_view text = block.GetText(row); !IsBlankRow(text, "")) {
                field_counts.insert(splitter.SplitRow(text, row.line_number).size());
            }
        }
    } catch (const duckdb::Exception&) {
        return 0;  // The reader reports a malformed row.
    }
    return field_counts.size() == 1 ? *field_counts.begin() : 0;
}

bool ContainsOutsideQuotes(std::string_view text, char delimiter) {
    bool is_quoted = false;
    return std::ranges::any_of(text, [&](char character) {
        is_quoted ^= character == '"';
        return !is_quoted && character == delimiter;
    });
}

/// Spreadsheets quote only their own delimiter, and the sniffer prefers the one that gives the most columns.
void RejectAmbiguousDelimiter(const CsvBlock& block, const std::string& delimiter) {
    const auto escape_tab = [](const std::string& text) { return text == "\t" ? "\\t" : text; };
    for (const std::string other : {",", ";", "\t", "|"}) {
        if (other != delimiter && ContainsOutsideQuotes(block.GetText(block.rows.front()), other.front()) &&
            CountUniformFields(block, other) > 1) {
            throw Error(ErrorCode::kInvalidInput, "both '{}' and '{}' split every row evenly; pass --delimiter",
                        escape_tab(delimiter), escape_tab(other));
        }
    }
}

/// Returns the first rows, from the header or else from the first row that is not blank.
CsvBlock ReadFirstRows(CsvBlockReader& reader, const std::string& delimiter) {
    for (CsvBlock block = reader.ReadBlock(); !block.rows.empty(); block = reader.ReadBlock()) {
        block.rows.erase(block.rows.begin(), std::ranges::find_if(block.rows, [&](const CsvBlock::Row& row) {
                             return !IsBlankRow(block.GetText(row), delimiter);
                         }));
        if (!block.rows.empty()) {
            return block;
        }
    }
    throw Error(ErrorCode::kInvalidInput, "no row is readable; check --skip-rows and --encoding");
}

void RejectUnsplitRows(const CsvBlock& block, const std::string& delimiter) {
    constexpr size_t kMaxRowCount = 5;
    for (const auto& row : block.rows | std::views::take(kMaxRowCount)) {
        const std::string_view text = absl::StripSuffix(block.GetText(row), delimiter);
        if (text.find_first_of(",;|\t") != std::string::npos && !IsBlankRow(text, "")) {
            throw Error(ErrorCode::kInvalidInput,
                        "the first row has one column, but line {} ('{:.200}') contains a delimiter; close any open "
                        "quote, skip a title with --skip-rows, or pass --delimiter",
                        row.line_number, text);
        }
    }
}

std::vector<std::string> ReadColumnNames(const std::vector<std::string_view>& fields, const CsvOptions& options) {
    static const std::regex kDataPattern(R"([-+]?\d[-\d.,:/ ]{0,40})");
    std::vector<std::string> names;
    duckdb::case_insensitive_set_t distinct_names;
    size_t column_count = fields.size();
    while (column_count > 1 && fields[column_count - 1].empty()) {
        --column_count;
    }
    for (size_t index = 0; index < column_count; ++index) {
        std::string name(absl::StripAsciiWhitespace(fields[index]));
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

/// Returns the names that DuckDB gives to the columns of a file without a header.
std::vector<std::string> GenerateColumnNames(size_t column_count) {
    std::vector<std::string> names;
    names.reserve(column_count);
    for (size_t index = 0; index < column_count; ++index) {
        names.push_back(std::format("column{:0{}}", index, std::to_string(column_count - 1).size()));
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

/// Returns an aggregate that is true if `text` has codes of three numbers, such as "100234-1-2", "4711 10 12" or
/// "4711/1/2", that no given format reads.
std::string BuildCodeTest(std::string text, const CsvOptions& options) {
    constexpr std::string_view kCodePattern = R"(\s*(\d{5,}\D\d+\D\d+|\d+[ \\]\d+[ \\]\d+)\s*)";
    // Unpadded, and outside the years 1800 to 2199. Real dates can have two such sentinels, as 0001-1-1 and 9999-1-1.
    constexpr std::string_view kDistantDatePattern = R"(\s*(0\d|1[0-7]|2[2-9]|[3-9]\d)\d\d\D(\d\D\d+|\d+\D\d)\s*)";
    for (const std::string& format : {options.date_format, options.timestamp_format}) {
        if (!format.empty()) {
            text = std::format("if(try_strptime({0}, {1}) IS NULL, {0}, NULL)", text, QuoteSqlString(format));
        }
    }
    return std::format(
        "bool_or(regexp_full_match({0}, '{1}')) OR count(DISTINCT {0}) FILTER (regexp_full_match({0}, '{2}')) >= "
        R"(if(bool_or(regexp_matches({0}, '^\s*(1[89]|2[01])\d\d\D')), 3, 1))",
        text, kCodePattern, kDistantDatePattern);
}

/// The sniffer takes a column whose only value is a code such as "F" or "NO" for Booleans, and some codes for dates.
void DetectCodes(IngestSession& session, const InputFile& file, const CsvOptions& options,
                 std::vector<duckdb::LogicalType>& types) {
    std::vector<std::string> indexes;
    for (size_t index = 0; index < types.size(); ++index) {
        if (types[index].id() == duckdb::LogicalTypeId::BOOLEAN) {
            indexes.push_back(
                std::format("if(min({0}) = max({0}) AND lower(min({0})) NOT IN ('true', 'false'), {1}, NULL)",
                            GetInputColumnAlias(index), index));
        } else if (types[index].IsTemporal() && !file.date_formats.contains(index)) {
            indexes.push_back(
                std::format("if({}, {}, NULL)", BuildCodeTest(GetInputColumnAlias(index), options), index));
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

InputFile InspectCsvFile(IngestSession& session, const std::string& path, const CsvOptions& options) {
    if (std::filesystem::is_empty(path)) {
        throw Error(ErrorCode::kInvalidInput, "the file is empty; a CSV file needs at least a header");
    }
    RegisterCsvReader(session);
    InputFile file{.path = path,
                   .is_csv = true,
                   .has_column_names = options.has_header.value_or(true),
                   .dialect = {.delimiter = duckdb::StringUtil::Replace(options.delimiter, "\\t", "\t"),
                               .skipped_line_count = options.skipped_row_count,
                               .has_header = options.has_header.value_or(true),
                               .null_texts = options.null_texts,
                               .accepts_whitespace_lines = options.keeps_empty_rows.has_value()}};
    CsvDialect& dialect = file.dialect;
    const auto open_reader = [&] {
        return CsvBlockReader(session.OpenDecompressedFile(path), dialect.delimiter, dialect.skipped_line_count,
                              dialect.has_header);
    };
    bool is_delimiter_detected = false;
    if (dialect.delimiter.empty()) {
        CsvBlockReader reader = open_reader();
        const CsvBlock block = ReadFirstRows(reader, "");
        is_delimiter_detected = reader.GetDeclaredDelimiter().empty();
        dialect.delimiter = is_delimiter_detected ? DetectDelimiter(session, block) : reader.GetDeclaredDelimiter();
    }
    if (dialect.delimiter.find_first_of("\"\r\n") != std::string::npos) {
        throw Error(ErrorCode::kInvalidInput, "delimiter '{}' has a quote or a line end; pass another --delimiter",
                    dialect.delimiter);
    }
    CsvBlockReader reader = open_reader();
    const CsvBlock block = ReadFirstRows(reader, dialect.delimiter);
    const std::string_view first_row = block.GetText(block.rows.front());
    if (first_row.find('\0') != std::string::npos && dialect.has_header) {
        throw Error(ErrorCode::kInvalidInput, "the header contains a NUL byte; for UTF-16, pass --encoding utf-16");
    }
    CsvFieldSplitter splitter(path, dialect.delimiter);
    const auto& fields = splitter.SplitRow(first_row, block.rows.front().line_number);
    if (is_delimiter_detected && fields.size() == 1) {
        RejectUnsplitRows(block, dialect.delimiter);
    } else if (is_delimiter_detected && dialect.has_header) {
        RejectAmbiguousDelimiter(block, dialect.delimiter);
    }
    file.column_names = dialect.has_header ? ReadColumnNames(fields, options) : GenerateColumnNames(fields.size());
    for (const auto& name : file.column_names) {
        file.columns.push_back({.name = name});
    }
    dialect.column_count = file.column_names.size();
    dialect.unnamed_column_count = fields.size() - dialect.column_count;
    file.date_formats = DetectDateFormats(session, file, options);
    return file;
}

std::vector<duckdb::LogicalType> DetectCsvTypes(IngestSession& session, const InputFile& file,
                                                const CsvOptions& options) {
    std::string arguments(kQuotingSql);
    for (const auto& [name, value] : {std::pair{"decimal_separator", options.decimal_separator},
                                      {"thousands", options.thousands_separator},
                                      {"dateformat", options.date_format},
                                      {"timestampformat", options.timestamp_format}}) {
        arguments += value.empty() ? "" : std::format(", {} = {}", name, QuoteSqlString(value));
    }
    const auto value_counts = session.RunQuery("SELECT count(COLUMNS(*)) FROM " + BuildSampleSql(file));
    const std::string sample_path = GenerateSamplePath(session);
    const absl::Cleanup remove_sample = [&] { unlink(sample_path.c_str()); };
    // The first characters of a long value suffice to show that it is text.
    session.RunQuery(std::format("COPY (SELECT left(COLUMNS('^input_'), 100) FROM {}) TO {} (DELIMITER ';')",
                                 BuildSampleSql(file), QuoteSqlString(sample_path)));
    // The query is not run, because a value need not fit the type that the sniffer has chosen.
    const auto statement =
        duckdb::Connection(session.GetDatabase())
            .Prepare(std::format(
                "FROM read_csv({}, {}, delim = ';', header = true, hive_partitioning = false, sample_size = -1)",
                QuoteSqlPaths({sample_path}), arguments));
    if (statement->HasError()) {
        throw ConvertIngestError(statement->GetErrorObject());
    }
    auto types = statement->GetTypes();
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
    DetectCodes(session, file, options, types);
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
