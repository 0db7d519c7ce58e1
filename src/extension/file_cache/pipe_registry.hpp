// A named pipe can have one writer after another, so a recording must reach only the statement that it belongs to.
#pragma once

#include <sys/types.h>
#include <duckdb/main/client_context_state.hpp>

#include <map>

#include "extension/file_cache/recorded_pipe.hpp"

namespace splitplan {

using PipeId = std::pair<dev_t, ino_t>;

/// The named pipes of a connection. A statement's pipes are released when it ends. DuckDB binds a relation outside any
/// statement; such a pipe stays pending until the relation runs or the pipe has another writer.
class PipeRegistry final : public duckdb::ClientContextState {
public:
    static PipeRegistry& Get(duckdb::ClientContext& context);

    /// Returns the recording that belongs to the caller, or waits for the next writer. Throws if an outdated recording
    /// is pending, the calling statement may or may not read its relation, and no other writer settles it.
    PipeSource OpenNamedPipe(duckdb::ClientContext& context, const PipeId& id, const std::string& path);

    /// Returns null outside a statement.
    std::shared_ptr<const std::atomic<bool>> GetScanningFlag(duckdb::ClientContext& context);
    void EndPlanning() { is_planning_ = false; }
    /// Tells the connection's pipes that the running statement will not be bound again.
    void StopRecording() { *is_scanning_ = true; }
    /// Gives the running binding the pending pipes of `relation`, which it reads by variable.
    void RecordRelationReference(const duckdb::TableRef& relation);

    bool CanRequestRebind() override;
    duckdb::RebindQueryInfo OnPlanningError(duckdb::ClientContext& context, duckdb::SQLStatement& statement,
                                            duckdb::ErrorData& error) override;
    duckdb::RebindQueryInfo OnFinalizePrepare(duckdb::ClientContext& context, duckdb::PreparedStatementData& statement,
                                              duckdb::PreparedStatementMode mode) override;
    duckdb::RebindQueryInfo OnExecutePrepared(duckdb::ClientContext& context,
                                              duckdb::PreparedStatementCallbackInfo& info,
                                              duckdb::RebindQueryInfo current_rebind) override;
    duckdb::RebindQueryInfo OnRebindPreparedStatement(duckdb::ClientContext& context,
                                                      duckdb::BindPreparedStatementCallbackInfo& info,
                                                      duckdb::RebindQueryInfo current_rebind) override;
    void OnTaskStart(duckdb::ClientContext& context) override;
    void OnTaskStop(duckdb::ClientContext& context) override;
    void QueryEnd(duckdb::ClientContext& context, duckdb::optional_ptr<duckdb::ErrorData> error) override;
    void TransactionCommit(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override;
    void TransactionRollback(duckdb::MetaTransaction& transaction, duckdb::ClientContext& context) override;

private:
    struct Entry {
        std::shared_ptr<RecordedPipe> current_pipe;    ///< Set if the running statement has opened it.
        std::weak_ptr<RecordedPipe> bound_pipe;        ///< A prepared statement can keep it open for longer.
        std::shared_ptr<RecordedPipe> unplanned_pipe;  ///< Set if PREPARE has opened it, but has kept no plan.
        bool is_used_by_execution = false;             ///< The next execution of a prepared statement opens it anew.
        bool follows_planning_error = false;           ///< Its reader is the second planning attempt or a relation.
    };

    struct PendingPipe {
        std::shared_ptr<RecordedPipe> pipe;
        bool is_outdated = false;     ///< Another statement has followed the last binding of its relation.
        bool is_referenced = false;   ///< The running binding reads its relation by variable.
        bool is_used = false;         ///< The running statement has opened it.
        bool is_uncommitted = false;  ///< The transaction that only binds its relation has not ended.
    };

    [[nodiscard]] bool IsInStatement(duckdb::ClientContext& context) const;
    std::shared_ptr<RecordedPipe> FindOwnPipe(const PipeId& id, bool is_in_statement);
    /// Requests a rebind if a statement other than a relation has opened an outdated pipe.
    duckdb::RebindQueryInfo RecordStatementType(duckdb::StatementType type);
    void StartPreparedExecution();
    void ReleasePipes();

    std::mutex mutex_;
    std::map<PipeId, Entry> entries_;
    std::map<PipeId, PendingPipe> pending_pipes_;
    std::shared_ptr<std::atomic<bool>> is_scanning_ = std::make_shared<std::atomic<bool>>(false);
    std::atomic<bool> is_planning_ = true;  ///< The extension can be loaded while a statement is planned.
    std::optional<duckdb::StatementType> statement_type_;  ///< Unknown until the first planning attempt ends.
    bool is_prepared_execution_ = false;
    std::atomic<bool> is_first_attempt_ = false;
    bool has_planning_error_ = false;
    /// The running statement reads a relation by variable. That relation can read a pending one by variable in turn.
    bool has_relation_reference_ = false;
};

}  // namespace splitplan
