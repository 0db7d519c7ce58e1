#include "extension/catalog/remote_table_entry.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "extension/catalog/scan_function.hpp"

namespace splitplan {
namespace {

std::unique_ptr<duckdb::CreateTableInfo> MakeTableInfo(duckdb::ClientContext& context,
                                                       duckdb::SchemaCatalogEntry& schema,
                                                       const proto::TableSchema& table) {
    auto info = std::make_unique<duckdb::CreateTableInfo>(schema, table.name());
    for (const auto& column : table.columns()) {
        info->columns.AddColumn({column.name(), duckdb::TransformStringToLogicalType(column.type(), context)});
    }
    return info;
}

}  // namespace

RemoteTableEntry::RemoteTableEntry(duckdb::ClientContext& context, duckdb::SchemaCatalogEntry& schema,
                                   const proto::TableDescription& description, std::optional<uint64_t> at_snapshot_id)
    : TableCatalogEntry(schema.catalog, schema, *MakeTableInfo(context, schema, description.schema())),
      schema_checksum_(ComputeChecksum(description.schema().SerializeAsString())) {
    table_.description = description;
    table_.at_snapshot_id = at_snapshot_id;
    table_.catalog_entry = this;
}

duckdb::unique_ptr<duckdb::BaseStatistics> RemoteTableEntry::GetStatistics(duckdb::ClientContext& context,
                                                                           duckdb::column_t column_id) {
    return nullptr;
}

duckdb::TableFunction RemoteTableEntry::GetScanFunction(duckdb::ClientContext& context,
                                                        duckdb::unique_ptr<duckdb::FunctionData>& bind_data) {
    bind_data = table_.Copy();
    bind_data->Cast<RemoteTable>().catalog_name = catalog.GetName();
    return MakeRemoteScanFunction();
}

duckdb::TableStorageInfo RemoteTableEntry::GetStorageInfo(duckdb::ClientContext& context) {
    duckdb::TableStorageInfo info;
    info.cardinality = table_.description.row_count();
    return info;
}

duckdb::virtual_column_map_t RemoteTableEntry::GetVirtualColumns() const {
    return {{duckdb::COLUMN_IDENTIFIER_EMPTY, duckdb::TableColumn("", duckdb::LogicalType::BOOLEAN)},
            {kRowIdColumnIndex, duckdb::TableColumn("", duckdb::LogicalType::BIGINT)}};
}

void RefuseWrite(const duckdb::Catalog& catalog, std::string_view statement) {
    throw Error(ErrorCode::kUnsupported,
                "{} is not available in the warehouse {}, which holds only tables; name a local database such as "
                "memory or temp",
                statement, catalog.GetName());
}

}  // namespace splitplan
