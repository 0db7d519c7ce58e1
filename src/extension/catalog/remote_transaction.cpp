#include "extension/catalog/remote_transaction.hpp"

#include <duckdb/main/attached_database.hpp>

#include "extension/client/catalog_traffic.hpp"
#include "extension/connection_state.hpp"
#include "extension/equal_parameters.hpp"
#include "extension/settings.hpp"
#include "extension/write/transaction_writes.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan {
namespace {

class RemoteTransactionManager final : public duckdb::TransactionManager {
public:
    using TransactionManager::TransactionManager;

    duckdb::Transaction& StartTransaction(duckdb::ClientContext& context) override {
        auto transaction = std::make_unique<RemoteTransaction>(*this, context);
        auto& result = *transaction;
        const std::scoped_lock lock(mutex_);
        transactions_.emplace(&result, std::move(transaction));
        return result;
    }

    duckdb::ErrorData CommitTransaction(duckdb::ClientContext& context, duckdb::Transaction& transaction) override {
        try {
            ExtractTransaction(transaction)->CommitWrites(context);
            return {};
        } catch (const std::exception& exception) {
            return duckdb::ErrorData(exception);
        }
    }

    void RollbackTransaction(duckdb::Transaction& transaction) override { ExtractTransaction(transaction).reset(); }

    void Checkpoint(duckdb::ClientContext& context, bool force) override {}

private:
    /// Destroying the result releases its pin, which must happen without the lock.
    std::unique_ptr<RemoteTransaction> ExtractTransaction(duckdb::Transaction& transaction) {
        const std::scoped_lock lock(mutex_);
        return std::move(transactions_.extract(&transaction).mapped());
    }

    std::mutex mutex_;
    std::map<duckdb::Transaction*, std::unique_ptr<RemoteTransaction>> transactions_;
};

}  // namespace

RemoteTransaction::RemoteTransaction(duckdb::TransactionManager& manager, duckdb::ClientContext& context)
    : Transaction(manager, context), catalog_(manager.GetDB().GetCatalog().Cast<RemoteCatalog>()) {}

RemoteTransaction& RemoteTransaction::Get(duckdb::ClientContext& context, duckdb::Catalog& catalog) {
    return Transaction::Get(context, catalog).Cast<RemoteTransaction>();
}

RemoteTransaction& RemoteTransaction::Get(duckdb::ClientContext& context, const std::string& catalog_name) {
    return Get(context, RemoteCatalog::Get(context, catalog_name));
}

duckdb::TableCatalogEntry* RemoteTransaction::FindTable(duckdb::ClientContext& context, const std::string& name,
                                                        std::optional<uint64_t> at_snapshot_id) {
    EqualParameters::Get(context)->InterruptBinding();
    const std::scoped_lock lock(mutex_);
    if (at_snapshot_id) {
        return PinPastSnapshot(context, *at_snapshot_id, {name}).at(name).get();
    }
    // If the warehouse is on the search path, DuckDB looks every file name up as a table first. That is not the use of
    // the warehouse with which a BEGIN block takes its pin.
    if (!pin_ && !context.transaction.IsAutoCommit() && name.find('.') != std::string::npos &&
        !catalog_.DescribeTables(context, {}, {name}).tables.at(name)) {
        return nullptr;
    }
    used_table_names_.insert(name);
    PinMultipleStatements(context);
    const auto state = ConnectionState::Get(context);
    const bool can_verify_later = !pin_ && state->CanRebind();
    std::shared_ptr<RemoteTableEntry> table;
    if (can_verify_later && unverified_tables_.contains(name)) {
        table = unverified_tables_.at(name);
    } else if (can_verify_later && !current_tables_.contains(name)) {
        table = catalog_.FindCachedTable(name);
    }
    table = table ? table : FindCurrentTable(context, name);
    if (!table) {
        return nullptr;
    }
    if (can_verify_later) {
        unverified_tables_[name] = table;
    }
    bound_schemas_[name] = table->GetSchemaChecksum();
    returned_entries_.insert(table);
    ++state->remote_lookup_count;
    return table.get();
}

uint64_t RemoteTransaction::FindSnapshotId(duckdb::ClientContext& context, int64_t time_microseconds) {
    const std::scoped_lock lock(mutex_);
    if (!snapshot_ids_by_time_.contains(time_microseconds)) {
        RetainPin(context);  // For a time after the last commit, the result is the snapshot that other scans read.
        RemoteSession& session = *catalog_.GetSession();
        proto::FindSnapshotRequest request;
        *request.mutable_session() = session.DescribeClient();
        *request.mutable_snapshot() = GetSnapshotSelector(context);
        request.set_time_microseconds(time_microseconds);
        const auto snapshot = session.Call(&proto::QueryService::Stub::FindSnapshot, request, context.interrupted,
                                           GetStatementTimeoutSeconds(context));
        snapshot_ids_by_time_[time_microseconds] = snapshot.snapshot_id();
        CatalogTraffic::Get(context)->RecordCall(request, snapshot);
    }
    return snapshot_ids_by_time_.at(time_microseconds);
}

void RemoteTransaction::PinPastSnapshots(duckdb::ClientContext& context, const duckdb::LogicalOperator& remote_plan) {
    if (const auto* scan = dynamic_cast<const LogicalRemoteScan*>(&remote_plan); scan && scan->at_snapshot_id) {
        PinPastSnapshot(context, *scan->at_snapshot_id, {});
    }
    for (const auto& child : remote_plan.children) {
        PinPastSnapshots(context, *child);
    }
}

const TableEntries& RemoteTransaction::PinPastSnapshot(duckdb::ClientContext& context, uint64_t snapshot_id,
                                                       const TableNames& table_names) {
    const std::scoped_lock lock(mutex_);
    const auto known = tables_by_snapshot_id_.find(snapshot_id);
    if (known != tables_by_snapshot_id_.end() &&
        std::ranges::all_of(table_names, [&](const std::string& name) { return known->second.contains(name); })) {
        return known->second;
    }
    proto::DescribeDatabaseRequest request;
    *request.mutable_snapshot() = GetSnapshotSelector(context);
    request.set_at_snapshot_id(snapshot_id);
    request.set_retain_at_pin(!past_pin_lease_ || snapshot_id < past_pin_lease_->GetPin().snapshot().snapshot_id());
    auto [tables, pin] = catalog_.DescribeTables(context, request, table_names);
    if (request.retain_at_pin()) {
        past_pin_lease_ = std::make_unique<PinLease>(catalog_.GetSession(), std::move(pin));
    }
    TableEntries& past_tables = tables_by_snapshot_id_[snapshot_id];
    past_tables.merge(tables);
    return past_tables;
}

TableNames RemoteTransaction::ListUnreadTables() const {
    TableNames names(used_table_names_.begin(), used_table_names_.end());
    std::erase_if(names, [&](const std::string& name) { return current_tables_.contains(name); });
    return names;
}

std::shared_ptr<RemoteTableEntry> RemoteTransaction::FindCurrentTable(duckdb::ClientContext& context,
                                                                      const std::string& name) {
    const std::scoped_lock lock(mutex_);
    used_table_names_.insert(name);
    proto::DescribeDatabaseRequest request;
    *request.mutable_snapshot() = GetSnapshotSelector(context);
    if (!has_all_tables_ && !current_tables_.contains(name)) {
        current_tables_.merge(catalog_.DescribeTables(context, request, ListUnreadTables()).tables);
    }
    return current_tables_[name];
}

void RemoteTransaction::ScanTables(duckdb::ClientContext& context,
                                   const std::function<void(duckdb::CatalogEntry&)>& callback) {
    const std::scoped_lock lock(mutex_);
    proto::DescribeDatabaseRequest request;
    *request.mutable_snapshot() = GetSnapshotSelector(context);
    if (!has_all_tables_) {
        current_tables_ = catalog_.DescribeTables(context, request, {}, kPrefetchAllTables).tables;
        has_all_tables_ = true;
    }
    for (const auto& [name, table] : TableEntries(current_tables_)) {
        if (table) {
            returned_entries_.insert(table);
            callback(*table);
        }
    }
}

bool RemoteTransaction::HasResolvedTime() {
    const std::scoped_lock lock(mutex_);
    return !snapshot_ids_by_time_.empty();
}

SchemaChecksums RemoteTransaction::GetBoundSchemas() {
    const std::scoped_lock lock(mutex_);
    return bound_schemas_;
}

bool RemoteTransaction::MatchesSchemas(duckdb::ClientContext& context, const SchemaChecksums& schemas, bool needs_pin,
                                       bool skips_cache) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, checksum] : schemas) {
        used_table_names_.insert(name);
    }
    if (needs_pin) {
        RetainPin(context);
    }
    PinMultipleStatements(context);
    return std::ranges::all_of(schemas, [&](const auto& schema) {
        const auto table =
            pin_ || skips_cache ? FindCurrentTable(context, schema.first) : catalog_.FindCachedTable(schema.first);
        return table && table->GetSchemaChecksum() == schema.second;
    });
}

bool RemoteTransaction::VerifyCachedSchema(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    return std::ranges::all_of(std::exchange(unverified_tables_, {}), [&](const auto& entry) {
        const auto table = FindCurrentTable(context, entry.first);
        return table && table->GetSchemaChecksum() == entry.second->GetSchemaChecksum();
    });
}

void RemoteTransaction::RetainPin(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    if (!pin_) {
        pin_ = StatementPins::Get(context)->RetainPin(context, catalog_,
                                                      {used_table_names_.begin(), used_table_names_.end()});
        current_tables_ = writes_ ? TableEntries() : pin_->tables;
        has_all_tables_ = false;
    }
}

proto::SnapshotReference RemoteTransaction::PinSnapshot(duckdb::ClientContext& context) {
    RetainPin(context);
    const proto::SnapshotSelector selector = GetSnapshotSelector(context);
    proto::SnapshotReference snapshot = selector.pin().snapshot();
    if (selector.has_layer()) {
        snapshot.set_manifest_key(selector.layer().manifest_key());
    }
    return snapshot;
}

void RemoteTransaction::ReleasePinsOnInterrupt(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    for (PinLease* lease : {pin_ ? &pin_->lease : nullptr, past_pin_lease_.get()}) {
        if (lease == nullptr || !context.transaction.IsAutoCommit() ||
            !watched_pin_ids_.insert(lease->GetPin().pin_id()).second) {
            continue;
        }
        const auto state = ConnectionState::Get(context);
        state->GetReceiverThreads()->StartReceiver(
            [&context, &state = *state, release = lease->GetReleaseSource()]() mutable {
                while (!state.GetReceiverThreads()->WaitForStop(kInterruptPollInterval)) {
                    if (context.interrupted || state.IsStatementAbandoned()) {
                        release.request_stop();
                        return;
                    }
                }
            });
    }
}

void RemoteTransaction::ForgetPin() {
    const std::scoped_lock lock(mutex_);
    pin_.reset();
    current_tables_.clear();
    has_all_tables_ = false;
}

proto::SnapshotSelector RemoteTransaction::GetSnapshotSelector(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinMultipleStatements(context);
    proto::SnapshotSelector selector;
    if (pin_) {
        *selector.mutable_pin() = pin_->lease.GetPin();
    }
    if (writes_) {
        writes_->SelectLayer(selector);
    }
    return selector;
}

TransactionWrites& RemoteTransaction::GetWrites(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    if (!writes_) {
        writes_ = std::make_shared<TransactionWrites>(context, catalog_);
    }
    return *writes_;
}

void RemoteTransaction::RemoveTables(const TableNames& names) {
    const std::scoped_lock lock(mutex_);
    has_all_tables_ = false;
    for (const std::string& name : names) {
        current_tables_.erase(name);
        unverified_tables_.erase(name);
        bound_schemas_.erase(name);
    }
}

void RemoteTransaction::CommitWrites(duckdb::ClientContext& context) {
    if (writes_) {
        writes_->Commit(context);
    }
}

void RemoteTransaction::PinMultipleStatements(duckdb::ClientContext& context) {
    if (!context.transaction.IsAutoCommit() || StatementPins::Get(context)->IsInPivot()) {
        RetainPin(context);
    }
}

duckdb::unique_ptr<duckdb::TransactionManager> MakeRemoteTransactionManager(duckdb::AttachedDatabase& database) {
    return duckdb::make_uniq<RemoteTransactionManager>(database);
}

std::vector<RemoteCatalog*> ListOpenWarehouses(duckdb::ClientContext& context) {
    std::vector<RemoteCatalog*> catalogs;
    if (context.transaction.HasActiveTransaction()) {
        for (duckdb::AttachedDatabase& database : context.ActiveTransaction().OpenedTransactions()) {
            if (auto* catalog = dynamic_cast<RemoteCatalog*>(&database.GetCatalog())) {
                catalogs.push_back(catalog);
            }
        }
    }
    return catalogs;
}

bool VerifyCachedSchemas(duckdb::ClientContext& context) {
    bool is_current = true;
    for (RemoteCatalog* catalog : ListOpenWarehouses(context)) {
        is_current = RemoteTransaction::Get(context, *catalog).VerifyCachedSchema(context) && is_current;
    }
    return is_current;
}

}  // namespace splitplan
