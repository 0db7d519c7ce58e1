// What the extension keeps for each DuckDB connection.
#pragma once

#include <duckdb/main/client_context_state.hpp>

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <set>

#include "extension/client/query_statistics.hpp"
#include "extension/client/receiver_threads.hpp"

namespace splitplan {

/// Rebinds statements that were bound to outdated schemas, and holds the statistics of the last remote statement.
/// The statistics methods are thread-safe.
class ConnectionState final : public duckdb::ClientContextState {
public:
    static duckdb::shared_ptr<ConnectionState> Get(duckdb::ClientContext& context);

    /// Returns true during the first of the two attempts that DuckDB makes to plan a statement.
    [[nodiscard]] bool CanRebind() const { return can_rebind_; }

    /// Adds one remote call of the statement that DuckDB numbers `query_number`.
    void AddStatistics(uint64_t query_number, const QueryStatistics& statistics);
    [[nodiscard]] std::optional<QueryStatistics> GetLastStatistics() const;

    /// Thread-safe.
    [[nodiscard]] std::chrono::steady_clock::time_point GetStatementStartTime() const { return statement_start_time_; }

    /// `context` is null once the connection is closed; its results can still be read then.
    void SetOpenContext(const duckdb::weak_ptr<duckdb::ClientContext>& context);
    /// Returns true if no result object exists through which the running statement could be read. On Ctrl-C, DuckDB's
    /// Python module destroys that object without interrupting the statement. Thread-safe.
    bool IsStatementAbandoned();
    /// Records that the result collector of the running statement holds a reference to the context too.
    void RecordCollectorReference();

    /// Returns the size of the batches that the running statement has read, including `byte_count`. Thread-safe.
    uint64_t AddDownloadedBytes(uint64_t byte_count) { return downloaded_bytes_ += byte_count; }

    [[nodiscard]] const std::shared_ptr<ReceiverThreads>& GetReceiverThreads() const { return receiver_threads_; }

    void QueryBegin(duckdb::ClientContext& context) override;
    using ClientContextState::QueryEnd;
    void QueryEnd() override;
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

    /// True if the plan that DuckDB is optimizing was bound with a remote table, which the optimizer can remove.
    bool is_bound_to_remote_table = false;
    /// The result of CanFoldEnumLabels for the plan that DuckDB is optimizing.
    bool can_fold_enum_labels = false;
    /// The result of BindsEveryColumn for the plan that DuckDB is optimizing.
    bool binds_every_column = false;
    /// The lookups of remote tables without an AT clause in the current attempt to plan a statement.
    uint64_t remote_lookup_count = 0;
    /// The attachment and the name of each remote table that the plan scanned, without an AT clause, when it was bound.
    std::multiset<std::pair<std::string, std::string>> bound_tables;

private:
    bool can_rebind_ = false;
    std::shared_ptr<ReceiverThreads> receiver_threads_ = std::make_shared<ReceiverThreads>();
    std::atomic<uint64_t> downloaded_bytes_ = 0;
    std::atomic<std::chrono::steady_clock::time_point> statement_start_time_ = std::chrono::steady_clock::now();
    mutable std::mutex mutex_;
    duckdb::weak_ptr<duckdb::ClientContext> open_context_;
    bool has_collector_reference_ = false;
    std::optional<std::chrono::steady_clock::time_point> result_missing_since_;
    uint64_t last_query_number_ = 0;
    std::optional<QueryStatistics> last_statistics_;
};

/// Gives every present and future connection of `database` a ConnectionState.
void RegisterConnectionState(duckdb::DatabaseInstance& database);

}  // namespace splitplan
