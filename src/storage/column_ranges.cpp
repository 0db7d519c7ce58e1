#include "storage/column_ranges.hpp"

#include <algorithm>
#include <compare>

namespace splitplan {
namespace {

/// Unset bounds, and bounds of different kinds, are unordered.
std::partial_ordering CompareBounds(const proto::Bound& left, const proto::Bound& right) {
    if (left.has_integer() && right.has_integer()) {
        return left.integer() <=> right.integer();
    }
    if (left.has_text() && right.has_text()) {
        return left.text() <=> right.text();
    }
    return std::partial_ordering::unordered;
}

/// Replaces `bound` if `other` compares with it as `wider_order`.
void WidenBound(proto::Bound& bound, const proto::Bound& other, std::partial_ordering wider_order) {
    const auto order = CompareBounds(other, bound);
    if (order == std::partial_ordering::unordered) {
        bound.Clear();
    } else if (order == wider_order) {
        bound = other;
    }
}

/// The union of two sketches has the greater of each pair of registers.
void MergeSketch(std::string& sketch, const std::string& other) {
    if (sketch.size() != other.size()) {
        sketch.clear();
    }
    std::ranges::transform(sketch, other, sketch.begin(), [](char left, char right) { return std::max(left, right); });
}

/// Returns true if one gap of `filter` contains all values of `range`.
bool LiesInGap(const proto::ColumnRange& range, const proto::ColumnRange& filter) {
    if (!range.minimum().has_integer() || !range.maximum().has_integer()) {
        return false;
    }
    for (int index = 0; index + 1 < filter.gaps_size(); index += 2) {
        if (filter.gaps(index) <= range.minimum().integer() && range.maximum().integer() <= filter.gaps(index + 1)) {
            return true;
        }
    }
    return false;
}

}  // namespace

const proto::ColumnRange& GetRange(const ColumnRanges& ranges, uint32_t column_id) {
    const int64_t usual_index = int64_t{column_id} - 1;
    if (usual_index >= 0 && usual_index < ranges.size() &&
        ranges[static_cast<int>(usual_index)].column_id() == column_id) {
        return ranges[static_cast<int>(usual_index)];
    }
    const auto range = std::ranges::find(ranges, column_id, &proto::ColumnRange::column_id);
    return range == ranges.end() ? proto::ColumnRange::default_instance() : *range;
}

bool OverlapsRanges(const ColumnRanges& statistics, std::span<const proto::ColumnRange> filters) {
    return std::ranges::none_of(filters, [&](const proto::ColumnRange& filter) {
        const auto& range = GetRange(statistics, filter.column_id());
        return std::is_lt(CompareBounds(range.maximum(), filter.minimum())) ||
               std::is_gt(CompareBounds(range.minimum(), filter.maximum())) || LiesInGap(range, filter);
    });
}

void WidenRanges(ColumnRanges& ranges, const ColumnRanges& other) {
    for (auto& range : ranges) {
        const auto& other_range = GetRange(other, range.column_id());
        WidenBound(*range.mutable_minimum(), other_range.minimum(), std::partial_ordering::less);
        WidenBound(*range.mutable_maximum(), other_range.maximum(), std::partial_ordering::greater);
        range.clear_null_count();
        MergeSketch(*range.mutable_distinct_sketch(), other_range.distinct_sketch());
    }
}

}  // namespace splitplan
