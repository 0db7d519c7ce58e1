// A remote table at one snapshot, as a DuckDB catalog entry.
#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>

#include <optional>
#include <string_view>

#include "plan/remote_table.hpp"
#include "proto/query.pb.h"

namespace splitplan {

/// Immutable. The optimizer gets the row and distinct counts but no bounds, which could be of another snapshot.
class RemoteTableEntry final : public duckdb::TableCatalogEntry {
public:
    /// `at_snapshot_id` is set for the table of an AT clause.
    RemoteTableEntry(duckdb::ClientContext& context, duckdb::SchemaCatalogEntry& schema,
                     const proto::TableDescription& description, std::optional<uint64_t> at_snapshot_id);

    [[nodiscard]] const proto::TableSchema& GetTableSchema() const { return table_.description.schema(); }
    /// Identifies the version of the schema, also across a rollback or a restore.
    [[nodiscard]] uint64_t GetSchemaChecksum() const { return schema_checksum_; }

    duckdb::unique_ptr<duckdb::BaseStatistics> GetStatistics(duckdb::ClientContext& context,
                                                             duckdb::column_t column_id) override;
    using TableCatalogEntry::GetScanFunction;
    duckdb::TableFunction GetScanFunction(duckdb::ClientContext& context,
                                          duckdb::unique_ptr<duckdb::FunctionData>& bind_data) override;
    duckdb::TableStorageInfo GetStorageInfo(duckdb::ClientContext& context) override;
    /// The empty column is what count(*) reads. No statement can name the row id.
    [[nodiscard]] duckdb::virtual_column_map_t GetVirtualColumns() const override;
    [[nodiscard]] duckdb::vector<duckdb::column_t> GetRowIdColumns() const override { return {kRowIdColumnIndex}; }
    /// BindRemoteWrite adds the columns that an update needs.
    void BindUpdateConstraints(duckdb::Binder& binder, duckdb::LogicalGet& get, duckdb::LogicalProjection& projection,
                               duckdb::LogicalUpdate& update, duckdb::ClientContext& context) override {}

private:
    RemoteTable table_;
    uint64_t schema_checksum_;
};

/// Some tables of a warehouse, by name. A null entry records that there is no such table.
using TableEntries = duckdb::case_insensitive_tree_t<std::shared_ptr<RemoteTableEntry>>;
using TableNames = std::vector<std::string>;
/// The GetSchemaChecksum of some tables, by name.
using SchemaChecksums = duckdb::case_insensitive_tree_t<uint64_t>;

/// Throws UNSUPPORTED for the SQL `statement`, which would add an object that the warehouse `catalog` cannot hold.
[[noreturn]] void RefuseWrite(const duckdb::Catalog& catalog, std::string_view statement);

}  // namespace splitplan
