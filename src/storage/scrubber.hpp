// Verifies the stored segments and manifests against their checksums, so that damage is found before a query needs
// them, and repairs the commit records from the catalog.
#pragma once

#include <deque>
#include <optional>
#include <set>

#include "storage/database.hpp"
#include "storage/snapshot_objects.hpp"

namespace splitplan {

/// A pass reads each object of the snapshot that was the head when it began, and then the commit records up to it.
/// It holds no pin between calls, and uses a random order of objects, so that a process that restarts often still
/// reaches every object. Not thread-safe.
class Scrubber {
public:
    explicit Scrubber(Database& database) : database_(database) {}

    void StartPass();
    [[nodiscard]] bool IsPassFinished() const {
        return pending_keys_.empty() && pending_records_.empty() && !next_record_id_;
    }
    /// Returns the number of bytes read. The pass must not be finished. If the object store fails to answer, it throws,
    /// and the pass tries that object once more at its end.
    uint64_t VerifyNextObject();
    /// Returns the keys of the objects that were missing or corrupt when they were last read.
    [[nodiscard]] const std::set<std::string>& GetDamagedKeys() const { return damaged_keys_; }

private:
    uint64_t VerifyDataObject();
    void ReadNextRecords();
    void RepairNextRecords();
    /// Also forgets the keys that the head no longer uses.
    void ListHeadObjects();

    Database& database_;
    uint64_t snapshot_id_ = 0;
    std::optional<uint64_t> next_record_id_;  ///< Follows `pending_records_`. Unset if no record does.
    std::deque<proto::CommitRecord> pending_records_;
    SnapshotObjects objects_;
    std::vector<std::string> pending_keys_;
    std::set<std::string> deferred_keys_;
    std::set<std::string> damaged_keys_;
};

}  // namespace splitplan
