#include "extension/file_cache/file_cache.hpp"

#include <duckdb/common/multi_file/multi_file_reader.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include "base/digest.hpp"
#include "extension/csv/csv_function.hpp"
#include "extension/file_cache/csv_binding.hpp"
#include "pruning/predicate_ranges.hpp"

namespace splitplan {
namespace {

using duckdb::ClientContext;

struct OriginalReader final : duckdb::TableFunctionInfo {
    explicit OriginalReader(duckdb::TableFunction reader) : function(std::move(reader)) {}

    duckdb::TableFunction function;
};

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> CreateScan(ClientContext& context,
                                                                duckdb::TableFunctionInitInput& input) {
    auto& data = input.bind_data->CastNoConst<CsvBindData>();
    auto scan = TryCreateCachedScan(data, input.column_ids);
    return scan ? std::move(scan) : CreateParsingScan(context, data, input.column_ids);
}

duckdb::unique_ptr<duckdb::LocalTableFunctionState> CreateCursor(duckdb::ExecutionContext& context,
                                                                 duckdb::TableFunctionInitInput& input,
                                                                 duckdb::GlobalTableFunctionState* scan) {
    return scan->Cast<CsvScan>().CreateCursor(context);
}

void ReadChunk(ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    input.local_state->Cast<CsvScanCursor>().ReadChunk(context, output);
}

duckdb::OperatorPartitionData GetPartitionData(ClientContext& context, duckdb::TableFunctionGetPartitionInput& input) {
    return duckdb::OperatorPartitionData(input.local_state->Cast<CsvScanCursor>().range_index);
}

double GetProgress(ClientContext& context, const duckdb::FunctionData* data,
                   const duckdb::GlobalTableFunctionState* scan) {
    return scan->Cast<CsvScan>().GetProgressPercent(context);
}

duckdb::unique_ptr<duckdb::NodeStatistics> EstimateCardinality(ClientContext& context,
                                                               const duckdb::FunctionData* data) {
    return duckdb::make_uniq<duckdb::NodeStatistics>(data->Cast<CsvBindData>().schema.estimated_row_count());
}

void PushDownTypes(ClientContext& context, duckdb::optional_ptr<duckdb::FunctionData> bind_data,
                   const duckdb::unordered_map<duckdb::idx_t, duckdb::LogicalType>& column_types) {
    auto& data = bind_data->Cast<CsvBindData>();
    data.has_retyped_columns = true;
    data.reader.type_pushdown(context, data.BindReader(context), column_types);
}

/// Leaves the filters in the plan; the ranges only skip cached blocks.
void CollectRanges(ClientContext& context, duckdb::LogicalGet& get, duckdb::FunctionData* data,
                   duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& filters) {
    for (const auto& filter : filters) {
        for (const auto& range : pruning::ExtractRanges(*filter)) {
            if (range.operand->GetExpressionClass() != duckdb::ExpressionClass::BOUND_COLUMN_REF) {
                continue;
            }
            const auto& binding = range.operand->Cast<duckdb::BoundColumnRefExpression>().binding;
            if (const auto& column = get.GetColumnIds()[binding.column_index]; !column.IsVirtualColumn()) {
                data->Cast<CsvBindData>().ranges.push_back(range.values.EncodeRange(column.GetPrimaryIndex()));
            }
        }
    }
}

duckdb::virtual_column_map_t GetVirtualColumns(ClientContext& context,
                                               duckdb::optional_ptr<duckdb::FunctionData> bind_data) {
    duckdb::MultiFileReaderBindData reader_data;
    duckdb::virtual_column_map_t columns;
    duckdb::MultiFileReader::GetVirtualColumns(context, reader_data, columns);
    return columns;
}

duckdb::TableFunction MakeCachingFunction(const duckdb::TableFunction& reader) {
    duckdb::TableFunction function(reader.name, reader.arguments, ReadChunk, nullptr, CreateScan, CreateCursor);
    function.projection_pushdown = true;
    function.get_partition_data = GetPartitionData;
    function.table_scan_progress = GetProgress;
    function.cardinality = EstimateCardinality;
    function.pushdown_complex_filter = CollectRanges;
    function.type_pushdown = PushDownTypes;
    function.get_virtual_columns = GetVirtualColumns;
    function.serialize = reader.serialize;  // Throws: a CSV scan cannot be serialized.
    function.deserialize = reader.deserialize;
    return function;
}

/// `input.table_function` is the binder's copy, from which it builds the LogicalGet.
duckdb::unique_ptr<duckdb::FunctionData> BindCsv(ClientContext& context, duckdb::TableFunctionBindInput& input,
                                                 duckdb::vector<duckdb::LogicalType>& types,
                                                 duckdb::vector<std::string>& names) {
    input.table_function = input.info->Cast<OriginalReader>().function;
    input.info = input.table_function.function_info.get();
    auto data = TryBindCacheableCsv(context, input);
    if (!data) {
        return input.table_function.bind(context, input, types, names);
    }
    types = data->types;
    names = data->names;
    input.table_function = MakeCachingFunction(data->reader);
    return data;
}

}  // namespace

void RegisterFileCache(duckdb::DatabaseInstance& database) {
    RegisterFileCacheSettings(database.config);
    RegisterCsvFunctions(database);
    for (duckdb::TableFunction* function : ListCsvFunctions(database)) {
        if (function->arguments[0] == duckdb::LogicalType::VARCHAR) {
            function->function_info = duckdb::make_shared_ptr<OriginalReader>(*function);
            function->bind = BindCsv;
        }
    }
}

void EnableFileCacheRecording(duckdb::LogicalOperator& plan) {
    if (plan.type == duckdb::LogicalOperatorType::LOGICAL_GET) {
        if (auto& get = plan.Cast<duckdb::LogicalGet>(); get.function.function == ReadChunk) {
            get.bind_data->Cast<CsvBindData>().is_recording_enabled = true;
        }
    }
    for (auto& child : plan.children) {
        EnableFileCacheRecording(*child);
    }
}

const duckdb::FunctionData* FindCsvReaderData(ClientContext& context, duckdb::LogicalGet& get) {
    if (const auto scan = FindCacheableScan(get)) {
        return scan->reads_entry ? nullptr : &get.bind_data->Cast<CsvBindData>().BindReader(context);
    }
    const bool is_csv_reader = get.function.name == "read_csv" || get.function.name == "read_csv_auto";
    return is_csv_reader && !get.parameters.empty() ? get.bind_data.get() : nullptr;
}

std::optional<CacheableScan> FindCacheableScan(const duckdb::LogicalOperator& node) {
    const auto* get = dynamic_cast<const duckdb::LogicalGet*>(&node);
    if (get == nullptr || get->function.function != ReadChunk) {
        return std::nullopt;
    }
    CacheableScan scan{.data = &get->bind_data->Cast<CsvBindData>()};
    for (const auto& column : get->GetColumnIds()) {
        scan.column_ids.push_back(column.GetPrimaryIndex());
    }
    scan.reads_entry = TryCreateCachedScan(*scan.data, scan.column_ids) != nullptr;
    return scan;
}

}  // namespace splitplan
