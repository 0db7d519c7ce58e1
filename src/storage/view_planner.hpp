// Chooses the base segments of new view parts, and the view segments to merge. It does no I/O.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "storage/segment_list.hpp"

namespace splitplan {

using SegmentGroups = std::vector<std::vector<proto::Segment>>;

/// The most rows that one task reads per thread of the workers.
inline constexpr uint64_t kMaxViewBuildRowCount = uint64_t{32} << 20;

/// A view segment is one row group, so that a merge can select a narrow range of keys from each of many parts.
inline constexpr uint64_t kViewSegmentRowCount = uint64_t{1} << 20;

/// Bounds the base rows that a discarded part uncovers, unless one partition or period has more.
inline constexpr uint64_t kMaxLinkedBaseRowCount = uint64_t{2} << 30;

/// The first and last period of the view's time key in some rows, if it has that key.
using PeriodRange = std::optional<std::pair<int64_t, int64_t>>;
using PeriodFinder = std::function<PeriodRange(const proto::Segment&)>;

inline bool AreOnePeriod(const PeriodRange& left, const PeriodRange& right) {
    return left && left == right && left->first == left->second;
}

/// Returns the most base rows of a new part.
uint64_t GetMaxPartRowCount(size_t thread_count);

struct ViewBuildLayout {
    SegmentList parts;  ///< The entries of ViewState.part_root.
    bool merges_rows = false;
    PeriodFinder find_periods;  ///< Of a base segment.
    size_t thread_count = 1;
    std::optional<double> row_fraction;  ///< The view's rows per base row, if it covers enough rows to tell.
    uint64_t max_linked_row_count = kMaxLinkedBaseRowCount;
};

/// Divides uncovered base segments, in which those of a partition are adjacent, into the inputs of new parts. If the
/// view merges rows, a part covers a whole period if it can, so that each of its rows is written once. It covers
/// several if their view rows would not fill a segment.
SegmentGroups PlanViewBuilds(const std::vector<proto::Segment>& segments, const ViewBuildLayout& layout);

struct ViewLayout {
    SegmentList parts;  ///< The entries of ViewState.part_root.
    SegmentList segments;
    uint32_t key_column_id = 0;  ///< The first sort column, if there is one.
    bool merges_rows = false;    ///< False if a merge can only concatenate.
    PeriodFinder find_periods;
    uint64_t max_linked_row_count = kMaxLinkedBaseRowCount;
};

/// Returns disjoint groups of two or more view segments. Repeated merging ends with an empty plan.
SegmentGroups PlanViewMerges(const ViewLayout& layout);

}  // namespace splitplan
