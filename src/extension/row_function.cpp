#include "extension/row_function.hpp"

namespace splitplan {
namespace {

struct RowFunctionInfo final : duckdb::TableFunctionInfo {
    duckdb::child_list_t<duckdb::LogicalType> columns;
    RowProducer produce_rows;
};

struct RowFunctionData final : duckdb::TableFunctionData {
    RowProducer produce_rows;
    ValueRow arguments;
};

struct RowFunctionState final : duckdb::GlobalTableFunctionState {
    std::vector<ValueRow> rows;
    size_t row_index = 0;
};

duckdb::unique_ptr<duckdb::FunctionData> BindRows(duckdb::ClientContext& context, duckdb::TableFunctionBindInput& input,
                                                  duckdb::vector<duckdb::LogicalType>& types,
                                                  duckdb::vector<std::string>& names) {
    const auto& info = input.info->Cast<RowFunctionInfo>();
    for (const auto& [name, type] : info.columns) {
        names.push_back(name);
        types.push_back(type);
    }
    auto data = duckdb::make_uniq<RowFunctionData>();
    data->produce_rows = info.produce_rows;
    data->arguments = input.inputs;
    return data;
}

duckdb::unique_ptr<duckdb::GlobalTableFunctionState> ProduceRows(duckdb::ClientContext& context,
                                                                 duckdb::TableFunctionInitInput& input) {
    const auto& data = input.bind_data->Cast<RowFunctionData>();
    auto state = duckdb::make_uniq<RowFunctionState>();
    state->rows = data.produce_rows(context, data.arguments);
    return state;
}

void ScanRows(duckdb::ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& chunk) {
    auto& state = input.global_state->Cast<RowFunctionState>();
    while (state.row_index < state.rows.size() && chunk.size() < STANDARD_VECTOR_SIZE) {
        const auto& row = state.rows[state.row_index++];
        for (size_t column_index = 0; column_index < row.size(); ++column_index) {
            chunk.SetValue(column_index, chunk.size(), row[column_index]);
        }
        chunk.SetCardinality(chunk.size() + 1);
    }
}

}  // namespace

duckdb::TableFunction MakeRowFunction(const std::string& name,
                                      const duckdb::vector<duckdb::LogicalType>& argument_types,
                                      duckdb::child_list_t<duckdb::LogicalType> columns, RowProducer produce_rows) {
    auto info = duckdb::make_shared_ptr<RowFunctionInfo>();
    info->columns = std::move(columns);
    info->produce_rows = std::move(produce_rows);
    duckdb::TableFunction function(name, argument_types, ScanRows, BindRows, ProduceRows);
    function.function_info = std::move(info);
    return function;
}

}  // namespace splitplan
