#include "ingest/parquet_file.hpp"

#include <duckdb/catalog/catalog_entry/copy_function_catalog_entry.hpp>

#include "base/digest.hpp"

namespace splitplan {
namespace {

duckdb::CopyFunction FindParquetFunction(duckdb::Connection& connection) {
    connection.BeginTransaction();
    return duckdb::Catalog::GetSystemCatalog(*connection.context)
        .GetEntry<duckdb::CopyFunctionCatalogEntry>(*connection.context, DEFAULT_SCHEMA, "parquet")
        .function;
}

}  // namespace

ParquetEncoder::ParquetEncoder(IngestSession& session, const proto::TableSchema& table,
                               duckdb::vector<duckdb::LogicalType> types, DictionaryEncoding dictionary_encoding)
    : connection_(session.GetDatabase()), function_(FindParquetFunction(connection_)), types_(std::move(types)) {
    duckdb::vector<std::string> names;
    duckdb::child_list_t<duckdb::Value> field_ids;
    for (const auto& column : table.columns()) {
        names.push_back(column.name());
        field_ids.emplace_back(column.name(), duckdb::Value::UINTEGER(column.column_id()));
    }
    duckdb::CopyInfo copy_info;
    copy_info.options["compression"] = {"zstd"};
    copy_info.options["compression_level"] = {1};
    copy_info.options["write_bloom_filter"] = {duckdb::Value::BOOLEAN(false)};
    copy_info.options["field_ids"] = {duckdb::Value::STRUCT(std::move(field_ids))};
    if (dictionary_encoding == DictionaryEncoding::kDisabled) {
        copy_info.options["dictionary_size_limit"] = {duckdb::Value::BIGINT(0)};
    }
    duckdb::CopyFunctionBindInput bind_input(copy_info);
    bind_data_ = function_.copy_to_bind(*connection_.context, bind_input, names, types_);
    // DuckDB encodes only on behalf of an open file, which it locks. No row group is written to this one.
    const auto placeholder_path = session.GetResources().directory / GenerateRandomId();
    encoding_state_ = OpenFile(placeholder_path);
    std::filesystem::remove(placeholder_path);
}

duckdb::unique_ptr<duckdb::GlobalFunctionData> ParquetEncoder::OpenFile(const std::filesystem::path& path) {
    return function_.copy_to_initialize_global(*connection_.context, *bind_data_, path);
}

duckdb::unique_ptr<duckdb::ColumnDataCollection> ParquetEncoder::CreateRowBuffer() {
    return duckdb::make_uniq<duckdb::ColumnDataCollection>(*connection_.context, types_);
}

duckdb::unique_ptr<duckdb::PreparedBatchData> ParquetEncoder::EncodeRowGroup(
    duckdb::unique_ptr<duckdb::ColumnDataCollection> rows) {
    return function_.prepare_batch(*connection_.context, *bind_data_, *encoding_state_, std::move(rows));
}

ParquetFile::ParquetFile(ParquetEncoder& encoder, const std::filesystem::path& path)
    : encoder_(encoder), state_(encoder.OpenFile(path)) {}

void ParquetFile::AppendRowGroup(duckdb::PreparedBatchData& row_group) {
    encoder_.function_.flush_batch(*encoder_.connection_.context, *encoder_.bind_data_, *state_, row_group);
}

bool ParquetFile::IsLargerThan(uint64_t byte_count) {
    return encoder_.function_.rotate_next_file(*state_, *encoder_.bind_data_, byte_count);
}

void ParquetFile::WriteFooter() {
    encoder_.function_.copy_to_finalize(*encoder_.connection_.context, *encoder_.bind_data_, *state_);
}

}  // namespace splitplan
