// The client's side of the writes of one transaction.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "extension/catalog/remote_catalog.hpp"
#include "extension/client/remote_query.hpp"
#include "proto/transaction.pb.h"

namespace splitplan {

class ClientLease;

/// The Execute call of a statement.
struct WriteQuery {
    proto::StartQuery start;
    std::map<uint32_t, SharedUpload> uploads;
};

/// Holds the writer's lease and the reference to the uncommitted layer. Destruction without a commit ends the lease,
/// which discards the layer. Not thread-safe.
class TransactionWrites {
public:
    /// Throws PERMISSION_DENIED without the writer role.
    TransactionWrites(duckdb::ClientContext& context, RemoteCatalog& catalog);
    TransactionWrites(const TransactionWrites&) = delete;
    TransactionWrites& operator=(const TransactionWrites&) = delete;
    ~TransactionWrites();

    /// Makes a call read the transaction's writes.
    void SelectLayer(proto::SnapshotSelector& selector) const;

    /// Sets the fields of `statement` that depend on the transaction. `digest_content` identifies what it writes.
    void StartStatement(duckdb::ClientContext& context, proto::WriteStatement& statement,
                        const std::function<std::string()>& digest_content);
    /// Returns the result of `receive_result`. If that throws and the statement commits by itself, this determines
    /// whether it has. It then returns that commit, or throws the error, or else COMMIT_RESULT_UNKNOWN.
    proto::WriteResult FinishStatement(duckdb::ClientContext& context, const proto::WriteStatement& statement,
                                       const std::function<proto::WriteResult()>& receive_result,
                                       const WriteQuery* query = nullptr);
    /// Publishes the layer, if there is one. Errors are as for FinishStatement.
    void Commit(duckdb::ClientContext& context);

private:
    /// A DELETE, UPDATE or MERGE, which the commit can have to validate.
    struct RowChange {
        WriteQuery query;
        proto::WriteStatement statement;
        proto::ReadSet read_set;
    };

    [[nodiscard]] proto::WriteBatch DescribeBatch(duckdb::ClientContext& context) const;
    void ValidateStatement(duckdb::ClientContext& context, const RowChange& change, uint64_t snapshot_id);
    /// `find_commit` repeats the request of `send` in a form that can only return an earlier commit.
    proto::WriteResult SendCommit(duckdb::ClientContext& context, const proto::WriteBatch& batch,
                                  const std::function<proto::WriteResult()>& send,
                                  const std::function<proto::WriteResult()>& find_commit);
    void EndLease(double timeout_seconds);

    RemoteCatalog& catalog_;
    std::shared_ptr<RemoteSession> session_;
    OwningProcess process_;
    std::shared_ptr<ClusterConnection> connection_;
    std::unique_ptr<ClientLease> lease_;  ///< Null once it has ended.
    int64_t lease_id_ = 0;
    std::string generated_batch_id_;
    std::string content_digest_;  ///< Of the finished statements.
    std::string statement_digest_;
    uint32_t statement_count_ = 0;
    std::optional<proto::SnapshotReference> layer_;
    std::map<uint32_t, RowChange> row_changes_;  ///< By statement_index.
    TableNames table_names_;
};

/// Runs `statement`, which has no plan, in the active transaction.
void RunDefinition(duckdb::ClientContext& context, duckdb::Catalog& catalog, proto::WriteStatement statement);

/// Blocks until `query`, which has a write, is complete.
proto::WriteResult ReceiveWriteResult(RemoteQuery& query);

}  // namespace splitplan
