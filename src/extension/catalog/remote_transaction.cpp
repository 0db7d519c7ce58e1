#include "extension/catalog/remote_transaction.hpp"

#include <duckdb/main/attached_database.hpp>

#include "extension/connection_state.hpp"
#include "planner/plan_leaves.hpp"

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
    const std::scoped_lock lock(mutex_);
    if (at_snapshot_id) {
        return PinPastSnapshot(context, *at_snapshot_id).FindTable(name);
    }
    if (!current_schema_ && ConnectionState::Get(context)->CanRebind()) {
        auto* table = cached_schema_->FindTable(name);
        // If the warehouse is on the search path, DuckDB looks every file name up as a table first.
        if (table == nullptr && name.find('.') != std::string::npos) {
            has_assumed_file_name_ = true;
            return nullptr;
        }
        if (table != nullptr && context.transaction.IsAutoCommit()) {
            is_cached_schema_used_ = true;
            return table;
        }
    }
    return GetCurrentSchema(context).FindTable(name);
}

uint64_t RemoteTransaction::FindSnapshotId(duckdb::ClientContext& context, int64_t time_microseconds) {
    const std::scoped_lock lock(mutex_);
    if (!snapshot_ids_by_time_.contains(time_microseconds)) {
        RemoteSession& session = *catalog_.GetSession();
        proto::FindSnapshotRequest request;
        *request.mutable_session() = session.DescribeClient();
        *request.mutable_snapshot() = GetSnapshotSelector(context);
        request.set_time_microseconds(time_microseconds);
        const auto snapshot = session.Call(&proto::QueryService::Stub::FindSnapshot, request, context.interrupted);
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
        schema = FetchSchema(context, request);
    }
    return *schema;
}

const DatabaseSchema& RemoteTransaction::GetCurrentSchema(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinExplicitTransaction(context);
    if (!current_schema_) {
        current_schema_ = FetchSchema(context, {});
    }
    return *current_schema_;
}

uint64_t RemoteTransaction::GetSchemaVersion(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinExplicitTransaction(context);
    return (current_schema_ && !is_cached_schema_used_ ? current_schema_ : cached_schema_)->GetVersion();
}

bool RemoteTransaction::VerifyCachedSchema(duckdb::ClientContext& context, bool has_failed_lookup) {
    const std::scoped_lock lock(mutex_);
    is_cached_schema_used_ |= has_failed_lookup && std::exchange(has_assumed_file_name_, false);
    return !std::exchange(is_cached_schema_used_, false) ||
           GetCurrentSchema(context).GetVersion() == cached_schema_->GetVersion();
}

void RemoteTransaction::RetainPin(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    if (pin_lease_) {
        return;
    }
    proto::DescribeDatabaseRequest request;
    request.mutable_snapshot()->set_retain_pin(true);
    auto schema = FetchSchema(context, request);
    // A bound statement can still refer to the entries of an earlier schema.
    if (!current_schema_) {
        current_schema_ = std::move(schema);
    }
}

proto::SnapshotSelector RemoteTransaction::GetSnapshotSelector(duckdb::ClientContext& context) {
    const std::scoped_lock lock(mutex_);
    PinExplicitTransaction(context);
    proto::SnapshotSelector selector;
    if (pin_lease_) {
        *selector.mutable_pin() = pin_lease_->GetPin();
    }
    return selector;
}

uint64_t RemoteTransaction::TakeRoundTripCount() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(round_trip_count_, 0);
}

void RemoteTransaction::PinExplicitTransaction(duckdb::ClientContext& context) {
    if (!context.transaction.IsAutoCommit()) {
        RetainPin(context);
    }
}

std::shared_ptr<const DatabaseSchema> RemoteTransaction::FetchSchema(duckdb::ClientContext& context,
                                                                     proto::DescribeDatabaseRequest request) {
    const bool retains_pin = request.snapshot().retain_pin() || request.retain_at_pin();
    auto& lease = request.has_at_snapshot_id() ? past_pin_lease_ : pin_lease_;
    auto [schema, pin] = catalog_.DescribeDatabase(context, std::move(request));
    ++round_trip_count_;
    if (retains_pin) {
        lease = std::make_unique<PinLease>(catalog_.GetSession(), std::move(pin));
    }
    return schema;
}

duckdb::unique_ptr<duckdb::TransactionManager> MakeRemoteTransactionManager(duckdb::AttachedDatabase& database) {
    return duckdb::make_uniq<RemoteTransactionManager>(database);
}

bool VerifyCachedSchemas(duckdb::ClientContext& context, bool has_failed_lookup) {
    if (!context.transaction.HasActiveTransaction()) {
        return true;
    }
    bool is_current = true;
    // Verifying can open further transactions, so the loop runs over a copy.
    const auto databases = context.ActiveTransaction().OpenedTransactions();
    for (duckdb::AttachedDatabase& database : databases) {
        if (auto* catalog = dynamic_cast<RemoteCatalog*>(&database.GetCatalog())) {
            is_current =
                RemoteTransaction::Get(context, *catalog).VerifyCachedSchema(context, has_failed_lookup) && is_current;
        }
    }
    return is_current;
}

}  // namespace splitplan
