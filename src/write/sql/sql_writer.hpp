// Runs the writes of SQL clients. It keeps nothing between calls, so those of one transaction can go to different
// coordinators.
#pragma once

#include "query/scan_resolver.hpp"
#include "storage/committer.hpp"
#include "write/rewrite_client.hpp"
#include "write/sql/change_plan.hpp"

namespace splitplan {

/// The Execute call whose plan yields the rows of a statement.
struct StatementQuery {
    const proto::StartQuery& start;
    /// Plans a variant of `start`, with the call's uploads.
    std::function<StagedQuery(const proto::StartQuery&, ScanResolver&, const ObservedRowCounts&)> plan_stages;
    /// Cancels the statement by throwing.
    std::function<void(const QueryProgress&)> report_progress;
    proto::ExecutionStatistics statistics;  ///< Receives the sum over the statement's complete runs.
};

struct WriteCall {
    const Principal& principal;
    const grpc::ServerContext& context;
    std::shared_ptr<const Snapshot> snapshot;  ///< The transaction's latest layer, or its pinned snapshot.
    StatementQuery* query = nullptr;           ///< Null for a statement without a plan.
};

/// Thread-safe.
class SqlWriter {
public:
    SqlWriter(Committer& committer, const WorkerAccess& workers) : committer_(committer), workers_(workers) {}

    proto::WriteResult RunStatement(const WriteCall& call, const proto::WriteStatement& statement);
    /// Runs the statement of `query.start`. The summary has no rows.
    proto::QuerySummary RunQueryStatement(WriteCall call, StatementQuery query);
    proto::WriteResult CommitTransaction(const Principal& principal, const grpc::ServerContext& context,
                                         const proto::CommitTransactionRequest& request);

private:
    Committer& committer_;
    const WorkerAccess& workers_;
    ChangePlanner planner_;
};

}  // namespace splitplan
