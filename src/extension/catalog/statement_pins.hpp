// The snapshots that a connection's running statement or BEGIN block has pinned.
#pragma once

#include <duckdb/main/client_context_state.hpp>

#include <atomic>
#include <map>
#include <mutex>

#include "extension/catalog/remote_catalog.hpp"
#include "extension/client/pin_lease.hpp"

namespace splitplan {

struct PinnedSchema {
    PinnedSchema(std::shared_ptr<RemoteSession> session, DescribedTables description)
        : tables(std::move(description.tables)), lease(std::move(session), std::move(description.pin)) {}

    TableEntries tables;  ///< Those that were read by the call that created the pin.
    mutable PinLease lease;
};

using SnapshotsByCatalog = std::map<std::string, proto::SnapshotReference>;

/// Both return true for the CREATE TYPE that DuckDB's parser generates for a PIVOT column without an IN list.
bool CreatesPivotEnum(const duckdb::LogicalOperator& plan);
bool CreatesPivotEnum(const duckdb::SQLStatement& statement);

/// Holds one pin for each attachment. Those of one database are on the same snapshot. They end with the transaction,
/// unless it is one of those into which DuckDB expands a PIVOT: a CREATE TYPE for each column, and then the query.
class StatementPins final : public duckdb::ClientContextState {
public:
    static duckdb::shared_ptr<StatementPins> Get(duckdb::ClientContext& context);

    /// Returns the pin of `catalog`, and creates it if there is none. That call also reads `table_names`. Thread-safe.
    std::shared_ptr<const PinnedSchema> RetainPin(duckdb::ClientContext& context, RemoteCatalog& catalog,
                                                  const TableNames& table_names);
    /// Returns true if the transaction runs a part of a PIVOT, so that it must bind and read under a pin.
    [[nodiscard]] bool IsInPivot() const { return creates_pivot_enum_ || follows_pivot_enum_; }
    [[nodiscard]] bool FollowsPivotEnum() const { return follows_pivot_enum_; }
    /// Makes the running transaction read the snapshots that another connection has pinned.
    void CopyPins(StatementPins& source);
    /// Releases all pins, and pins `snapshots`. Throws SNAPSHOT_EXPIRED if one is no longer retained.
    void ReplacePins(duckdb::ClientContext& context, const SnapshotsByCatalog& snapshots);
    /// Must be called with the plan of each statement before the statement reads a warehouse.
    void InspectPlan(duckdb::ClientContext& context, const duckdb::LogicalOperator& plan);

    void TransactionBegin(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override;
    void TransactionCommit(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override;
    using ClientContextState::TransactionRollback;
    void TransactionRollback(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override;
    void QueryBegin(duckdb::ClientContext& context) override;
    bool CanRequestRebind() override;
    duckdb::RebindQueryInfo OnExecutePrepared(duckdb::ClientContext& context,
                                              duckdb::PreparedStatementCallbackInfo& info,
                                              duckdb::RebindQueryInfo current_rebind) override;

private:
    enum class TransactionPurpose : uint8_t { kOther, kPreparation, kExecution };

    void ReleasePins();

    std::mutex mutex_;
    std::map<RemoteSession*, std::shared_ptr<const PinnedSchema>> pins_;  ///< Each lease keeps its session alive.
    TransactionPurpose purpose_ = TransactionPurpose::kOther;
    std::atomic<bool> creates_pivot_enum_ = false;
    std::atomic<bool> follows_pivot_enum_ = false;
    bool is_next_statement_prepared_ = false;
};

}  // namespace splitplan
