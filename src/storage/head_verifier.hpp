// Compares the catalog with the commit log, to detect a catalog that is outdated, fenced or of another database.
#pragma once

#include <atomic>
#include <mutex>

#include "catalog/catalog.hpp"
#include "storage/commit_log.hpp"

namespace splitplan {

/// Belongs to the first database whose id it finds. Methods throw UNAVAILABLE for an outdated or fenced catalog and
/// for another database, and the errors of CheckBucketOwner. Thread-safe.
class HeadVerifier final : public BucketOwner {
public:
    /// Becomes the owner of the writer of `commit_log`.
    HeadVerifier(Catalog& catalog, ObjectStore& object_store, CommitLog& commit_log)
        : catalog_(catalog), object_store_(object_store), commit_log_(commit_log) {
        commit_log.GetWriter().SetOwner(*this);
    }

    std::string GetDatabaseId() override;
    void CheckDatabaseId() override;
    void CheckFirstCommit(const proto::CommitRecord& record) override;

    /// Asks one endpoint of the object store, and makes sure that `head` has a commit record.
    void VerifyHead(const proto::CommitRecord& head);
    /// Must precede VerifyHead whenever the catalog can have restarted. After a restart from the members' own disks,
    /// it needs every endpoint, because the replicas that one endpoint asks can be as old as the catalog.
    void VerifyCatalog();

    /// Returns true if a successful VerifyHead began less than `age` ago, so that any fence is younger than that.
    [[nodiscard]] bool HasVerifiedWithin(std::chrono::milliseconds age) const;
    /// Returns true from a check that refused the catalog until ClearRefusal.
    [[nodiscard]] bool HasRefusedCatalog() const { return has_refused_catalog_ || is_database_replaced_; }
    void ClearRefusal() { has_refused_catalog_ = false; }
    /// Returns true once the catalog and the bucket have both held another database. Every later check then fails.
    [[nodiscard]] bool IsDatabaseReplaced() const { return is_database_replaced_; }
    /// Returns a transaction that applies only to a catalog of this verifier's database.
    EtcdTransaction MakeTransaction();

private:
    proto::CommitRecord ReadCatalogHead();
    void CheckBucket(const proto::CommitRecord& head);
    /// Keeps the first `database_id`. A different one sets `is_database_replaced_`.
    void RecordDatabaseId(const std::string& database_id);
    /// Compares `head` with `positions`, which are ascending, and with every position that earlier checks found.
    void CheckPositions(const proto::CommitRecord& head, const std::vector<LogPosition>& positions);
    /// Returns the new value of `last_position_`.
    LogPosition AdvanceLastPosition(const LogPosition& position);

    Catalog& catalog_;
    ObjectStore& object_store_;
    CommitLog& commit_log_;
    std::atomic<bool> has_refused_catalog_ = false;
    std::atomic<bool> is_database_replaced_ = false;
    std::atomic<bool> owns_bucket_ = false;
    std::atomic<std::chrono::nanoseconds> verification_boot_time_ = std::chrono::nanoseconds::min();
    std::mutex mutex_;
    std::string database_id_;    ///< Empty until a commit has been seen.
    LogPosition last_position_;  ///< Of any record or fence seen. Replicas with old disks can deny it later.
};

}  // namespace splitplan
