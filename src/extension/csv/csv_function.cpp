#include "extension/csv/csv_function.hpp"

#include <absl/strings/ascii.h>
#include <duckdb/catalog/catalog_entry/copy_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/common/bind_helpers.hpp>
#include <duckdb/common/multi_file/multi_file_reader.hpp>
#include <duckdb/main/client_context_state.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/parsed_data/copy_info.hpp>

#include <set>

#include "extension/csv/field_conversion.hpp"
#include "extension/csv/pipe_spooling.hpp"
#include "extension/csv/sequential_reader.hpp"
#include "extension/csv/utf16_byte_order.hpp"
#include "ingest/compressed_input.hpp"
#include "ingest/csv/block_queue.hpp"

namespace splitplan {
namespace {

using duckdb::ClientContext;

struct RecordedHints final : duckdb::ClientContextState {
    static RecordedHints& Get(ClientContext& context) {
        return *context.registered_state->GetOrCreate<RecordedHints>("splitplan_csv_hints");
    }

    using ClientContextState::QueryBegin;
    void QueryBegin(ClientContext& /*context*/) override { hints.clear(); }

    std::set<std::string> hints;
};

struct DuckDbReader final : duckdb::TableFunctionInfo {
    explicit DuckDbReader(duckdb::TableFunction reader) : function(std::move(reader)) {}

    duckdb::TableFunction function;
    duckdb::copy_from_bind_t bind_copy = nullptr;
};

struct CsvTableScan final : CsvBlockQueue {
    using CsvBlockQueue::CsvBlockQueue;

    duckdb::vector<duckdb::column_t> column_ids;
};

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> StartTableScan(ClientContext& /*context*/,
                                                                    duckdb::TableFunctionInitInput& input) {
    const auto& table = input.bind_data->Cast<CsvTable>();
    for (const duckdb::column_t column_id : input.column_ids) {
        if (const auto message = duckdb::IsVirtualColumn(column_id) ? "" : table.DescribeAmbiguity(column_id);
            !message.empty()) {
            ThrowCsvError(message);
        }
    }
    std::vector<const ProfiledCsv*> files;
    files.reserve(table.files.size());
    for (const auto& file : table.files) {
        files.push_back(&file->csv);
    }
    auto scan = duckdb::make_uniq<CsvTableScan>(std::move(files));
    scan->column_ids = input.column_ids;
    return scan;
}

void ReadTableChunk(ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    const auto& table = input.bind_data->Cast<CsvTable>();
    auto& scan = input.global_state->Cast<CsvTableScan>();
    auto& cursor = input.local_state->Cast<CsvBlockCursor>();
    if (!scan.ReadBatch(cursor)) {
        return;
    }
    const CsvTableFile& file = *table.files[cursor.file_index];
    for (size_t index = 0; index < scan.column_ids.size(); ++index) {
        duckdb::Vector& vector = output.data[index];
        if (const duckdb::column_t column_id = scan.column_ids[index]; !duckdb::IsVirtualColumn(column_id)) {
            ConvertCsvColumn(context, table, file, column_id, *cursor.rows, vector);
        } else if (column_id == duckdb::MultiFileReader::COLUMN_IDENTIFIER_FILENAME) {
            vector.Reference(duckdb::Value(file.csv.source.GetPath()));
        } else if (column_id == duckdb::MultiFileReader::COLUMN_IDENTIFIER_FILE_INDEX) {
            vector.Reference(duckdb::Value::UBIGINT(cursor.file_index));
        } else {
            vector.Reference(duckdb::Value(vector.GetType()));
        }
    }
    output.SetCardinality(cursor.rows->GetRowCount());
}

duckdb::unique_ptr<duckdb::NodeStatistics> CountTableRows(ClientContext& /*context*/,
                                                          const duckdb::FunctionData* data) {
    uint64_t row_count = 0;
    for (const auto& file : data->Cast<CsvTable>().files) {
        row_count += file->csv.profile.row_count;
    }
    return duckdb::make_uniq<duckdb::NodeStatistics>(row_count);
}

/// An INSERT converts the text itself, so that 1.50 keeps its digits in a VARCHAR or DECIMAL column.
void StateColumnTypes(ClientContext& /*context*/, duckdb::optional_ptr<duckdb::FunctionData> data,
                      const duckdb::unordered_map<duckdb::idx_t, duckdb::LogicalType>& types) {
    auto& table = data->Cast<CsvTable>();
    for (const auto& [index, type] : types) {
        if (!duckdb::IsVirtualColumn(index) && table.types[index] != type) {
            table.types[index] = type;
            table.is_type_stated[index] = true;
        }
    }
}

duckdb::unique_ptr<duckdb::FunctionData> BindCsvTable(ClientContext& context, duckdb::TableFunctionBindInput& input,
                                                      duckdb::vector<duckdb::LogicalType>& types,
                                                      duckdb::vector<std::string>& names) {
    CsvCallOptions options;
    auto parameters = input.named_parameters;
    if (const auto option = parameters.extract(kKeepSummaryRowsOption)) {
        options.keeps_summary_rows = option.mapped() == duckdb::Value::BOOLEAN(true);
    }
    options.reader.FromNamedParameters(parameters, context, options.files);
    if (auto table = TryReadCsvTable(context, input.inputs[0], std::move(options))) {
        types = table->types;
        names = table->names;
        RecordCsvHints(context, table->ListHints());
        return table;
    }
    // `input.table_function` is the binder's copy, from which it builds the LogicalGet.
    const auto info = input.table_function.function_info;
    input.table_function = info->Cast<DuckDbReader>().function;
    parameters.try_emplace("sample_size", duckdb::Value::BIGINT(-1));
    parameters.try_emplace("files_to_sniff", duckdb::Value::BIGINT(-1));
    duckdb::TableFunctionBindInput reader_input(input.inputs, parameters, input.input_table_types,
                                                input.input_table_names, input.table_function.function_info.get(),
                                                input.binder, input.table_function, input.ref);
    return input.table_function.bind(context, reader_input, types, names);
}

duckdb::unique_ptr<duckdb::FunctionData> BindCsvTableCopy(ClientContext& context,
                                                          duckdb::CopyFromFunctionBindInput& input,
                                                          duckdb::vector<std::string>& names,
                                                          duckdb::vector<duckdb::LogicalType>& types) {
    CsvCallOptions options;
    options.files.auto_detect_hive_partitioning = false;
    for (const auto& [name, values] : input.info.options) {
        options.reader.SetReadOption(absl::AsciiStrToLower(name), duckdb::ConvertVectorToValue(values), names);
    }
    options.reader.name_list = names;
    options.reader.sql_type_list = types;
    options.reader.columns_set = true;
    if (auto table = TryReadCsvTable(context, duckdb::Value(input.info.file_path), std::move(options))) {
        return table;
    }
    const auto info = input.tf.function_info;
    input.tf = info->Cast<DuckDbReader>().function;
    return info->Cast<DuckDbReader>().bind_copy(context, input, names, types);
}

duckdb::TableFunction MakeTableFunction(const duckdb::TableFunction& reader) {
    duckdb::TableFunction function(reader.name, reader.arguments, ReadTableChunk, BindCsvTable, StartTableScan);
    CsvBlockQueue::SetCallbacks(function);
    function.named_parameters = reader.named_parameters;
    function.named_parameters[kKeepSummaryRowsOption] = duckdb::LogicalType::BOOLEAN;
    function.function_info = duckdb::make_shared_ptr<DuckDbReader>(reader);
    function.projection_pushdown = true;
    function.cardinality = CountTableRows;
    function.type_pushdown = StateColumnTypes;
    function.get_virtual_columns = [](ClientContext& context, duckdb::optional_ptr<duckdb::FunctionData> data) {
        duckdb::virtual_column_map_t columns;
        auto file_columns = data->Cast<CsvTable>().file_columns;
        duckdb::MultiFileReader::GetVirtualColumns(context, file_columns, columns);
        return columns;
    };
    function.serialize = reader.serialize;  // Throws: a CSV scan cannot be serialized.
    function.deserialize = reader.deserialize;
    return function;
}

}  // namespace

std::vector<duckdb::TableFunction*> ListCsvFunctions(duckdb::DatabaseInstance& database) {
    std::vector<duckdb::TableFunction*> functions;
    duckdb::ExtensionLoader loader(database, "splitplan");
    for (const char* name : {"read_csv", "read_csv_auto"}) {
        for (duckdb::TableFunction& function : loader.GetTableFunction(name).functions.functions) {
            functions.push_back(&function);
        }
    }
    return functions;
}

void RegisterCsvFunctions(duckdb::DatabaseInstance& database) {
    RegisterDecompressors(database.GetFileSystem());
    RegisterPipeSpooling(database);
    RegisterUtf16ByteOrderCheck(database.config);
    for (duckdb::TableFunction* function : ListCsvFunctions(database)) {
        MakeReaderSequential(*function);
        *function = MakeTableFunction(*function);
    }
    const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
    auto& copy = duckdb::Catalog::GetSystemCatalog(database)
                     .GetSchema(transaction, DEFAULT_SCHEMA)
                     .GetEntry(transaction, duckdb::CatalogType::COPY_FUNCTION_ENTRY, "csv")
                     ->Cast<duckdb::CopyFunctionCatalogEntry>()
                     .function;
    MakeCopySequential(copy);
    copy.copy_from_function = MakeTableFunction(copy.copy_from_function);
    copy.copy_from_function.function_info->Cast<DuckDbReader>().bind_copy =
        std::exchange(copy.copy_from_bind, BindCsvTableCopy);
}

void RecordCsvHints(ClientContext& context, std::span<const std::string> hints) {
    constexpr size_t kMaxHintCount = 16;
    auto& recorded_hints = RecordedHints::Get(context).hints;
    for (size_t index = 0; index < hints.size() && recorded_hints.size() < kMaxHintCount; ++index) {
        recorded_hints.insert(hints[index]);
    }
}

void ThrowWithCsvHints(ClientContext& context, const duckdb::ErrorData& error) {
    std::string message = error.RawMessage();
    for (const std::string& hint : std::exchange(RecordedHints::Get(context).hints, {})) {
        message += "\nHint: " + hint;
    }
    if (error.Type() == duckdb::ExceptionType::BINDER && message != error.RawMessage()) {
        throw duckdb::Exception(error.Type(), message, error.ExtraInfo());
    }
}

}  // namespace splitplan
