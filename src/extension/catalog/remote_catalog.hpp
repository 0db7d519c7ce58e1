// The DuckDB catalog that ATTACH 'splitplan:...' creates.
#pragma once

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <limits>
#include <memory>
#include <mutex>

#include "extension/catalog/remote_table_entry.hpp"
#include "extension/client/remote_session.hpp"

namespace splitplan {

/// The prefetch_bytes that selects every table.
inline constexpr uint64_t kPrefetchAllTables = std::numeric_limits<uint64_t>::max();

struct DescribedTables {
    TableEntries tables;
    proto::Pin pin;  ///< The at_pin if the request has an at_snapshot_id.
};

/// Holds the session, and the entry that was read last for each table that it has used. Thread-safe.
class RemoteCatalog final : public duckdb::Catalog {
public:
    RemoteCatalog(duckdb::AttachedDatabase& database, const ClientOptions& options);

    /// Throws INVALID_ARGUMENT if the database `name` is not a warehouse.
    static RemoteCatalog& Get(duckdb::ClientContext& context, const std::string& name);

    [[nodiscard]] const std::shared_ptr<RemoteSession>& GetSession() const { return session_; }
    /// Returns nullptr if the table is not cached.
    [[nodiscard]] std::shared_ptr<RemoteTableEntry> FindCachedTable(const std::string& name) const;
    [[nodiscard]] TableEntries ListCachedTables() const;
    void RemoveCachedTables(const TableNames& names);
    /// Reads the tables `names` from the cluster, and others up to `prefetch_bytes`. The cluster sends only the schemas
    /// of `names` that differ from the cached ones. Updates the cache unless `database` has an at_snapshot_id or
    /// a layer.
    DescribedTables DescribeTables(duckdb::ClientContext& context, const proto::DescribeDatabaseRequest& database,
                                   const TableNames& names, uint64_t prefetch_bytes = 0);

    using Catalog::Initialize;
    void Initialize(bool load_builtin) override {}
    std::string GetCatalogType() override { return "splitplan"; }
    duckdb::optional_idx GetCatalogVersion(duckdb::ClientContext& context) override;
    duckdb::optional_ptr<duckdb::SchemaCatalogEntry> LookupSchema(duckdb::CatalogTransaction transaction,
                                                                  const duckdb::EntryLookupInfo& lookup,
                                                                  duckdb::OnEntryNotFound if_not_found) override;
    void ScanSchemas(duckdb::ClientContext& context,
                     std::function<void(duckdb::SchemaCatalogEntry&)> callback) override;
    duckdb::DatabaseSize GetDatabaseSize(duckdb::ClientContext& context) override;
    bool InMemory() override { return false; }
    std::string GetDBPath() override { return endpoints_; }
    [[nodiscard]] bool SupportsTimeTravel() const override { return true; }

    duckdb::optional_ptr<duckdb::CatalogEntry> CreateSchema(duckdb::CatalogTransaction transaction,
                                                            duckdb::CreateSchemaInfo& info) override {
        RefuseWrite(*this, "CREATE SCHEMA");
    }
    duckdb::PhysicalOperator& PlanCreateTableAs(duckdb::ClientContext& context, duckdb::PhysicalPlanGenerator& planner,
                                                duckdb::LogicalCreateTable& node,
                                                duckdb::PhysicalOperator& plan) override {
        RefuseUnoptimizedWrite();
    }
    duckdb::PhysicalOperator& PlanInsert(duckdb::ClientContext& context, duckdb::PhysicalPlanGenerator& planner,
                                         duckdb::LogicalInsert& node,
                                         duckdb::optional_ptr<duckdb::PhysicalOperator> plan) override {
        RefuseUnoptimizedWrite();
    }
    duckdb::unique_ptr<duckdb::LogicalOperator> BindCreateIndex(
        duckdb::Binder& binder, duckdb::CreateStatement& statement, duckdb::TableCatalogEntry& table,
        duckdb::unique_ptr<duckdb::LogicalOperator> plan) override;
    using Catalog::PlanDelete;
    duckdb::PhysicalOperator& PlanDelete(duckdb::ClientContext& context, duckdb::PhysicalPlanGenerator& planner,
                                         duckdb::LogicalDelete& node, duckdb::PhysicalOperator& plan) override {
        RefuseUnoptimizedWrite();
    }
    using Catalog::PlanUpdate;
    duckdb::PhysicalOperator& PlanUpdate(duckdb::ClientContext& context, duckdb::PhysicalPlanGenerator& planner,
                                         duckdb::LogicalUpdate& node, duckdb::PhysicalOperator& plan) override {
        RefuseUnoptimizedWrite();
    }

private:
    /// The optimizer extension replaces every operator that writes rows.
    [[noreturn]] static void RefuseUnoptimizedWrite();
    void DropSchema(duckdb::ClientContext& context, duckdb::DropInfo& info) override {
        RefuseWrite(*this, "DROP SCHEMA");
    }

    std::string endpoints_;
    std::shared_ptr<RemoteSession> session_;
    std::unique_ptr<duckdb::SchemaCatalogEntry> schema_entry_;
    mutable std::mutex mutex_;
    TableEntries cached_tables_;  ///< Has no null entry.
};

/// Enables ATTACH 'splitplan:host:port' in `database`.
void RegisterRemoteCatalog(duckdb::DatabaseInstance& database);

}  // namespace splitplan
