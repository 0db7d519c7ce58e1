#include "storage/key_ranges.hpp"

#include <algorithm>
#include <numeric>

#include "storage/table_layout.hpp"

namespace splitplan {
namespace {

constexpr size_t kMinRowGroupsPerRange = 32;
/// Two ranges decode the row group of each run that their boundary divides.
constexpr size_t kMinRowGroupsPerRunAndRange = 4;

SortPosition GetPosition(const proto::SortPosition& position) {
    return {position.key(), position.segment_id(), position.row_index()};
}

bool IsTruncated(std::string_view key_bound) { return key_bound.size() >= proto::RunMembership::MAX_KEY_BOUND_BYTES; }

/// Returns a position that the rows from row group `index` on are not below. Unless its key is truncated, the rows of
/// the earlier row groups are below it.
SortPosition GetBound(const proto::Segment& segment, int index) {
    const auto row_counts = segment.row_group_row_counts().begin();
    return {segment.run().key_bounds(index), segment.segment_id(),
            std::accumulate(row_counts, row_counts + index, uint64_t{0})};
}

/// Returns true if all rows that precede `bound` in their segment are below `position`.
bool EndsBefore(const SortPosition& bound, const proto::SortPosition& position) {
    const std::string_view key = std::get<0>(bound);
    return IsTruncated(key) ? key < std::string_view(position.key()).substr(0, key.size())
                            : bound <= GetPosition(position);
}

}  // namespace

proto::SortPosition EncodePosition(const SortPosition& position) {
    const auto& [key, segment_id, row_index] = position;
    proto::SortPosition message;
    message.set_key(key);
    message.set_segment_id(segment_id);
    message.set_row_index(row_index);
    return message;
}

bool ContainsPosition(const proto::KeyRange& range, const SortPosition& position) {
    return position >= GetPosition(range.begin()) && (!range.has_end() || position < GetPosition(range.end()));
}

RangeOverlap FindOverlap(const proto::KeyRange& range, const proto::TableSchema& table, const proto::Segment& segment,
                         int row_group_index) {
    if (!IsSorted(segment, table)) {
        return range.has_begin() || range.has_end() ? RangeOverlap::kPossible : RangeOverlap::kComplete;
    }
    const SortPosition begin = GetBound(segment, row_group_index);
    const SortPosition end = GetBound(segment, row_group_index + 1);
    if (EndsBefore(end, range.begin()) || (range.has_end() && begin >= GetPosition(range.end()))) {
        return RangeOverlap::kNone;
    }
    return begin >= GetPosition(range.begin()) && (!range.has_end() || EndsBefore(end, range.end()))
               ? RangeOverlap::kComplete
               : RangeOverlap::kPossible;
}

std::vector<proto::KeyRange> DivideMerge(const proto::TableSchema& table, std::span<const proto::Segment> segments,
                                         size_t run_count) {
    std::vector<SortPosition> bounds;
    for (const proto::Segment& segment : segments) {
        for (int index = 0; index < segment.row_group_row_counts_size(); ++index) {
            if (IsSorted(segment, table)) {
                bounds.push_back(GetBound(segment, index));
            } else if (index > 0) {
                ++run_count;  // Every range decodes every unsorted row group.
            }
        }
    }
    std::ranges::sort(bounds);
    const size_t range_count = bounds.size() / std::max(kMinRowGroupsPerRange, kMinRowGroupsPerRunAndRange * run_count);
    std::vector<proto::KeyRange> ranges(1);
    for (size_t index = 1; index < range_count; ++index) {
        const SortPosition& bound = bounds[bounds.size() * index / range_count];
        const std::string_view key = std::get<0>(bound);
        if (IsTruncated(key) && key == ranges.back().begin().key()) {
            continue;  // The bound cannot divide the keys that begin with it.
        }
        const proto::SortPosition boundary = EncodePosition(bound);
        *ranges.back().mutable_end() = boundary;
        *ranges.emplace_back().mutable_begin() = boundary;
    }
    return ranges;
}

}  // namespace splitplan
