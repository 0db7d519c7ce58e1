// The copy of the catalog's history in the object store, from which a lost catalog is rebuilt.
#pragma once

#include <chrono>
#include <future>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "object_store/object_store.hpp"
#include "proto/manifest.pb.h"
#include "storage/bucket_writer.hpp"

namespace splitplan {

/// Identifies a commit record, or with snapshot_id=0 the fence that begins a catalog epoch.
struct LogPosition {
    uint64_t catalog_epoch = 0;
    uint64_t snapshot_id = 0;

    auto operator<=>(const LogPosition&) const = default;
};

LogPosition GetLogPosition(const proto::CommitRecord& record);

/// Returns a record with the current time and no manifest.
proto::CommitRecord MakeCommitRecord(const LogPosition& position, std::string_view operation, uint32_t format_version);

/// Returns the record of snapshot_id=0, the empty database, which only the catalog stores.
proto::CommitRecord MakeInitialRecord();

/// Invariant: a commit that was acknowledged, or that any query has read, has a record. Thread-safe.
class CommitLog {
public:
    using Clock = std::chrono::steady_clock;

    explicit CommitLog(ObjectStore& object_store) : object_store_(object_store), writer_(object_store) {}

    /// Every change of the log goes through it.
    BucketWriter& GetWriter() { return writer_; }

    /// Idempotent. Shares the result of a write of the same record that had not finished at `start_time`.
    void WriteRecord(const proto::CommitRecord& record, Clock::time_point start_time = Clock::now());
    /// Throws CORRUPT_OBJECT if the record does not match its digest.
    proto::CommitRecord ReadRecord(const LogPosition& position);
    /// Returns whether the record at the position of `record` is of the same commit, or nullopt if none is intact.
    std::optional<bool> CompareWithRecord(const proto::CommitRecord& record);
    bool HasRecord(const LogPosition& position);
    /// Makes a restore ignore the records of earlier epochs from the snapshot_id of `start` on.
    void WriteEpochStart(const LogPosition& start);
    /// Returns `records` without those that the object store refused to delete.
    std::vector<proto::CommitRecord> DeleteRecords(std::vector<proto::CommitRecord> records);
    /// Makes catalogs of earlier epochs stop serving.
    void WriteFence(uint64_t catalog_epoch);
    /// Returns the records and fences at or after `first`, in ascending order.
    std::vector<LogPosition> ListPositions(const LogPosition& first);
    /// Lists the positions at every endpoint of the object store, except those that an expired restore discarded.
    std::vector<LogPosition> ListPositions();
    std::vector<LogPosition> ListPositionsAtAllEndpoints(const LogPosition& first);

    void WriteHorizon(uint64_t horizon);
    /// Returns the highest horizon written.
    uint64_t ReadHorizon();
    /// Returns the highest of `known_horizon` and the horizons written. Unlike ReadHorizon, it asks one endpoint.
    uint64_t ReadHorizonFrom(uint64_t known_horizon);

private:
    ObjectStore& object_store_;
    BucketWriter writer_;
    std::mutex mutex_;
    std::string last_write_content_;
    std::shared_future<Clock::time_point> last_write_end_time_;  ///< The minimum value if the write failed.
};

}  // namespace splitplan
