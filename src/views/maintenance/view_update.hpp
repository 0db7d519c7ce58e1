// One step in the maintenance of materialized views.
#pragma once

#include "storage/committer.hpp"
#include "storage/view_change.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

enum class ViewUpdateResult : uint8_t {
    kComplete,  ///< Nothing was left to build or merge.
    kCommitted,
    kBusy,  ///< Another update is running for each view that needs one.
};

/// Throws TABLE_NOT_FOUND.
ViewLocation LocateView(const PinnedSnapshot& snapshot, const std::string& name);

/// Runs a few builds and merges per worker for the views `names` of one table, and commits their results together.
/// Ignores the rows that arrived after `last_segment_id`. A task that fails does not prevent the others; its error is
/// thrown after they are committed. Tasks fail with CANCELLED at `deadline`, and when their view is dropped.
ViewUpdateResult RunViewUpdate(
    Committer& committer, const RewriteClient& rewrites, std::span<const std::string> names,
    uint64_t last_segment_id = UINT64_MAX,
    std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max());

/// Removes the parts of the database's damaged view segments, so that later updates build them again.
void DiscardDamagedParts(Committer& committer);

}  // namespace splitplan
