#include "ingest/input_query.hpp"

#include "ingest/date_detection.hpp"
#include "ingest/number_text.hpp"
#include "ingest/table_definition.hpp"
#include "ingest/timestamp_text.hpp"
#include "ingest/value_conversion.hpp"

namespace splitplan {
namespace {

constexpr std::string_view kInexactValueText = "' cannot be converted to ";

/// Files that one call of a reader function can read.
struct FileGroup {
    const InputFile* first_file;
    std::vector<std::string> paths;
    std::map<size_t, std::vector<std::string>> partition_literals;  ///< By column index, one for each of `paths`.
};

std::vector<FileGroup> GroupFiles(const std::vector<InputFile>& files) {
    const auto get_layout = [](const InputFile& file) {
        return std::tie(file.is_csv, file.has_column_names, file.column_names, file.columns, file.date_formats);
    };
    std::vector<FileGroup> groups;
    for (const auto& file : files) {
        const auto match = std::ranges::find_if(
            groups, [&](const FileGroup& group) { return get_layout(*group.first_file) == get_layout(file); });
        FileGroup& group = match == groups.end() ? groups.emplace_back(&file) : *match;
        group.paths.push_back(file.path);
        for (size_t index = file.column_names.size(); const auto& value : file.partition_values) {
            group.partition_literals[index++].push_back(value.ToSQLString());
        }
    }
    return groups;
}

/// Returns the index in `file` of each column id.
std::map<uint32_t, size_t> MatchColumns(const proto::TableSchema& table, const InputFile& file,
                                        bool allows_missing_columns) {
    std::map<uint32_t, size_t> indexes;
    for (int index = 0; const auto& input : file.columns) {
        const bool is_in_file = index < std::ssize(file.column_names);
        const auto* positional_column = index < table.columns_size() ? &table.columns(index) : nullptr;
        const auto* column =
            file.has_column_names || !is_in_file ? FindColumnByName(table, input.name) : positional_column;
        if (column == nullptr || !indexes.emplace(column->column_id(), index++).second) {
            throw Error(
                ErrorCode::kSchemaMismatch,
                "file '{}' has column '{}', which table '{}' lacks; rename or remove the column, add it with "
                "`splitplan table add-column`, or {}",
                file.path, input.name, table.name(),
                is_in_file ? "skip a title with --skip-rows" : "ignore directory names with --no-hive-partitioning");
        }
    }
    for (const auto& column : table.columns()) {
        if (!allows_missing_columns && !indexes.contains(column.column_id())) {
            throw Error(ErrorCode::kSchemaMismatch,
                        "file '{}' lacks column '{}' of table '{}'; add the column, or pass --allow-missing-columns to "
                        "load NULL, or with --merge-on to keep the stored values",
                        file.path, column.name(), table.name());
        }
    }
    return indexes;
}

/// Spreadsheets save an unused row as delimiters alone, which is also how a row of NULLs is written.
std::string BuildEmptyRowFilter(const InputFile& file, const CsvOptions& options) {
    if (!file.is_csv || options.keeps_empty_rows.value_or(file.column_names.size() == 1)) {
        return "true";
    }
    std::vector<std::string> conditions;
    conditions.reserve(file.column_names.size());
    for (size_t index = 0; index < file.column_names.size(); ++index) {
        conditions.push_back(GetInputColumnAlias(index) + " IS NULL");
    }
    return std::format("CASE WHEN {} THEN {} ELSE true END", JoinSqlList(conditions, " AND "),
                       options.keeps_empty_rows.has_value()
                           ? "false"
                           : "error('file ''' || file_path || ''' has a row in which every field is empty; pass "
                             "--skip-empty-rows, or --keep-empty-rows to load it as NULLs')");
}

/// Concatenated files repeat their header, which would make every column of a new table VARCHAR.
std::string BuildRepeatedHeaderFilter(const InputFile& file, const CsvOptions& options) {
    if (!file.is_csv || !file.has_column_names || file.column_names.size() == 1 || options.keeps_summary_rows) {
        return "true";
    }
    std::vector<std::string> conditions;
    conditions.reserve(file.column_names.size());
    for (const auto& name : file.column_names) {
        conditions.push_back(
            std::format("trim({}, ' \uFEFF') = {}", GetInputColumnAlias(conditions.size()), QuoteSqlString(name)));
    }
    // The first test is cheaper than trim.
    return std::format(
        "CASE WHEN NOT contains({}, {}) THEN true WHEN {} THEN error('file ''' || file_path || ''' repeats its header "
        "in a later row; delete the row, or pass --keep-summary-rows to load it as data') ELSE true END",
        GetInputColumnAlias(0), QuoteSqlString(file.column_names[0]), JoinSqlList(conditions, " AND "));
}

std::string BuildExactnessTest(const std::string& input, const std::string& output, const ValueConversion& conversion) {
    return std::format("{} IS NULL OR ({} IS NOT NULL AND ({}))", input, output, conversion.is_exact_sql);
}

std::string BuildCheckedValue(const proto::TableSchema& table, const proto::ColumnSchema& column,
                              const std::string& input, const std::string& output, const ValueConversion& conversion) {
    const std::string location = std::format("', column '{}': value '", column.name());
    const std::string cause =
        std::format("{}{} exactly; {}{}", kInexactValueText, column.type(), conversion.remedy,
                    table.table_id() == 0 ? "; --column-type NAME=TYPE chooses another type" : "");
    return std::format(
        "CASE WHEN {} THEN {} ELSE error(concat('file ''', file_path, {}, left({}::VARCHAR, 200), {})) END",
        BuildExactnessTest(input, output, conversion), output, QuoteSqlString(location), input, QuoteSqlString(cause));
}

/// Returns the SQL and the type of an input column, as it is read for a table column of `output_type`.
std::pair<std::string, duckdb::LogicalType> BuildInputValue(const FileGroup& group, size_t column_index,
                                                            const duckdb::LogicalType& output_type) {
    const InputColumn& column = group.first_file->columns[column_index];
    if (const auto literals = group.partition_literals.find(column_index); literals != group.partition_literals.end()) {
        return {std::format("([{}]::VARCHAR[])[file_index::BIGINT + 1]", JoinSqlList(literals->second)), column.type};
    }
    if (output_type.id() == duckdb::LogicalTypeId::TIMESTAMP_NS && !column.nanosecond_sql.empty()) {
        return {column.nanosecond_sql, output_type};
    }
    const std::string value = column.decoding_sql.empty() ? GetInputColumnAlias(column_index) : column.decoding_sql;
    // A cast would parse escapes such as \xC3, which only a CSV field needs.
    if (output_type.id() == duckdb::LogicalTypeId::BLOB && column.default_type.id() == duckdb::LogicalTypeId::VARCHAR) {
        return {std::format("encode({})", value), output_type};
    }
    // Only text and binary data can be empty.
    const bool is_null_if_empty = group.first_file->is_csv && output_type.id() != duckdb::LogicalTypeId::BLOB &&
                                  output_type != duckdb::LogicalType::VARCHAR;
    return {is_null_if_empty ? std::format("nullif({}, '')", value) : value, column.type};
}

/// Returns the options that describe the text of an input column.
CsvOptions ChooseNotation(const InputFile& file, size_t column_index, const CsvOptions& options) {
    const InputColumn& column = file.columns[column_index];
    if (column_index < file.column_names.size()) {
        return column.decoding_sql.empty() ? ApplyDateFormat(file, column_index, options) : CsvOptions();
    }
    // Programs write numbers in directory names without regard to the locale, and dates mostly in ISO 8601.
    return column.default_type.IsTemporal()
               ? CsvOptions()
               : CsvOptions{.date_format = options.date_format, .timestamp_format = options.timestamp_format};
}

/// DuckDB rejects some casts between nested types when it binds them, with an error that names no file or column.
void RequireNestedCast(IngestSession& session, const InputFile& file, const proto::ColumnSchema& column,
                       const duckdb::LogicalType& input_type) {
    try {
        session.RunQuery(std::format("SELECT TRY_CAST(input AS {}) FROM (SELECT NULL::{} AS input)",
                                     ParseTypeName(session, column.type()).ToString(), input_type.ToString()));
    } catch (const Error& error) {
        throw Error(ErrorCode::kInvalidInput,
                    "file '{}', column '{}': type {} has no cast to {} ({}); cast the column in the file", file.path,
                    column.name(), input_type.ToString(), column.type(), error.GetMessage());
    }
}

struct InputQueryBuilder {
    [[nodiscard]] std::string BuildQuery(const std::vector<InputFile>& files) const {
        RegisterNumberTextFunctions(session);
        RegisterTimestampTextFunction(session);
        std::vector<std::string> queries;
        for (const auto& group : GroupFiles(files)) {
            queries.push_back(BuildGroupQuery(group));
        }
        return JoinSqlList(queries, " UNION ALL ");
    }

    [[nodiscard]] std::string BuildGroupQuery(const FileGroup& group) const {
        const InputFile& file = *group.first_file;
        const auto indexes = MatchColumns(table, file, allows_missing_columns);
        std::vector<std::string> inputs = {"file_path"};
        std::vector<std::string> texts = {"*"};
        std::vector<std::string> casts = {"*"};
        std::vector<std::string> values;
        for (const auto& column : table.columns()) {
            const auto type = ParseTypeName(session, column.type());
            RequireSupportedDepth(column.name(), type);  // An earlier release can have created the column.
            std::string value = "NULL";
            std::string inexact_value = "NULL";
            if (const auto match = indexes.find(column.column_id()); match != indexes.end()) {
                const size_t index = match->second;
                const auto [input_sql, input_type] = BuildInputValue(group, index, type);
                value = std::format("value_{}", index);
                inputs.push_back(std::format("{} AS {}", input_sql, value));
                if (input_type != type) {
                    if (input_type.IsNested()) {
                        RequireNestedCast(session, file, column, input_type);
                    }
                    const std::string output = std::format("output_{}", index);
                    const auto conversion =
                        BuildValueConversion(value, input_type, output, type, ChooseNotation(file, index, options),
                                             declared_types.contains(column.name()));
                    if (!conversion.text_sql.empty()) {
                        texts.push_back(conversion.text_sql);
                    }
                    casts.push_back(std::format("{} AS {}", conversion.cast_sql, output));
                    inexact_value =
                        std::format("if({}, NULL, {})", BuildExactnessTest(value, output, conversion), value);
                    value = BuildCheckedValue(table, column, value, output, conversion);
                }
            }
            values.push_back(std::format("CAST({} AS {}) AS {}", selects_inexact_values ? inexact_value : value,
                                         selects_inexact_values ? "VARCHAR" : type.ToString(),
                                         QuoteSqlIdentifier(column.name())));
        }
        return std::format("SELECT {} FROM (SELECT {} FROM (SELECT {} FROM (SELECT {} FROM {} WHERE {} AND {})))",
                           JoinSqlList(values), JoinSqlList(casts), JoinSqlList(texts), JoinSqlList(inputs),
                           file.BuildReaderSql(group.paths), BuildEmptyRowFilter(file, options),
                           BuildRepeatedHeaderFilter(file, options));
    }

    IngestSession& session;
    const proto::TableSchema& table;
    const CsvOptions& options;
    DeclaredTypes declared_types;
    bool allows_missing_columns = true;
    bool selects_inexact_values = false;
};

}  // namespace

std::string BuildInputQuery(IngestSession& session, const proto::TableSchema& table,
                            const std::vector<InputFile>& files, const CsvOptions& options, bool allows_missing_columns,
                            const DeclaredTypes& declared_types) {
    return InputQueryBuilder{.session = session,
                             .table = table,
                             .options = options,
                             .declared_types = declared_types,
                             .allows_missing_columns = allows_missing_columns}
        .BuildQuery(files);
}

std::vector<uint32_t> ListInputColumnIds(const proto::TableSchema& table, const InputFile& file) {
    std::vector<uint32_t> column_ids;
    for (const auto& [column_id, index] : MatchColumns(table, file, true)) {
        column_ids.push_back(column_id);
    }
    return column_ids;
}

bool IsInexactValueError(const Error& error) {
    return error.GetCode() == ErrorCode::kInvalidInput &&
           error.GetMessage().find(kInexactValueText) != std::string::npos;
}

std::string BuildInexactValueQuery(IngestSession& session, const proto::TableSchema& table,
                                   const std::vector<InputFile>& files, const CsvOptions& options) {
    return InputQueryBuilder{.session = session, .table = table, .options = options, .selects_inexact_values = true}
        .BuildQuery(files);
}

}  // namespace splitplan
