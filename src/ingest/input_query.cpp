#include "ingest/input_query.hpp"

#include "ingest/date_detection.hpp"
#include "ingest/table_definition.hpp"
#include "ingest/value_conversion.hpp"

namespace splitplan {
namespace {

/// Files that one call of a reader function can read.
struct FileGroup {
    const InputFile* first_file;
    std::vector<std::string> paths;
};

std::vector<FileGroup> GroupFiles(const std::vector<InputFile>& files) {
    const auto get_layout = [](const InputFile& file) {
        return std::tie(file.dialect_sql, file.column_names, file.column_types, file.unnamed_column_count,
                        file.date_formats);
    };
    std::vector<FileGroup> groups;
    for (const auto& file : files) {
        const auto match = std::ranges::find_if(
            groups, [&](const FileGroup& group) { return get_layout(*group.first_file) == get_layout(file); });
        (match == groups.end() ? groups.emplace_back(&file) : *match).paths.push_back(file.path);
    }
    return groups;
}

/// Returns the index in `file` of each column id.
std::map<uint32_t, size_t> MatchColumns(const proto::TableSchema& table, const InputFile& file,
                                        bool allows_missing_columns) {
    std::map<uint32_t, size_t> indexes;
    for (int index = 0; const auto& name : file.column_names) {
        const auto* positional_column = index < table.columns_size() ? &table.columns(index) : nullptr;
        const auto* column = file.has_column_names ? FindColumnByName(table, name) : positional_column;
        if (column == nullptr) {
            throw Error(ErrorCode::kSchemaMismatch,
                        "file '{}' has column '{}', which table '{}' lacks; rename or remove the column, add it with "
                        "`splitplan table add-column`, or skip a title with --skip-rows",
                        file.path, name, table.name());
        }
        indexes[column->column_id()] = index++;
    }
    for (const auto& column : table.columns()) {
        if (!allows_missing_columns && !indexes.contains(column.column_id())) {
            throw Error(ErrorCode::kSchemaMismatch,
                        "file '{}' lacks column '{}' of table '{}'; add the column, or pass --allow-missing-columns to "
                        "load NULL",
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

std::string BuildCheckedValue(const proto::TableSchema& table, const proto::ColumnSchema& column,
                              const std::string& input, const std::string& output, const ValueConversion& conversion) {
    const std::string location = std::format("', column '{}': value '", column.name());
    const std::string cause =
        std::format("' cannot be converted to {} exactly; {}{}", column.type(), conversion.remedy,
                    table.table_id() == 0 ? "; --column-type NAME=TYPE chooses another type" : "");
    return std::format(
        "CASE WHEN {0} IS NULL OR ({1} IS NOT NULL AND ({2})) THEN {1} "
        "ELSE error(concat('file ''', file_path, {3}, left({0}::VARCHAR, 200), {4})) END",
        input, output, conversion.is_exact_sql, QuoteSqlString(location), QuoteSqlString(cause));
}

std::string BuildGroupQuery(IngestSession& session, const proto::TableSchema& table, const FileGroup& group,
                            const CsvOptions& options, bool allows_missing_columns) {
    const InputFile& file = *group.first_file;
    const auto indexes = MatchColumns(table, file, allows_missing_columns);
    std::vector<std::string> casts = {"*"};
    std::vector<std::string> values;
    for (const auto& column : table.columns()) {
        const auto type = ParseTypeName(session, column.type());
        const auto index = indexes.find(column.column_id());
        std::string value = index == indexes.end() ? "NULL" : GetInputColumnAlias(index->second);
        if (index != indexes.end() && file.column_types[index->second] != type) {
            const std::string output = std::format("output_{}", index->second);
            const auto conversion = BuildValueConversion(value, file.column_types[index->second], output, type,
                                                         ApplyDateFormat(file, index->second, options));
            casts.push_back(std::format("{} AS {}", conversion.cast_sql, output));
            value = BuildCheckedValue(table, column, value, output, conversion);
        }
        values.push_back(
            std::format("CAST({} AS {}) AS {}", value, type.ToString(), QuoteSqlIdentifier(column.name())));
    }
    return std::format("SELECT {} FROM (SELECT {} FROM {} WHERE {} AND {})", JoinSqlList(values), JoinSqlList(casts),
                       file.BuildReaderSql(group.paths), BuildEmptyRowFilter(file, options),
                       BuildRepeatedHeaderFilter(file, options));
}

}  // namespace

std::string BuildInputQuery(IngestSession& session, const proto::TableSchema& table,
                            const std::vector<InputFile>& files, const CsvOptions& options,
                            bool allows_missing_columns) {
    RegisterConversionFunctions(session);
    std::vector<std::string> queries;
    for (const auto& group : GroupFiles(files)) {
        queries.push_back(BuildGroupQuery(session, table, group, options, allows_missing_columns));
    }
    return JoinSqlList(queries, " UNION ALL ");
}

}  // namespace splitplan
