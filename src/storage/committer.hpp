// The commit protocol: store the manifest, swap the head, store the commit record, publish the head, acknowledge.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "catalog/commit_queue.hpp"
#include "storage/database.hpp"
#include "storage/table_change.hpp"

namespace splitplan {

/// The content_digest of a batch whose id was generated for it, so that any write with that id repeats it.
inline constexpr const char* kUncheckedContentDigest = "unchecked";

struct WriteIdentity {
    LeaseId lease_id = 0;  ///< Of a registered writer. The change's new segments must have been stored under it.
    std::string batch_id;
    std::string content_digest;
    /// Optional. The digest that the release with format_version=1 computed for the same input.
    std::string format_1_content_digest;
    /// Optional. The batch ids of tables for which it returns false have no effect on this write.
    std::function<bool(std::string_view table_name)> has_table_grant;
    std::string user;                  ///< Empty for the cluster's own commits.
    uint64_t statement_row_count = 0;  ///< See CommitRecord.
};

/// The callbacks are optional and must not block.
struct CommitObserver {
    /// Receives each manifest before it is stored. Its commit can still fail.
    std::function<void(const std::string& manifest_key, const std::string& content)> observe_manifest;
    /// Receives the segments with a commit's new rows, and those of its views, once the head includes them.
    std::function<void(uint64_t table_id, std::span<const proto::Segment> added_segments)> observe_segments;
};

/// Applies each batch id at most once. Thread-safe. Commits through one Committer are serialized up to the swap,
/// so one stores its manifest while the previous one stores its record.
class Committer {
public:
    explicit Committer(Database& database, CommitObserver observer = {})
        : database_(database), observer_(std::move(observer)), queue_(database.GetCatalog()) {}

    Database& GetDatabase() { return database_; }

    /// Returns the record of the batch's commit, which can be an earlier one, once it is durable. Deregisters the
    /// writer. After COMMIT_RESULT_UNKNOWN, a call with the same batch id determines the outcome.
    proto::CommitRecord CommitChange(const WriteIdentity& write, const TableChange& change) {
        return CommitChanges(write, {&change, 1}, [](const PinnedSnapshot& /*parent*/) {});
    }
    using ParentCheck = std::function<void(const PinnedSnapshot& parent)>;
    /// Like CommitChange, for one or more tables. `check_parent` throws if `changes` cannot follow a snapshot.
    proto::CommitRecord CommitChanges(const WriteIdentity& write, std::span<const TableChange> changes,
                                      const ParentCheck& check_parent);

    /// Returns what CommitChange would if the batch is already committed, and otherwise nullopt.
    /// Throws BATCH_ID_REUSED or LEASE_EXPIRED as CommitChange does.
    std::optional<proto::CommitRecord> FindCommit(const WriteIdentity& write, const std::string& table_name);
    /// Returns true if the catalog has a commit with the batch id, whatever its content.
    bool HasBatchId(const WriteIdentity& write, const std::string& table_name);
    /// Throws as CommitChange does unless the new segments exist under the lease and have their stated checksums.
    void CheckSegmentsStored(LeaseId lease_id, const TableChange& change);

private:
    struct Commit {
        const WriteIdentity& write;
        std::span<const TableChange> changes;
        const ParentCheck& check_parent;
        const TableChange& first_change = changes.front();  ///< The batch id belongs to its table.
        bool has_sent_swap = false;
    };

    proto::CommitRecord RunProtocol(Commit& commit);
    /// Returns the new head, or nullopt if the batch is already committed or the writer's lease has ended.
    std::optional<proto::CommitRecord> AdvanceHead(Commit& commit);
    /// Stores the manifest that applies the change to `parent`, and verifies `parent`.
    proto::CommitRecord PrepareLayer(const Commit& commit, const PinnedSnapshot& parent);

    Database& database_;
    CommitObserver observer_;
    std::atomic<int> waiting_count_ = 0;
    std::timed_mutex mutex_;  ///< Guards the members below.
    CommitQueue queue_;
    int remaining_commit_count_ = 0;  ///< Before the lock of `queue_` is released.
};

}  // namespace splitplan
