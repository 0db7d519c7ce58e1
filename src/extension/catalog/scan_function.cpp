#include "extension/catalog/scan_function.hpp"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>

#include <utility>

#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

duckdb::unique_ptr<duckdb::FunctionData> RefuseDirectCall(duckdb::ClientContext& context,
                                                          duckdb::TableFunctionBindInput& input,
                                                          duckdb::vector<duckdb::LogicalType>& types,
                                                          duckdb::vector<std::string>& names) {
    throw Error(ErrorCode::kUnsupported, "{} is internal; name a remote table instead", kRemoteScanFunctionName);
}

void SerializeScan(duckdb::Serializer& serializer, duckdb::optional_ptr<duckdb::FunctionData> data,
                   const duckdb::TableFunction& function) {
    const auto& table = data->Cast<RemoteTable>();
    serializer.WriteProperty(100, "catalog_name", table.catalog_name);
    serializer.WriteProperty(101, "table_name", table.description.schema().name());
    serializer.WriteProperty(
        102, "at_snapshot_id",
        table.at_snapshot_id ? duckdb::optional_idx(*table.at_snapshot_id) : duckdb::optional_idx());
}

duckdb::unique_ptr<duckdb::FunctionData> DeserializeScan(duckdb::Deserializer& deserializer,
                                                         duckdb::TableFunction& function) {
    auto& context = deserializer.Get<duckdb::ClientContext&>();
    auto& transaction = RemoteTransaction::Get(context, deserializer.ReadProperty<std::string>(100, "catalog_name"));
    const auto table_name = deserializer.ReadProperty<std::string>(101, "table_name");
    const auto at_snapshot_id = deserializer.ReadProperty<duckdb::optional_idx>(102, "at_snapshot_id");
    auto* table = transaction.FindTable(
        context, table_name, at_snapshot_id.IsValid() ? std::optional(at_snapshot_id.GetIndex()) : std::nullopt);
    if (table == nullptr) {
        throw Error(ErrorCode::kTableNotFound, "the remote table {} no longer exists", table_name);
    }
    duckdb::unique_ptr<duckdb::FunctionData> data;
    table->GetScanFunction(context, data);
    return data;
}

/// Returns a distinct count for the join order, and no bounds: it can be of another snapshot than the query's.
duckdb::unique_ptr<duckdb::BaseStatistics> EstimateColumn(duckdb::ClientContext& /*context*/,
                                                          const duckdb::FunctionData* data, duckdb::column_t index) {
    const auto& table = data->Cast<RemoteTable>();
    const auto& counts = table.description.distinct_counts();
    if (std::cmp_greater_equal(index, counts.size()) || counts[static_cast<int>(index)] == 0) {
        return nullptr;
    }
    const auto& type = table.catalog_entry->GetColumn(duckdb::LogicalIndex(index)).Type();
    auto statistics = duckdb::BaseStatistics::CreateUnknown(type).ToUnique();
    statistics->SetDistinctCount(counts[static_cast<int>(index)]);
    return statistics;
}

}  // namespace

duckdb::TableFunction MakeRemoteScanFunction() {
    duckdb::TableFunction function(
        kRemoteScanFunctionName, {},
        [](duckdb::ClientContext&, duckdb::TableFunctionInput& input, duckdb::DataChunk&) {
            throw Error(ErrorCode::kUnsupported,
                        "the remote table {} cannot be read while the optimizer is disabled; run PRAGMA "
                        "enable_optimizer and RESET disabled_optimizers",
                        input.bind_data->Cast<RemoteTable>().description.schema().name());
        },
        RefuseDirectCall);
    function.projection_pushdown = true;
    function.serialize = SerializeScan;
    function.deserialize = DeserializeScan;
    function.cardinality = [](duckdb::ClientContext&, const duckdb::FunctionData* data) {
        return duckdb::make_uniq<duckdb::NodeStatistics>(data->Cast<RemoteTable>().description.row_count());
    };
    function.statistics = EstimateColumn;
    function.get_bind_info = [](duckdb::optional_ptr<duckdb::FunctionData> data) {
        return duckdb::BindInfo(*data->Cast<RemoteTable>().catalog_entry);
    };
    function.get_virtual_columns = [](duckdb::ClientContext&, duckdb::optional_ptr<duckdb::FunctionData> data) {
        return data->Cast<RemoteTable>().catalog_entry->GetVirtualColumns();
    };
    return function;
}

}  // namespace splitplan
