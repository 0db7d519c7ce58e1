// Publishes the edits of a transaction on the head, with one swap.
#pragma once

#include "proto/transaction.pb.h"
#include "storage/committer.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

using ReadSets = google::protobuf::Map<uint32_t, proto::ReadSet>;  ///< By statement_index.

/// The number of times that a transaction validates its statements or loses a race, before it fails.
inline constexpr int kMaxTransactionCommitAttemptCount = 50;

[[noreturn]] void ThrowCommitConflict(const std::string& table_name, std::string_view cause);

/// Throws COMMIT_CONFLICT if the tables of `parent` have changed in a way that no validation of rows can resolve.
void CheckTableEdits(const PinnedSnapshot& parent, const proto::TransactionEdits& edits);

/// Not thread-safe.
class TransactionCommit {
public:
    TransactionCommit(Committer& committer, const RewriteClient& rewrites)
        : committer_(committer), rewrites_(rewrites) {}

    /// Commits `edits`, or lists the statements that have not examined all relevant rows of the head.
    proto::WriteResult TryCommit(const WriteIdentity& write, const proto::TransactionEdits& edits,
                                 const ReadSets& read_sets);

private:
    /// Replaces the segments whose deletion vectors are too large, and corrects the views.
    void CompleteChange(const PinnedSnapshot& head, LeaseId lease_id, TableChange& change);
    /// Stores the live rows of those of `segments` that `copies_` lacks.
    void CopyLiveRows(const proto::TableSchema& table, LeaseId lease_id, const SegmentGroup& segments);
    void WaitForBarriers(const TableChange& change);

    Committer& committer_;
    const RewriteClient& rewrites_;
    std::map<std::string, proto::Segment> copies_;  ///< By the identity of their rows, for later attempts.
    int attempt_count_ = 0;
    std::chrono::milliseconds remaining_merge_wait_ = std::chrono::minutes(1);
};

proto::WriteResult MakeCommitResult(const proto::CommitRecord& record);

}  // namespace splitplan
