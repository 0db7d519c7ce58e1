// One step in the maintenance of a materialized view.
#pragma once

#include "coordinator/write/rewrite_client.hpp"
#include "storage/committer.hpp"
#include "storage/view_change.hpp"

namespace splitplan {

/// Selects the uncovered base segments that get parts.
struct ViewUpdateScope {
    uint64_t last_segment_id = 0;
    bool includes_large_builds = false;  ///< Also later segments, if their partition has many uncovered rows.
};

enum class ViewUpdateResult : uint8_t {
    kComplete,  ///< Nothing was left to build or merge.
    kCommitted,
    kBusy,  ///< Another update of the view is running.
};

/// Throws TABLE_NOT_FOUND.
ViewLocation LocateView(const PinnedSnapshot& snapshot, const std::string& name);

/// Builds a few parts per worker, or if none is missing merges view segments, and commits the results. A task that
/// fails does not prevent the others; its error is thrown after they are committed.
ViewUpdateResult UpdateView(Committer& committer, const RewriteClient& rewrites, const std::string& name,
                            const ViewUpdateScope& scope);

/// Removes the parts of the database's damaged view segments, so that later updates build them again.
void DiscardDamagedParts(Committer& committer);

}  // namespace splitplan
