#include "views/maintenance/view_backlog.hpp"

#include <algorithm>
#include <ranges>

#include "storage/deletion_vector.hpp"
#include "storage/table_change.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::hours kFailureLifetime(1);

/// Visits segments from the last one, until they have `row_count` rows, and subtracts their rows from it. With
/// `skips_subtrees`, it can omit all but the oldest of them.
void VisitNewestSegments(ManifestStore& manifests, const proto::NodeReference& root, bool skips_subtrees,
                         uint64_t& row_count, const std::function<void(const proto::Segment&)>& visit_segment) {
    if (root.segment_count() == 0 || row_count == 0) {
        return;
    }
    if (skips_subtrees && root.row_count() < row_count) {
        row_count -= root.row_count();
        return;
    }
    const NodePointer node = manifests.ReadNodes({&root}).front();
    for (const proto::Segment& segment : std::views::reverse(node->segments())) {
        if (row_count > 0) {
            row_count -= std::min(row_count, CountLiveRows(segment));
            visit_segment(segment);
        }
    }
    for (const proto::NodeReference& child : std::views::reverse(node->children())) {
        VisitNewestSegments(manifests, child, skips_subtrees, row_count, visit_segment);
    }
}

/// Returns the first segment of the rows that the queries of `view` read, or nullopt if they can read all rows.
std::optional<proto::Segment> FindFirstRecentSegment(ManifestStore& manifests, const proto::TableState& table,
                                                     const proto::ViewState& view) {
    std::optional<proto::Segment> first_segment;
    if (uint64_t row_count = view.urgent_row_count(); !view.was_built() && row_count < table.root().row_count()) {
        VisitNewestSegments(manifests, table.root(), /*skips_subtrees=*/true, row_count,
                            [&](const proto::Segment& segment) { first_segment = segment; });
    }
    return first_segment;
}

}  // namespace

TreePosition GetTreePosition(const proto::Segment& segment) {
    return {segment.partition_value().size(), segment.partition_value(), segment.segment_id()};
}

bool IsInFirstBuild(const proto::TableState& table, const proto::ViewState& view) {
    return !view.was_built() &&
           (view.urgent_row_count() == 0 || CountCoveredRows(table, view) < view.urgent_row_count());
}

SegmentGroup ListBuildSegments(ManifestStore& manifests, const proto::TableState& table, const proto::ViewState& view,
                               const BuildWindow& window) {
    const std::optional<proto::Segment> first_recent_segment = FindFirstRecentSegment(manifests, table, view);
    const auto is_recent = [&](const proto::Segment& segment) {
        return !first_recent_segment || GetTreePosition(segment) >= GetTreePosition(*first_recent_segment);
    };
    if (window.scope == UpdateScope::kBacklog && !first_recent_segment) {
        return {};
    }
    SegmentGroup segments;
    bool has_older_rows = true;
    for (uint64_t row_count = std::max<uint64_t>(window.row_count, 1); segments.empty() && has_older_rows;
         row_count *= 2) {
        has_older_rows = row_count <= view.uncovered_root().row_count();
        uint64_t remaining_row_count = row_count;
        VisitNewestSegments(manifests, view.uncovered_root(), /*skips_subtrees=*/false, remaining_row_count,
                            [&](const proto::Segment& segment) {
                                if (window.scope == UpdateScope::kRecent && !is_recent(segment)) {
                                    has_older_rows = false;
                                    remaining_row_count = 0;
                                } else if ((window.scope != UpdateScope::kBacklog || !is_recent(segment)) &&
                                           window.accepts_segment(segment)) {
                                    segments.push_back(segment);
                                }
                            });
    }
    std::ranges::reverse(segments);
    if (has_older_rows) {
        const auto second_partition = std::ranges::find_if(segments, [&](const proto::Segment& segment) {
            return segment.partition_value() != segments.front().partition_value();
        });
        if (2 * SumRowCounts({segments.begin(), second_partition}) < SumRowCounts(segments)) {
            segments.erase(segments.begin(), second_partition);
        }
    }
    return segments;
}

void FailedBuilds::RecordFailure(uint64_t view_id, const SegmentGroup& inputs) {
    const auto now = Clock::now();
    const MutexLock lock(mutex_);
    std::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    for (const proto::Segment& segment : inputs) {
        entries_[{view_id, GetContentId(segment)}] = {
            .status = inputs.size() == 1 ? Status::kFailed : Status::kSuspected, .expiry_time = now + kFailureLifetime};
    }
}

FailedBuilds::Status FailedBuilds::GetStatus(uint64_t view_id, const proto::Segment& segment) const {
    const MutexLock lock(mutex_);
    const auto entry = entries_.find({view_id, GetContentId(segment)});
    return entry != entries_.end() && Clock::now() < entry->second.expiry_time ? entry->second.status
                                                                               : Status::kUnknown;
}

}  // namespace splitplan
