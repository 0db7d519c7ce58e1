#include "extension/catalog/remote_catalog.hpp"

#include <duckdb/main/attached_database.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/parser/parsed_data/attach_info.hpp>
#include <duckdb/parser/statement/create_statement.hpp>
#include <duckdb/storage/database_size.hpp>
#include <duckdb/storage/storage_extension.hpp>

#include "base/error.hpp"
#include "extension/catalog/attach_options.hpp"
#include "extension/catalog/index_statements.hpp"
#include "extension/catalog/remote_schema_entry.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/client/catalog_traffic.hpp"
#include "extension/settings.hpp"
#include "proto/schema.grpc.pb.h"

namespace splitplan {
namespace {

duckdb::unique_ptr<duckdb::Catalog> AttachWarehouse(duckdb::optional_ptr<duckdb::StorageExtensionInfo> storage_info,
                                                    duckdb::ClientContext& context, duckdb::AttachedDatabase& database,
                                                    const std::string& name, duckdb::AttachInfo& info,
                                                    duckdb::AttachOptions& options) {
    if (!duckdb::DBConfig::GetConfig(context).options.enable_external_access) {
        throw Error(ErrorCode::kPermissionDenied, "cannot attach the warehouse {} while enable_external_access=false",
                    name);
    }
    auto catalog = duckdb::make_uniq<RemoteCatalog>(database, ParseAttachOptions(context, info.path, options));
    // The first query on a small warehouse then needs no further round trip.
    constexpr uint64_t kPrefetchBytes = 16 << 10;
    catalog->DescribeTables(context, {}, {}, kPrefetchBytes);
    return catalog;
}

}  // namespace

RemoteCatalog::RemoteCatalog(duckdb::AttachedDatabase& database, const ClientOptions& options)
    : Catalog(database),
      endpoints_(options.endpoints),
      session_(std::make_shared<RemoteSession>(options)),
      schema_entry_(MakeRemoteSchemaEntry(*this)) {}

RemoteCatalog& RemoteCatalog::Get(duckdb::ClientContext& context, const std::string& name) {
    auto* catalog = dynamic_cast<RemoteCatalog*>(GetCatalogEntry(context, name).get());
    if (catalog == nullptr) {
        throw Error(ErrorCode::kInvalidArgument,
                    "'{}' is not an attached warehouse; run ATTACH 'splitplan:host:port' AS {}", name, name);
    }
    return *catalog;
}

std::shared_ptr<RemoteTableEntry> RemoteCatalog::FindCachedTable(const std::string& name) const {
    const std::scoped_lock lock(mutex_);
    const auto table = cached_tables_.find(name);
    return table == cached_tables_.end() ? nullptr : table->second;
}

TableEntries RemoteCatalog::ListCachedTables() const {
    const std::scoped_lock lock(mutex_);
    return cached_tables_;
}

void RemoteCatalog::RemoveCachedTables(const TableNames& names) {
    const std::scoped_lock lock(mutex_);
    for (const std::string& name : names) {
        cached_tables_.erase(name);
    }
}

void RemoteCatalog::RefuseUnoptimizedWrite() {
    throw Error(ErrorCode::kUnsupported,
                "a warehouse cannot be written while the optimizer is disabled; run PRAGMA enable_optimizer and RESET "
                "disabled_optimizers");
}

DescribedTables RemoteCatalog::DescribeTables(duckdb::ClientContext& context,
                                              const proto::DescribeDatabaseRequest& database, const TableNames& names,
                                              uint64_t prefetch_bytes) {
    proto::DescribeTablesRequest request;
    *request.mutable_database() = database;
    *request.mutable_database()->mutable_session() = session_->DescribeClient();
    request.set_prefetch_bytes(prefetch_bytes);
    TableEntries known_tables;
    TableEntries tables;
    for (const std::string& name : names) {
        tables[name] = nullptr;
        if (const auto table = FindCachedTable(name)) {
            known_tables[name] = table;
        }
        (*request.mutable_schema_checksums())[name] =
            known_tables.contains(name) ? known_tables.at(name)->GetSchemaChecksum() : 0;
    }
    auto description = session_->Call(&proto::SchemaService::Stub::DescribeTables, request, context.interrupted,
                                      GetStatementTimeoutSeconds(context));
    CatalogTraffic::Get(context)->RecordCall(request, description);
    proto::DescribeDatabaseResponse& response = *description.mutable_database();
    session_->RecordSnapshot(response.pin().snapshot().snapshot_id());
    for (const proto::TableDescription& table : description.unchanged_tables()) {
        proto::TableDescription& complete_table = *response.add_tables() = table;
        *complete_table.mutable_schema() = known_tables.at(table.schema().name())->GetTableSchema();
    }
    const auto at_snapshot_id = database.has_at_snapshot_id() ? std::optional(database.at_snapshot_id()) : std::nullopt;
    for (const proto::TableDescription& table : response.tables()) {
        tables[table.schema().name()] =
            std::make_shared<RemoteTableEntry>(context, *schema_entry_, table, at_snapshot_id);
    }
    if (at_snapshot_id) {
        return {.tables = std::move(tables), .pin = response.at_pin()};
    }
    if (database.snapshot().has_layer()) {  // Other connections share the cache.
        return {.tables = std::move(tables), .pin = response.pin()};
    }
    const std::scoped_lock lock(mutex_);
    if (prefetch_bytes == kPrefetchAllTables) {
        cached_tables_.clear();
    }
    for (const auto& [name, table] : tables) {
        if (table) {
            cached_tables_[name] = table;
        } else {
            cached_tables_.erase(name);
        }
    }
    return {.tables = std::move(tables), .pin = response.pin()};
}

duckdb::optional_idx RemoteCatalog::GetCatalogVersion(duckdb::ClientContext& context) {
    // Without a version, DuckDB binds a prepared statement again for each execution. HasUncheckedSchemas compares the
    // schemas, table by table.
    return RemoteTransaction::Get(context, *this).HasResolvedTime() ? duckdb::optional_idx() : duckdb::optional_idx(0);
}

duckdb::optional_ptr<duckdb::SchemaCatalogEntry> RemoteCatalog::LookupSchema(duckdb::CatalogTransaction transaction,
                                                                             const duckdb::EntryLookupInfo& lookup,
                                                                             duckdb::OnEntryNotFound if_not_found) {
    if (duckdb::StringUtil::CIEquals(lookup.GetEntryName(), DEFAULT_SCHEMA)) {
        return schema_entry_.get();
    }
    if (if_not_found == duckdb::OnEntryNotFound::RETURN_NULL) {
        return nullptr;
    }
    throw duckdb::CatalogException("Schema %s does not exist; the only schema of the warehouse %s is main",
                                   lookup.GetEntryName(), GetName());
}

void RemoteCatalog::ScanSchemas(duckdb::ClientContext& context,
                                std::function<void(duckdb::SchemaCatalogEntry&)> callback) {
    callback(*schema_entry_);
}

duckdb::DatabaseSize RemoteCatalog::GetDatabaseSize(duckdb::ClientContext& context) { return {}; }

duckdb::unique_ptr<duckdb::LogicalOperator> RemoteCatalog::BindCreateIndex(
    duckdb::Binder& binder, duckdb::CreateStatement& statement, duckdb::TableCatalogEntry& table,
    duckdb::unique_ptr<duckdb::LogicalOperator> /*plan*/) {
    return BindIndexCreation(binder, statement.info->Cast<duckdb::CreateIndexInfo>(), table);
}

void RegisterRemoteCatalog(duckdb::DatabaseInstance& database) {
    auto extension = duckdb::make_uniq<duckdb::StorageExtension>();
    extension->attach = AttachWarehouse;
    extension->create_transaction_manager = [](duckdb::optional_ptr<duckdb::StorageExtensionInfo>,
                                               duckdb::AttachedDatabase& attached_database, duckdb::Catalog&) {
        return MakeRemoteTransactionManager(attached_database);
    };
    duckdb::DBConfig::GetConfig(database).storage_extensions["splitplan"] = std::move(extension);
}

}  // namespace splitplan
