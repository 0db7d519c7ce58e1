// One step in the maintenance of materialized views.
#pragma once

#include "storage/committer.hpp"
#include "storage/view_change.hpp"
#include "views/maintenance/view_backlog.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

enum class ViewUpdateResult : uint8_t {
    kComplete,  ///< Nothing was left to build or merge.
    kCommitted,
    kBusy,  ///< Another update is running for each view that needs one.
};

/// Throws TABLE_NOT_FOUND.
ViewLocation LocateView(const PinnedSnapshot& snapshot, const std::string& name);

struct ViewUpdateRequest {
    std::vector<std::string> names;  ///< Of views of one table.
    UpdateScope scope = UpdateScope::kAll;
    uint64_t last_segment_id = UINT64_MAX;  ///< The rows that arrived after it are ignored.
    std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max();
    /// If set, a build that fails on a row is recorded there, and causes no error.
    FailedBuilds* failed_builds = nullptr;
};

/// Builds one window of the newest uncovered rows for all views of `request`, runs a few merges, and commits the
/// results together. A task that fails does not prevent the others; its error is thrown after they are committed. Tasks
/// fail with CANCELLED at the deadline, and when their view is dropped.
ViewUpdateResult RunViewUpdate(Committer& committer, const RewriteClient& rewrites, const ViewUpdateRequest& request);

/// A merge of more view rows belongs to UpdateScope::kBacklog.
inline constexpr uint64_t kMaxSmallMergeRowCount = uint64_t{2} << 20;

/// Removes the parts of the database's damaged view segments, so that later updates build them again.
void DiscardDamagedParts(Committer& committer);

}  // namespace splitplan
