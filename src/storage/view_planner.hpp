// Chooses the base segments of new view parts, and the view segments to merge. It does no I/O.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "storage/segment_list.hpp"

namespace splitplan {

using SegmentGroups = std::vector<std::vector<proto::Segment>>;

/// The most rows that one task reads to build a part.
inline constexpr uint64_t kMaxViewBuildRowCount = uint64_t{32} << 20;

/// A view segment is one row group, so that a merge can select a narrow range of keys from each of many parts.
inline constexpr uint64_t kViewSegmentRowCount = uint64_t{1} << 20;

/// Divides uncovered base segments, in which those of a partition are adjacent, into the inputs of new parts.
SegmentGroups PlanViewBuilds(const std::vector<proto::Segment>& segments, const SegmentList& parts);

struct ViewLayout {
    SegmentList parts;  ///< The entries of ViewState.part_root.
    SegmentList segments;
    uint32_t key_column_id = 0;  ///< The first sort column, if there is one.
    bool merges_rows = false;    ///< False if a merge can only concatenate.
    /// Returns the first and last period of the view's time key in a segment, if it has that key.
    std::function<std::optional<std::pair<int64_t, int64_t>>(const proto::Segment&)> find_periods;
};

/// Returns disjoint groups of two or more view segments. Repeated merging ends with an empty plan.
SegmentGroups PlanViewMerges(const ViewLayout& layout);

}  // namespace splitplan
