// Deletes the objects that no retained snapshot and no running write needs.
#pragma once

#include <chrono>
#include <string>

#include "storage/database.hpp"

namespace splitplan {

struct CollectionOptions {
    /// Snapshots that were the head within this period are retained.
    std::chrono::seconds retention = std::chrono::hours(24);
    /// The longest wait for other coordinators to move their pins past snapshots that they no longer use.
    std::chrono::milliseconds pin_advance_timeout{0};
    std::chrono::seconds batch_id_retention = std::chrono::days(7);
    /// The batch ids of this many of the latest commits are kept whatever the clock says.
    uint64_t min_batch_id_count = 10000;
    /// Of the command that chose these options. Once it has ended, the collection expires nothing.
    std::optional<LeaseId> command_lease_id;
};

struct CollectionResult {
    uint64_t horizon_snapshot_id = 0;
    uint64_t deleted_object_count = 0;
    uint64_t undeleted_object_count = 0;  ///< The object store refused to delete these.
};

/// Safe to interrupt at any point and to run concurrently with commits, queries and other collections. It reads no
/// wall clock.
CollectionResult CollectGarbage(Database& database, const CollectionOptions& options);

}  // namespace splitplan
