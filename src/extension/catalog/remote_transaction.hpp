// A DuckDB transaction's view of an attached warehouse.
#pragma once

#include <duckdb/transaction/transaction.hpp>
#include <duckdb/transaction/transaction_manager.hpp>

#include <map>
#include <mutex>
#include <set>

#include "extension/catalog/remote_catalog.hpp"
#include "extension/catalog/statement_pins.hpp"

namespace splitplan {

class TransactionWrites;

/// A BEGIN block or a PIVOT pins the head when it first uses the warehouse, and binds to that snapshot's schemas. Any
/// other statement binds to cached schemas, and its Execute call both pins the head and checks them. Only ScanTables
/// reads the schema of a table that no statement names. Thread-safe.
class RemoteTransaction final : public duckdb::Transaction {
public:
    RemoteTransaction(duckdb::TransactionManager& manager, duckdb::ClientContext& context);

    static RemoteTransaction& Get(duckdb::ClientContext& context, duckdb::Catalog& catalog);
    static RemoteTransaction& Get(duckdb::ClientContext& context, const std::string& catalog_name);

    /// Returns nullptr if there is no such table. The entry is valid until the transaction ends.
    duckdb::TableCatalogEntry* FindTable(duckdb::ClientContext& context, const std::string& name,
                                         std::optional<uint64_t> at_snapshot_id);
    /// Returns the snapshot that was the head at `time_microseconds`, and the same one for every call with that time.
    uint64_t FindSnapshotId(duckdb::ClientContext& context, int64_t time_microseconds);
    /// Pins the snapshots of the AT clauses of `remote_plan`, which an earlier transaction can have bound.
    void PinPastSnapshots(duckdb::ClientContext& context, const duckdb::LogicalOperator& remote_plan);
    /// Like FindTable, but returns an entry that was read from the cluster after the transaction began.
    std::shared_ptr<RemoteTableEntry> FindCurrentTable(duckdb::ClientContext& context, const std::string& name);
    void ScanTables(duckdb::ClientContext& context, const std::function<void(duckdb::CatalogEntry&)>& callback);
    /// Returns true once FindSnapshotId has been called.
    bool HasResolvedTime();
    /// Returns the schemas to which FindTable has bound tables without an AT clause.
    SchemaChecksums GetBoundSchemas();
    /// Returns true if a statement would now be bound to `schemas`. With `needs_pin`, it calls RetainPin first.
    /// Without a pin or `skips_cache`, it trusts cached schemas.
    bool MatchesSchemas(duckdb::ClientContext& context, const SchemaChecksums& schemas, bool needs_pin,
                        bool skips_cache);
    /// Returns false if FindTable has, since the last call, used cached schemas that differ from the current ones.
    bool VerifyCachedSchema(duckdb::ClientContext& context);

    /// Pins the head until the transaction ends, unless the transaction already has a pin.
    void RetainPin(duckdb::ClientContext& context);
    /// Calls RetainPin, and returns the pinned snapshot, with the manifest_key of the transaction's layer if it has
    /// one.
    proto::SnapshotReference PinSnapshot(duckdb::ClientContext& context);
    /// Releases the present pins when the running statement is interrupted, unless a BEGIN block holds them. DuckDB
    /// ends such a statement only at the next call on the connection.
    void ReleasePinsOnInterrupt(duckdb::ClientContext& context);
    /// Makes RetainPin ask StatementPins again. No bound plan may exist, because it could read another snapshot.
    void ForgetPin();
    proto::SnapshotSelector GetSnapshotSelector(duckdb::ClientContext& context);

    /// Obtains a writer lease in the first call.
    TransactionWrites& GetWrites(duckdb::ClientContext& context);
    /// Makes later statements read the tables `names` again, which the transaction has changed.
    void RemoveTables(const TableNames& names);
    /// Makes this transaction, which must only read and is rolled back, read the writes of `source`.
    void ShareWrites(const RemoteTransaction& source) { writes_ = source.writes_; }
    void CommitWrites(duckdb::ClientContext& context);

private:
    /// Keeps `snapshot_id` from garbage collection until the transaction ends, and returns its tables, which include
    /// `table_names`.
    const TableEntries& PinPastSnapshot(duckdb::ClientContext& context, uint64_t snapshot_id,
                                        const TableNames& table_names);
    /// Returns the used_table_names_ that current_tables_ lacks.
    TableNames ListUnreadTables() const;
    /// Calls RetainPin in a BEGIN block or a PIVOT.
    void PinMultipleStatements(duckdb::ClientContext& context);

    RemoteCatalog& catalog_;
    std::recursive_mutex mutex_;
    std::shared_ptr<const PinnedSchema> pin_;
    std::unique_ptr<PinLease> past_pin_lease_;  ///< Of the oldest AT clause. A pin protects all later snapshots.
    std::set<std::string> watched_pin_ids_;
    duckdb::case_insensitive_set_t used_table_names_;  ///< One call reads all that are not in current_tables_.
    TableEntries current_tables_;                      ///< Read in this transaction, and under pin_ if it is set.
    bool has_all_tables_ = false;                      ///< current_tables_ is complete.
    TableEntries unverified_tables_;                   ///< FindTable has returned these without a pin.
    SchemaChecksums bound_schemas_;
    std::set<std::shared_ptr<RemoteTableEntry>> returned_entries_;  ///< A bound statement can refer to them.
    std::map<uint64_t, TableEntries> tables_by_snapshot_id_;
    std::map<int64_t, uint64_t> snapshot_ids_by_time_;
    std::shared_ptr<TransactionWrites> writes_;
};

duckdb::unique_ptr<duckdb::TransactionManager> MakeRemoteTransactionManager(duckdb::AttachedDatabase& database);

/// Returns the warehouses that the active transaction has used.
std::vector<RemoteCatalog*> ListOpenWarehouses(duckdb::ClientContext& context);

/// Calls VerifyCachedSchema for every warehouse that the active transaction has used. Returns false if any call does.
bool VerifyCachedSchemas(duckdb::ClientContext& context);

}  // namespace splitplan
