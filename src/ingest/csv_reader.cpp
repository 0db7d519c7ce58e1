#include "ingest/csv_reader.hpp"

#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <map>

#include "ingest/csv/block_queue.hpp"
#include "ingest/input_file.hpp"

namespace splitplan {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;

constexpr const char* kReaderName = "read_csv_text";

struct SessionInputs final : duckdb::TableFunctionInfo {
    std::shared_ptr<CsvSpool> spool;
    std::map<std::string, std::shared_ptr<const CsvInput>> inputs_by_path;
};

struct ReaderArguments final : duckdb::TableFunctionData {
    std::vector<std::shared_ptr<const CsvInput>> inputs;
};

void CopyColumn(const CsvInput& input, const CsvRowReader& rows, size_t column_index, duckdb::DataChunk& output) {
    const std::string& path = input.file.source.GetPath();
    for (size_t row_index = 0; row_index < rows.GetRowCount(); ++row_index) {
        const CsvField& field = rows.GetField(row_index, column_index);
        std::string_view text = field.GetText();
        if (input.file.layout.column_count == 1 && !field.is_quoted && !text.empty() && TrimSpaces(text).empty()) {
            if (!input.accepts_whitespace_lines) {
                ThrowRowError(path, rows.GetLineNumber(row_index),
                              "the row has only whitespace, which could be a value of the only column; quote it, or "
                              "pass --skip-empty-rows, or --keep-empty-rows to load it as NULL",
                              text);
            }
            text = "";
        }
        const bool is_named = column_index < input.named_column_count;
        const bool is_null = (text.empty() && !(field.is_quoted && input.keeps_quoted_empty_fields && is_named)) ||
                             std::ranges::find(input.null_texts, text) != input.null_texts.end();
        if (!is_named) {
            if (!is_null) {
                ThrowRowError(
                    path, rows.GetLineNumber(row_index),
                    "a value is in a column without a name; name the column, or skip a title with --skip-rows", text);
            }
        } else if (auto& column = output.data[column_index]; is_null) {
            duckdb::FlatVector::SetNull(column, row_index, true);
        } else {
            duckdb::FlatVector::GetData<duckdb::string_t>(column)[row_index] =
                duckdb::StringVector::AddString(column, text.data(), text.size());
        }
    }
}

void ReadChunk(ClientContext& /*context*/, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    auto& cursor = input.local_state->Cast<CsvBlockCursor>();
    if (!input.global_state->Cast<CsvBlockQueue>().ReadBatch(cursor)) {
        return;
    }
    const CsvInput& csv = *input.bind_data->Cast<ReaderArguments>().inputs[cursor.file_index];
    for (size_t index = 0; index < csv.file.layout.column_count; ++index) {
        CopyColumn(csv, *cursor.rows, index, output);
    }
    output.data[csv.named_column_count].Reference(duckdb::Value(csv.file.source.GetPath()));
    output.data.back().Reference(duckdb::Value::UBIGINT(cursor.file_index));
    output.SetCardinality(cursor.rows->GetRowCount());
}

duckdb::unique_ptr<duckdb::FunctionData> BindReader(ClientContext& /*context*/, duckdb::TableFunctionBindInput& input,
                                                    duckdb::vector<LogicalType>& types,
                                                    duckdb::vector<std::string>& names) {
    auto arguments = duckdb::make_uniq<ReaderArguments>();
    for (const duckdb::Value& path : duckdb::ListValue::GetChildren(input.inputs[0])) {
        arguments->inputs.push_back(input.info->Cast<SessionInputs>().inputs_by_path.at(path.ToString()));
    }
    for (size_t index = 0; index < arguments->inputs.at(0)->named_column_count; ++index) {
        names.push_back(GetInputColumnAlias(index));
    }
    names.insert(names.end(), {"file_path", "file_index"});
    types.assign(names.size(), LogicalType::VARCHAR);
    types.back() = LogicalType::UBIGINT;
    return arguments;
}

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> CreateBlockQueue(ClientContext& /*context*/,
                                                                      duckdb::TableFunctionInitInput& input) {
    std::vector<const ProfiledCsv*> files;
    for (const auto& csv : input.bind_data->Cast<ReaderArguments>().inputs) {
        files.push_back(&csv->file);
    }
    return duckdb::make_uniq<CsvBlockQueue>(std::move(files));
}

SessionInputs& GetSessionInputs(IngestSession& session) {
    duckdb::ExtensionLoader loader(*session.GetDatabase().instance, "splitplan");
    if (!loader.TryGetTableFunction(kReaderName)) {
        duckdb::TableFunction function(kReaderName, {LogicalType::LIST(LogicalType::VARCHAR)}, ReadChunk, BindReader,
                                       CreateBlockQueue);
        CsvBlockQueue::SetCallbacks(function);
        const auto inputs = duckdb::make_shared_ptr<SessionInputs>();
        inputs->spool = std::make_shared<CsvSpool>(session.GetResources().directory);
        function.function_info = inputs;
        loader.RegisterFunction(std::move(function));
    }
    return loader.GetTableFunction(kReaderName).functions.functions[0].function_info->Cast<SessionInputs>();
}

}  // namespace

void RegisterCsvInput(IngestSession& session, std::shared_ptr<const CsvInput> input) {
    const std::string path = input->file.source.GetPath();
    GetSessionInputs(session).inputs_by_path[path] = std::move(input);
}

std::string BuildCsvReaderSql(const std::vector<std::string>& paths) {
    std::vector<std::string> literals;
    std::ranges::transform(paths, std::back_inserter(literals), QuoteSqlString);
    return std::format("{}([{}])", kReaderName, JoinSqlList(literals));
}

std::shared_ptr<CsvSpool> GetSessionSpool(IngestSession& session) { return GetSessionInputs(session).spool; }

void ThrowRowError(const std::string& path, uint64_t line_number, std::string_view cause, std::string_view excerpt) {
    throw duckdb::InvalidInputException(
        std::format("file '{}': CSV Error on Line: {}: {}\nOriginal Line: {:.200}", path, line_number, cause, excerpt));
}

}  // namespace splitplan
