// The commit protocol: store the manifest, swap the head, store the commit record, acknowledge.
#pragma once

#include <mutex>
#include <optional>
#include <string>

#include "storage/database.hpp"
#include "storage/table_change.hpp"

namespace splitplan {

struct WriteIdentity {
    LeaseId lease_id = 0;  ///< Of a registered writer. The change's new segments must have been stored under it.
    std::string batch_id;
    std::string content_digest;
};

/// Applies each batch id at most once. Thread-safe; commits through one Committer are serialized.
class Committer {
public:
    explicit Committer(Database& database) : database_(database) {}

    Database& GetDatabase() { return database_; }

    /// Returns the record of the batch's commit, which can be an earlier one, once it is durable. Deregisters the
    /// writer. After COMMIT_RESULT_UNKNOWN, a call with the same batch id determines the outcome.
    proto::CommitRecord CommitChange(const WriteIdentity& write, const TableChange& change);

    /// Returns what CommitChange would if the batch is already committed, and otherwise nullopt.
    /// Throws BATCH_ID_REUSED or LEASE_EXPIRED as CommitChange does.
    std::optional<proto::CommitRecord> FindCommit(const WriteIdentity& write, const std::string& table_name);

private:
    proto::CommitRecord RunProtocol(const WriteIdentity& write, const TableChange& change, bool& has_sent_swap);
    void CheckSegmentsStored(LeaseId lease_id, const TableChange& change);

    Database& database_;
    std::timed_mutex mutex_;
};

}  // namespace splitplan
