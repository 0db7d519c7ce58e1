#include "extension/write/transaction_writes.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "extension/catalog/remote_transaction.hpp"
#include "extension/connection_state.hpp"
#include "extension/settings.hpp"
#include "ingest/client_lease.hpp"
#include "proto/transaction.grpc.pb.h"

namespace splitplan {
namespace {

using TransactionStub = proto::TransactionService::Stub;

constexpr int kMaxValidationRoundCount = 50;
/// For each of the calls that determine the outcome of a failed commit.
constexpr double kResolutionTimeoutSeconds = 10;
/// A lease that a rollback cannot end expires by itself.
constexpr double kRollbackTimeoutSeconds = 2;

const InterruptFlag kNeverInterrupted = false;

TableNames ListTableNames(const proto::WriteStatement& statement) {
    TableNames names{statement.table().name()};
    if (statement.alteration().has_new_table_name()) {
        names.push_back(statement.alteration().new_table_name());
    }
    return names;
}

}  // namespace

TransactionWrites::TransactionWrites(duckdb::ClientContext& context, RemoteCatalog& catalog)
    : catalog_(catalog),
      session_(catalog.GetSession()),
      connection_(session_->GetConnections().AcquireConnection()),
      generated_batch_id_("sql-" + GenerateRandomId()) {
    const proto::WriteLease lease =
        session_->Call(&WriteStub::BeginCommand, {}, context.interrupted, GetStatementTimeoutSeconds(context));
    lease_id_ = lease.lease_id();
    lease_ = std::make_unique<ClientLease>(*connection_, lease);
}

TransactionWrites::~TransactionWrites() {
    if (!process_.IsCurrent()) {
        LeakInheritedObject(std::pair(std::move(lease_), std::move(connection_)));
    } else if (lease_) {
        try {
            EndLease(kRollbackTimeoutSeconds);
        } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): see kRollbackTimeoutSeconds.
        }
    }
}

void TransactionWrites::SelectLayer(proto::SnapshotSelector& selector) const {
    if (layer_) {
        *selector.mutable_layer() = *layer_;
        selector.set_layer_lease_id(lease_id_);
    }
}

proto::WriteBatch TransactionWrites::DescribeBatch(duckdb::ClientContext& context) const {
    const std::string batch_id = GetBatchId(context);
    proto::WriteBatch batch;
    batch.set_lease_id(lease_id_);
    batch.set_batch_id(batch_id.empty() ? generated_batch_id_ : batch_id);
    batch.set_content_digest(batch_id.empty() ? "" : statement_digest_);
    return batch;
}

void TransactionWrites::StartStatement(duckdb::ClientContext& context, proto::WriteStatement& statement,
                                       const std::function<std::string()>& digest_content) {
    if (!lease_) {  // The cluster would take it for a repetition of the first.
        throw Error(ErrorCode::kUnsupported, "a statement can change a warehouse only once outside a BEGIN block");
    }
    statement.set_commits(context.transaction.IsAutoCommit());
    statement.set_statement_index(statement_count_++);
    if (!statement.commits() || !GetBatchId(context).empty()) {  // A BEGIN block can set its batch id later.
        statement_digest_ = ComputeDigest(content_digest_ + digest_content());
    }
    *statement.mutable_batch() = DescribeBatch(context);
}

proto::WriteResult TransactionWrites::FinishStatement(duckdb::ClientContext& context,
                                                      const proto::WriteStatement& statement,
                                                      const std::function<proto::WriteResult()>& receive_result,
                                                      const WriteQuery* query) {
    std::ranges::copy(ListTableNames(statement), std::back_inserter(table_names_));
    if (statement.commits()) {
        return SendCommit(context, statement.batch(), receive_result, [&] {
            proto::ApplyStatementRequest request;
            *request.mutable_session() = session_->DescribeClient();
            *request.mutable_statement() = statement;
            return session_->Call(&TransactionStub::ApplyStatement, request, kNeverInterrupted,
                                  kResolutionTimeoutSeconds);
        });
    }
    proto::WriteResult result = receive_result();
    content_digest_ = statement_digest_;
    if (result.has_layer()) {
        layer_ = result.layer();
    }
    using Statement = proto::WriteStatement;
    if (statement.operation() != Statement::INSERT_ROWS && statement.operation() < Statement::CREATE_TABLE) {
        row_changes_[statement.statement_index()] = {
            .query = *query, .statement = statement, .read_set = result.read_set()};
    }
    RemoteTransaction::Get(context, catalog_).RemoveTables(ListTableNames(statement));
    return result;
}

void TransactionWrites::Commit(duckdb::ClientContext& context) {
    if (!layer_) {
        return;
    }
    statement_digest_ = content_digest_;
    proto::CommitTransactionRequest request;
    *request.mutable_batch() = DescribeBatch(context);
    for (const auto& [statement_index, change] : row_changes_) {
        (*request.mutable_read_sets())[statement_index] = change.read_set;
    }
    const auto send = [&] {
        for (int round_count = 0; round_count < kMaxValidationRoundCount; ++round_count) {
            CheckInterrupt(context.interrupted);
            *request.mutable_layer() = *layer_;
            // A commit can rewrite segments, so it has no timeout.
            proto::WriteResult result = lease_->SendRequest(&TransactionStub::CommitTransaction, request);
            if (result.stale_statement_indexes().empty()) {
                return result;
            }
            for (const uint32_t statement_index : result.stale_statement_indexes()) {
                ValidateStatement(context, row_changes_.at(statement_index), result.head_snapshot_id());
            }
        }
        throw Error(ErrorCode::kCommitConflict,
                    "concurrent commits changed rows that the transaction can match {} times in a row, so nothing was "
                    "committed; repeat the transaction",
                    kMaxValidationRoundCount);
    };
    SendCommit(context, request.batch(), send, [&] {
        return session_->Call(&TransactionStub::CommitTransaction, request, kNeverInterrupted,
                              kResolutionTimeoutSeconds);
    });
}

void TransactionWrites::ValidateStatement(duckdb::ClientContext& context, const RowChange& change,
                                          uint64_t snapshot_id) {
    proto::WriteStatement statement = change.statement;
    proto::Validation& validation = *statement.mutable_validation();
    *validation.mutable_layer() = layer_.value_or(proto::SnapshotReference());
    validation.set_snapshot_id(snapshot_id);
    *validation.mutable_read_set() = change.read_set;
    proto::StartQuery start = change.query.start;
    start.set_write(statement.SerializeAsString());
    const auto threads = std::make_shared<ReceiverThreads>();
    const absl::Cleanup stop_threads = [&] { threads->StopThreads(); };
    RemoteQuery query(session_, std::move(start), change.query.uploads, threads,
                      [&] { return context.interrupted.load(); });
    layer_ = ReceiveWriteResult(query).layer();
}

proto::WriteResult TransactionWrites::SendCommit(duckdb::ClientContext& context, const proto::WriteBatch& batch,
                                                 const std::function<proto::WriteResult()>& send,
                                                 const std::function<proto::WriteResult()>& find_commit) {
    proto::WriteResult result;
    try {
        result = send();
    } catch (const std::exception& failure) {
        // A coordinator can still hold an attempt, but none can commit once the lease has ended.
        const std::exception_ptr original_error = std::current_exception();
        bool has_ended_lease = false;
        try {
            EndLease(kResolutionTimeoutSeconds);
            has_ended_lease = true;
            result = find_commit();
        } catch (const Error& error) {
            const bool is_unanswered = error.GetCode() == ErrorCode::kLimitExceeded ||
                                       (error.IsRetryable() && error.GetCode() != ErrorCode::kLeaseExpired);
            if (has_ended_lease && !is_unanswered) {
                std::rethrow_exception(original_error);
            }
            throw Error(
                ErrorCode::kCommitResultUnknown,
                "the write failed with \"{}\", and the cluster could not tell whether it was committed; to apply "
                "it exactly once, run SET splitplan_batch_id = '{}' and repeat it",
                duckdb::ErrorData(failure).RawMessage(), batch.batch_id());
        }
    }
    if (result.has_committed_snapshot_id()) {
        lease_.reset();  // The commit has deregistered the writer.
        session_->RecordSnapshot(result.committed_snapshot_id());
        catalog_.RemoveCachedTables(table_names_);
        ResetBatchId(context);
        // Within a statement, this must keep the statistics of its earlier downloads. COMMIT has ended the transaction.
        ConnectionState::Get(context)->AddStatistics(context.transaction.HasActiveTransaction()
                                                         ? context.transaction.GetActiveQuery()
                                                         : duckdb::MAXIMUM_QUERY_ID,
                                                     {.snapshot_id = result.committed_snapshot_id()});
    }
    return result;
}

void TransactionWrites::EndLease(double timeout_seconds) {
    const std::unique_ptr<ClientLease> lease = std::move(lease_);
    session_->Call(&WriteStub::EndWrite, lease->GetLease(), kNeverInterrupted, timeout_seconds);
}

void RunDefinition(duckdb::ClientContext& context, duckdb::Catalog& catalog, proto::WriteStatement statement) {
    RemoteTransaction& transaction = RemoteTransaction::Get(context, catalog);
    RemoteSession& session = *catalog.Cast<RemoteCatalog>().GetSession();
    proto::ApplyStatementRequest request;
    *request.mutable_snapshot() = transaction.GetSnapshotSelector(context);
    *request.mutable_session() = session.DescribeClient();
    std::string content = statement.SerializeAsString();
    TransactionWrites& writes = transaction.GetWrites(context);
    writes.StartStatement(context, statement, [&] { return content; });
    *request.mutable_statement() = statement;
    writes.FinishStatement(context, statement, [&] {
        return session.Call(&TransactionStub::ApplyStatement, request, context.interrupted,
                            GetStatementTimeoutSeconds(context));
    });
}

proto::WriteResult ReceiveWriteResult(RemoteQuery& query) {
    proto::WriteResult result;
    if (query.ReadBatch() || !result.ParseFromString(query.GetWriteResult())) {
        throw Error(ErrorCode::kInvalidBatch, "the coordinator did not return the result of a write");
    }
    return result;
}

}  // namespace splitplan
