#include "extension/catalog/remote_schema_entry.hpp"

#include <duckdb/main/database_manager.hpp>
#include <duckdb/parser/parsed_data/create_schema_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/alter_statement.hpp>
#include <duckdb/parser/statement/drop_statement.hpp>
#include <duckdb/planner/parsed_data/bound_create_table_info.hpp>
#include <duckdb/planner/tableref/bound_at_clause.hpp>

#include "base/error.hpp"
#include "extension/catalog/binder_errors.hpp"
#include "extension/catalog/index_statements.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/write/definition_statements.hpp"
#include "extension/write/transaction_writes.hpp"

namespace splitplan {
namespace {

using duckdb::CatalogTransaction;
using OptionalEntry = duckdb::optional_ptr<duckdb::CatalogEntry>;

std::optional<uint64_t> ResolveAtClause(duckdb::ClientContext& context, RemoteTransaction& transaction,
                                        const duckdb::BoundAtClause* clause) {
    if (clause == nullptr) {
        return std::nullopt;
    }
    duckdb::Value value = clause->GetValue();
    if (duckdb::StringUtil::CIEquals(clause->Unit(), "TIMESTAMP") &&
        value.TryCastAs(context, duckdb::LogicalType::TIMESTAMP_TZ) && !value.IsNull()) {
        return transaction.FindSnapshotId(context, duckdb::TimestampTZValue::Get(value).value);
    }
    if (!duckdb::StringUtil::CIEquals(clause->Unit(), "VERSION") || value.IsNull() || !value.type().IsIntegral() ||
        !value.DefaultTryCastAs(duckdb::LogicalType::BIGINT) || value.GetValue<int64_t>() < 0) {
        throw Error(ErrorCode::kInvalidArgument,
                    "AT ({} => {}) does not name a snapshot; use AT (TIMESTAMP => time), or AT (VERSION => n) with a "
                    "snapshot_id from splitplan_snapshots",
                    clause->Unit(), clause->GetValue().ToString());
    }
    return value.GetValue<uint64_t>();
}

/// `splitplan sql` finds the warehouse's tables without a prefix, but creates tables in memory. So the usual pair of
/// DROP TABLE IF EXISTS and CREATE TABLE would replace a shared table with a local one.
void RequireNamedWarehouse(duckdb::ClientContext& context, const duckdb::Catalog& catalog,
                           const std::string& table_name) {
    if (duckdb::StringUtil::CIEquals(duckdb::DatabaseManager::GetDefaultDatabase(context), catalog.GetName())) {
        return;
    }
    duckdb::Parser parser(context.GetParserOptions());
    parser.ParseQuery(context.GetCurrentQuery());
    const auto omits_warehouse = [&](const auto& info) {
        return duckdb::StringUtil::CIEquals(info.name, table_name) && info.catalog.empty() &&
               !duckdb::StringUtil::CIEquals(info.schema, catalog.GetName());
    };
    for (const auto& statement : parser.statements) {
        const auto* drop = dynamic_cast<duckdb::DropStatement*>(statement.get());
        const auto* alter = dynamic_cast<duckdb::AlterStatement*>(statement.get());
        if ((drop != nullptr && omits_warehouse(*drop->info)) || (alter != nullptr && omits_warehouse(*alter->info))) {
            throw Error(
                ErrorCode::kUnsupported,
                "DROP and ALTER change a remote table only if they name its warehouse; write {0}.{1}, or run USE {0}",
                catalog.GetName(), table_name);
        }
    }
}

class RemoteSchemaEntry final : public duckdb::SchemaCatalogEntry {
public:
    using SchemaCatalogEntry::SchemaCatalogEntry;

    OptionalEntry LookupEntry(CatalogTransaction transaction, const duckdb::EntryLookupInfo& lookup) override {
        if (lookup.GetCatalogType() == duckdb::CatalogType::INDEX_ENTRY) {
            return CallWithDuckDbErrors(
                [&] { return FindRemoteIndex(transaction.GetContext(), *this, lookup.GetEntryName()); });
        }
        if (lookup.GetCatalogType() != duckdb::CatalogType::TABLE_ENTRY) {
            return nullptr;
        }
        auto& context = transaction.GetContext();
        auto& remote_transaction = RemoteTransaction::Get(context, catalog);
        return CallWithDuckDbErrors([&] {
            return remote_transaction.FindTable(
                context, lookup.GetEntryName(),
                ResolveAtClause(context, remote_transaction, lookup.GetAtClause().get()));
        });
    }

    void Scan(duckdb::ClientContext& context, duckdb::CatalogType type,
              const std::function<void(CatalogEntry&)>& callback) override {
        if (type == duckdb::CatalogType::TABLE_ENTRY) {
            CallWithDuckDbErrors([&] { RemoteTransaction::Get(context, catalog).ScanTables(context, callback); });
        }
    }

    void Scan(duckdb::CatalogType type, const std::function<void(CatalogEntry&)>& callback) override {
        if (type == duckdb::CatalogType::TABLE_ENTRY) {
            for (const auto& [table_name, table] : catalog.Cast<RemoteCatalog>().ListCachedTables()) {
                callback(*table);
            }
        }
    }

    /// Suggests cached names only, so that a misspelled local table is reported even if the cluster is unreachable.
    duckdb::SimilarCatalogEntry GetSimilarEntry(CatalogTransaction transaction,
                                                const duckdb::EntryLookupInfo& lookup) override {
        duckdb::SimilarCatalogEntry best_match;
        Scan(lookup.GetCatalogType(), [&](CatalogEntry& entry) {
            const double score = duckdb::StringUtil::SimilarityRating(entry.name, lookup.GetEntryName());
            if (score > best_match.score) {
                best_match.score = score;
                best_match.name = entry.name;
            }
        });
        return best_match;
    }

    OptionalEntry CreateFunction(CatalogTransaction transaction, duckdb::CreateFunctionInfo& info) override {
        RefuseWrite(catalog, "CREATE MACRO");
    }
    OptionalEntry CreateTable(CatalogTransaction transaction, duckdb::BoundCreateTableInfo& info) override {
        RunDefinition(transaction.GetContext(), catalog, DescribeCreation(info.Base(), /*has_query=*/false));
        return nullptr;
    }
    OptionalEntry CreateView(CatalogTransaction transaction, duckdb::CreateViewInfo& info) override {
        RefuseWrite(catalog, "CREATE VIEW");
    }
    OptionalEntry CreateSequence(CatalogTransaction transaction, duckdb::CreateSequenceInfo& info) override {
        RefuseWrite(catalog, "CREATE SEQUENCE");
    }
    OptionalEntry CreateTableFunction(CatalogTransaction transaction, duckdb::CreateTableFunctionInfo& info) override {
        RefuseWrite(catalog, "CREATE FUNCTION");
    }
    OptionalEntry CreateCopyFunction(CatalogTransaction transaction, duckdb::CreateCopyFunctionInfo& info) override {
        RefuseWrite(catalog, "CREATE FUNCTION");
    }
    OptionalEntry CreatePragmaFunction(CatalogTransaction transaction,
                                       duckdb::CreatePragmaFunctionInfo& info) override {
        RefuseWrite(catalog, "CREATE FUNCTION");
    }
    OptionalEntry CreateCollation(CatalogTransaction transaction, duckdb::CreateCollationInfo& info) override {
        RefuseWrite(catalog, "CREATE COLLATION");
    }
    OptionalEntry CreateType(CatalogTransaction transaction, duckdb::CreateTypeInfo& info) override {
        RefuseWrite(catalog, "CREATE TYPE");
    }
    OptionalEntry CreateIndex(CatalogTransaction transaction, duckdb::CreateIndexInfo& info,
                              duckdb::TableCatalogEntry& table) override {
        RefuseWrite(catalog, "CREATE INDEX");
    }
    void DropEntry(duckdb::ClientContext& context, duckdb::DropInfo& info) override {
        if (info.type == duckdb::CatalogType::INDEX_ENTRY) {
            return DropRemoteIndex(context, catalog, info.name);
        }
        RequireNamedWarehouse(context, catalog, info.name);
        RunDefinition(context, catalog, DescribeDrop(info));
    }
    void Alter(CatalogTransaction transaction, duckdb::AlterInfo& info) override {
        RequireNamedWarehouse(transaction.GetContext(), catalog, info.name);
        RunDefinition(transaction.GetContext(), catalog, DescribeAlteration(transaction.GetContext(), info));
    }
};

}  // namespace

std::unique_ptr<duckdb::SchemaCatalogEntry> MakeRemoteSchemaEntry(duckdb::Catalog& catalog) {
    duckdb::CreateSchemaInfo info;
    info.schema = DEFAULT_SCHEMA;
    return std::make_unique<RemoteSchemaEntry>(catalog, info);
}

}  // namespace splitplan
