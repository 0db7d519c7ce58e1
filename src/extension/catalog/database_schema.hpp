// The remote tables of one snapshot, as DuckDB catalog entries.
#pragma once

#include <duckdb/catalog/catalog_entry/schema_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/table_catalog_entry.hpp>

#include <optional>
#include <string_view>

#include "proto/query.pb.h"

namespace splitplan {

/// Immutable. The optimizer gets the tables' row and distinct counts but no bounds, which could be of another snapshot.
class DatabaseSchema {
public:
    /// `at_snapshot_id` is set for the tables of an AT clause.
    DatabaseSchema(duckdb::ClientContext& context, duckdb::SchemaCatalogEntry& schema,
                   const proto::DescribeDatabaseResponse& description, std::optional<uint64_t> at_snapshot_id);

    /// Returns a hash of the table schemas.
    [[nodiscard]] uint64_t GetVersion() const { return version_; }
    /// Both return nullptr if there is no such table.
    [[nodiscard]] duckdb::TableCatalogEntry* FindTable(const std::string& name) const;
    [[nodiscard]] const proto::TableSchema* FindTableSchema(const std::string& name) const;
    void ScanTables(const std::function<void(duckdb::CatalogEntry&)>& callback) const;

private:
    uint64_t version_ = 0;
    duckdb::case_insensitive_tree_t<std::unique_ptr<duckdb::TableCatalogEntry>> tables_;
};

/// Throws UNSUPPORTED for the SQL `statement`, which would modify the warehouse `catalog`.
[[noreturn]] void RefuseWrite(const duckdb::Catalog& catalog, std::string_view statement);

}  // namespace splitplan
