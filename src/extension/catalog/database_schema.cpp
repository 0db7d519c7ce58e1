#include "extension/catalog/database_schema.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/storage/table_storage_info.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "extension/catalog/scan_function.hpp"
#include "plan/remote_table.hpp"

namespace splitplan {
namespace {

class RemoteTableEntry final : public duckdb::TableCatalogEntry {
public:
    RemoteTableEntry(duckdb::SchemaCatalogEntry& schema, duckdb::CreateTableInfo& info,
                     const proto::TableDescription& description, std::optional<uint64_t> at_snapshot_id)
        : TableCatalogEntry(schema.catalog, schema, info) {
        table_.description = description;
        table_.at_snapshot_id = at_snapshot_id;
        table_.catalog_entry = this;
    }

    [[nodiscard]] const proto::TableSchema& GetTableSchema() const { return table_.description.schema(); }

    duckdb::unique_ptr<duckdb::BaseStatistics> GetStatistics(duckdb::ClientContext& context,
                                                             duckdb::column_t column_id) override {
        return nullptr;
    }

    using TableCatalogEntry::GetScanFunction;
    duckdb::TableFunction GetScanFunction(duckdb::ClientContext& context,
                                          duckdb::unique_ptr<duckdb::FunctionData>& bind_data) override {
        bind_data = table_.Copy();
        bind_data->Cast<RemoteTable>().catalog_name = catalog.GetName();
        return MakeRemoteScanFunction();
    }

    duckdb::TableStorageInfo GetStorageInfo(duckdb::ClientContext& context) override {
        duckdb::TableStorageInfo info;
        info.cardinality = table_.description.row_count();
        return info;
    }

    /// The empty column is what count(*) reads. There is no rowid.
    [[nodiscard]] duckdb::virtual_column_map_t GetVirtualColumns() const override {
        return {{duckdb::COLUMN_IDENTIFIER_EMPTY, duckdb::TableColumn("", duckdb::LogicalType::BOOLEAN)}};
    }

    [[nodiscard]] duckdb::vector<duckdb::column_t> GetRowIdColumns() const override {
        RefuseWrite(catalog, "UPDATE, DELETE or MERGE");
    }

private:
    RemoteTable table_;
};

}  // namespace

DatabaseSchema::DatabaseSchema(duckdb::ClientContext& context, duckdb::SchemaCatalogEntry& schema,
                               const proto::DescribeDatabaseResponse& description,
                               std::optional<uint64_t> at_snapshot_id) {
    for (const auto& table : description.tables()) {
        duckdb::CreateTableInfo info(schema, table.schema().name());
        for (const auto& column : table.schema().columns()) {
            info.columns.AddColumn({column.name(), duckdb::TransformStringToLogicalType(column.type(), context)});
        }
        tables_[table.schema().name()] = std::make_unique<RemoteTableEntry>(schema, info, table, at_snapshot_id);
        // DuckDB reserves the highest catalog version.
        version_ ^= ComputeChecksum(table.schema().SerializeAsString()) >> 1U;
    }
}

duckdb::TableCatalogEntry* DatabaseSchema::FindTable(const std::string& name) const {
    const auto table = tables_.find(name);
    return table == tables_.end() ? nullptr : table->second.get();
}

const proto::TableSchema* DatabaseSchema::FindTableSchema(const std::string& name) const {
    const auto* table = FindTable(name);
    return table == nullptr ? nullptr : &table->Cast<RemoteTableEntry>().GetTableSchema();
}

void DatabaseSchema::ScanTables(const std::function<void(duckdb::CatalogEntry&)>& callback) const {
    for (const auto& [name, table] : tables_) {
        callback(*table);
    }
}

void RefuseWrite(const duckdb::Catalog& catalog, std::string_view statement) {
    throw Error(ErrorCode::kUnsupported,
                "{} cannot modify the warehouse {}, which is read-only in SQL; write to it with `splitplan load`, or "
                "name a local database such as memory or temp",
                statement, catalog.GetName());
}

}  // namespace splitplan
