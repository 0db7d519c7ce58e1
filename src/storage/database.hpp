// A coordinator's handle on the layered database: the catalog's head and pins, and the manifests in the object store.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/periodic_task.hpp"
#include "catalog/catalog.hpp"
#include "catalog/pin_timers.hpp"
#include "object_store/object_store.hpp"
#include "rpc/channel.hpp"
#include "storage/batched_call.hpp"
#include "storage/commit_log.hpp"
#include "storage/damage_reports.hpp"
#include "storage/head_timeline.hpp"
#include "storage/head_verifier.hpp"
#include "storage/pinned_snapshot.hpp"

namespace splitplan {

struct DatabaseOptions {
    std::chrono::milliseconds pin_advance_interval{200};
    std::chrono::milliseconds head_verification_interval{2000};
    /// Without retries, a slow catalog does not delay destruction, but can keep the pin until its lease expires.
    bool retries_at_shutdown = false;
    uint64_t metadata_cache_bytes = kMinMetadataCacheBytes;

    /// For how long after a check for a fence the head is served without another. A restore waits this long.
    [[nodiscard]] std::chrono::milliseconds GetMaxVerificationAge() const { return 3 * head_verification_interval; }
};

/// Initializes an empty catalog on first use if the object store holds no commit records. Methods throw UNAVAILABLE
/// if the catalog lacks a commit that has a record. Thread-safe.
class Database {
public:
    Database(const proto::CatalogConfig& config, ChannelPool& channels, ObjectStore& object_store,
             const std::string& node_name = "coordinator", const DatabaseOptions& options = {});
    ~Database();

    /// Pins a head that includes every commit that had swapped the head before this call, and publishes it.
    /// Concurrent calls share a catalog read.
    SnapshotPointer PinHead() { return head_call_.GetResult(); }
    /// Pins a head that includes every commit acknowledged or read before this call. It does not wait for a commit in
    /// progress, and reads the object store only for an uncached manifest or after the catalog may have restarted.
    /// Concurrent calls share a catalog read, for which a call waits at most `batching_interval`.
    SnapshotPointer PinPublishedHead(std::chrono::nanoseconds batching_interval = {}) {
        return published_head_call_.GetResult(batching_interval);
    }
    /// Like PinHead, but the head can lack its commit record. The caller must call VerifyHead before it acts on it.
    SnapshotPointer PinUnverifiedHead();
    /// Throws SNAPSHOT_NOT_FOUND if `snapshot_id` is above the head or below the garbage collection horizon.
    SnapshotPointer PinSnapshot(uint64_t snapshot_id);
    /// Stops protecting the snapshots that this process no longer uses. Also runs in the background.
    void AdvancePin();
    /// Throws SNAPSHOT_EXPIRED if garbage collection passed `snapshot_id`, which a pinned snapshot suffers only if
    /// this process could not renew its lease.
    void CheckRetained(uint64_t snapshot_id);

    /// Creates a pin that a client holds across calls and coordinators.
    proto::Pin CreateClientPin(const Snapshot& snapshot, const std::string& user);
    /// Both throw SNAPSHOT_EXPIRED if `pin` has expired or does not belong to `user`.
    SnapshotPointer OpenClientPin(const proto::Pin& pin, const std::string& user);
    void RenewClientPin(const proto::Pin& pin, const std::string& user);
    /// Does nothing if `pin` has expired or does not belong to `user`.
    void ReleaseClientPin(const proto::Pin& pin, const std::string& user);

    /// Returns the last snapshot up to `max_snapshot_id` whose commit time is not later than `time_microseconds`.
    /// Returns nullopt if that snapshot is not retained.
    std::optional<proto::SnapshotReference> FindSnapshotAtTime(int64_t time_microseconds, uint64_t max_snapshot_id);
    /// Returns the retained snapshots in ascending order, once for each table that their commit changed. No commit time
    /// is later than that of the next snapshot.
    std::vector<proto::SnapshotDescription> ListSnapshots();

    /// Makes sure that `head` has a commit record. Throws UNAVAILABLE if the catalog is behind the commit log or
    /// fenced.
    void VerifyHead(const proto::CommitRecord& head) { verifier_.VerifyHead(head); }
    /// Returns false until a check has shown that the bucket is this database's, and while the catalog is refused.
    bool IsBucketVerified() { return GetKnownHead().snapshot && !verifier_.HasRefusedCatalog(); }
    /// Returns true once the catalog and the bucket hold another database, as after `backup restore`. This object then
    /// fails every read of the head. The caller must discard it, and all state that it derived from it.
    [[nodiscard]] bool IsReplaced() const { return verifier_.IsDatabaseReplaced(); }

    /// Returns a lower bound on the format_version of this process's later commits: that of the head, or the latest
    /// that all registered nodes support. It never decreases, and needs no I/O once it is kStorageFormatVersion.
    uint32_t GetWritableFormatVersion();

    Catalog& GetCatalog() { return catalog_; }
    ObjectStore& GetObjectStore() { return object_store_; }
    ManifestStore& GetManifests() { return manifests_; }
    CommitLog& GetCommitLog() { return commit_log_; }
    /// AdvancePin extends it.
    HeadTimeline& GetHeadTimeline() { return head_timeline_; }
    /// Merges the timeline with the catalog's and stores it there, so that the ages survive a restart.
    void SaveHeadTimeline();
    DamageReports& GetDamagedViewSegments() { return damaged_view_segments_; }
    /// Registers this process as a writer for the lifetime of the result.
    std::unique_ptr<RenewedLease> CreateWriter();

private:
    struct KnownHead {
        SnapshotPointer snapshot;  ///< Published. Its hold keeps the pin at or below any head that is read later.
        // Both are from the last verification against the object store.
        uint64_t raft_term = 0;
        std::vector<uint64_t> connection_counts;  ///< By catalog member.
    };

    SnapshotPointer ReadHead();
    SnapshotPointer ReadPublishedHead();
    KnownHead GetKnownHead();
    /// Returns false if the member that returned `state` can have restarted, and so can have an old disk, or if a
    /// restore can have finished since the last check for a fence.
    bool IsTrusted(const HeadState& state, const KnownHead& known_head);
    SnapshotPointer OpenHead(const proto::CommitRecord& record, bool is_verified);
    /// Old disks of the catalog can predate a collection without predating a commit.
    void RestoreStoredHorizon(uint64_t head_id);
    void LoadHeadTimeline();
    bool HoldsClientPin(const proto::Pin& pin, const std::string& user);
    [[noreturn]] void ThrowSnapshotExpired(uint64_t snapshot_id);

    bool retries_at_shutdown_;
    std::chrono::milliseconds max_verification_age_;
    std::string holder_;
    Catalog catalog_;
    ObjectStore& object_store_;
    ManifestStore manifests_;
    CommitLog commit_log_;
    HeadVerifier verifier_{catalog_, object_store_, commit_log_};
    DamageReports damaged_view_segments_;
    HeadTimeline head_timeline_;
    std::atomic<bool> has_loaded_timeline_ = false;
    NodePin node_pin_;
    PinCountdown pin_countdown_{catalog_.GetClient(), catalog_.GetLeaseTtl()};
    std::atomic<uint64_t> restored_horizon_ = 0;  ///< The key of `node_pin_` can lie below it.
    std::mutex known_head_mutex_;
    KnownHead known_head_;
    std::atomic<uint32_t> writable_format_version_ = 1;
    BatchedCall<SnapshotPointer> head_call_;
    BatchedCall<SnapshotPointer> published_head_call_;
    PeriodicTask pin_task_;
    PeriodicTask verification_task_;
};

}  // namespace splitplan
