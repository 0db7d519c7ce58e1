#include "extension/catalog/remote_transaction.hpp"

#include <duckdb/main/attached_database.hpp>

#include "extension/connection_state.hpp"
#include "extension/equal_parameters.hpp"
#include "extension/settings.hpp"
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
        ExtractTransaction(transaction).reset();
        return {};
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
    : Transaction(manager, context),
      catalog_(manager.GetDB().GetCatalog().Cast<RemoteCatalog>()),
      cached_schema_(catalog_.GetCachedSchema()) {}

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
        return PinPastSnapshot(context, *at_snapshot_id).FindTable(name);
    }
    // If the warehouse is on the search path, DuckDB looks every file name up as a table first. That is not the use of
    // the warehouse with which a BEGIN block takes its pin.
    if (!pin_ && !context.transaction.IsAutoCommit() && name.find('.') != std::string::npos) {
        ++round_trip_count_;
        if (catalog_.DescribeDatabase(context, {}).first->FindTable(name) == nullptr) {
            return nullptr;
        }
    }
    PinMultipleStatements(context);
    const auto state = ConnectionState::Get(context);
    auto* table = !current_schema_ && state->CanRebind() ? cached_schema_->FindTable(name) : nullptr;
    if (table != nullptr) {
        unverified_table_names_.insert(name);
    } else {
        table = GetCurrentSchema(context).FindTable(name);
    }
    state->remote_lookup_count += table != nullptr ? 1 : 0;
    return table;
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
        ++round_trip_count_;
    }
    return snapshot_ids_by_time_.at(time_microseconds);
}

void RemoteTransaction::PinPastSnapshots(duckdb::ClientContext& context, const duckdb::LogicalOperator& remote_plan) {
    if (const auto* scan = dynamic_cast<const LogicalRemoteScan*>(&remote_plan); scan && scan->at_snapshot_id) {
        PinPastSnapshot(context, *scan->at_snapshot_id);
    }
    for (const auto& child : remote_plan.children) {
        PinPastSnapshots(context, *child);
    }
}

const DatabaseSchema& RemoteTransaction::PinPastSnapshot(duckdb::ClientContext& context, uint64_t snapshot_id) {
    const std::scoped_lock lock(mutex_);
    auto& schema = schemas_by_snapshot_id_[snapshot_id];
    if (!schema) {
        proto::DescribeDatabaseRequest request;
        *request.mutable_snapshot() = GetSnapshotSelector(context);
        request.set_at_snapshot_id(snapshot_id);
        request.set_retain_at_pin(!past_pin_lease_ || snapshot_id < past_pin_lease_->GetPin().snapshot().snapshot_id());
        auto [past_schema, pin] = catalog_.DescribeDatabase(context, request);
        ++round_trip_count_;
        if (request.retain_at_pin()) {
            past_pin_lease_ = std::make_unique<PinLease>(catalog_.GetSession(), std::move(pin));
        }
        schema = std::move(past_schema);
    }
    return *schema;
}

const DatabaseSchema& RemoteTransaction::GetCurrentSchema(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinMultipleStatements(context);
    if (!current_schema_) {
        current_schema_ = catalog_.DescribeDatabase(context, {}).first;
        ++round_trip_count_;
    }
    return *current_schema_;
}

duckdb::optional_idx RemoteTransaction::GetSchemaVersion(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinMultipleStatements(context);
    if (!snapshot_ids_by_time_.empty()) {
        return {};
    }
    return (current_schema_ && unverified_table_names_.empty() ? current_schema_ : cached_schema_)->GetVersion();
}

bool RemoteTransaction::VerifyCachedSchema(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    return std::ranges::all_of(std::exchange(unverified_table_names_, {}), [&](const std::string& name) {
        const auto* schema = GetCurrentSchema(context).FindTableSchema(name);
        return schema != nullptr &&
               schema->SerializeAsString() == cached_schema_->FindTableSchema(name)->SerializeAsString();
    });
}

void RemoteTransaction::RetainPin(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    if (pin_) {
        return;
    }
    pin_ = StatementPins::Get(context)->RetainPin(context, catalog_);
    ++round_trip_count_;
    // A bound statement can still refer to the entries of an earlier schema.
    if (!current_schema_) {
        current_schema_ = pin_->schema;
    }
}

proto::SnapshotReference RemoteTransaction::PinSnapshot(duckdb::ClientContext& context) {
    RetainPin(context);
    return GetSnapshotSelector(context).pin().snapshot();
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
    current_schema_.reset();
}

proto::SnapshotSelector RemoteTransaction::GetSnapshotSelector(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinMultipleStatements(context);
    proto::SnapshotSelector selector;
    if (pin_) {
        *selector.mutable_pin() = pin_->lease.GetPin();
    }
    return selector;
}

uint64_t RemoteTransaction::TakeRoundTripCount() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(round_trip_count_, 0);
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
