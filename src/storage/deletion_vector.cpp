#include "storage/deletion_vector.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "storage/segment_store.hpp"

namespace splitplan {

proto::RowBitmap EncodeRowBitmap(std::vector<DeletedRange> ranges) {
    std::ranges::sort(ranges, {}, &DeletedRange::begin);
    proto::RowBitmap bitmap;
    auto& run_lengths = *bitmap.mutable_run_lengths();
    uint64_t encoded_end = 0;
    for (const DeletedRange& range : ranges) {
        if (run_lengths.empty() || range.begin > encoded_end) {
            run_lengths.Add(range.begin - encoded_end);
            run_lengths.Add(0);
            encoded_end = range.begin;
        }
        if (range.end > encoded_end) {
            *run_lengths.rbegin() += range.end - std::exchange(encoded_end, range.end);
        }
    }
    return bitmap;
}

std::vector<DeletedRange> DecodeRowBitmap(const proto::RowBitmap& bitmap) {
    const auto& run_lengths = bitmap.run_lengths();
    std::vector<DeletedRange> ranges;
    uint64_t end = 0;
    for (int index = 0; index + 1 < run_lengths.size(); index += 2) {
        const uint64_t begin = end + run_lengths[index];
        end = begin + run_lengths[index + 1];
        ranges.push_back({.begin = begin, .end = end});
    }
    return ranges;
}

bool ShouldRewriteSegment(const proto::Segment& segment) {
    // Tree nodes and tasks hold a vector inline, so it must stay small: about 50 kB. See journal/deletion-vectors.md.
    constexpr int64_t kMaxDeletedRangeCount = 16'384;
    int64_t range_count = 0;
    for (const proto::RowBitmap& bitmap : segment.deletion_vector().row_groups()) {
        range_count += bitmap.run_lengths_size() / 2;
    }
    // A rewrite of a file that is mostly deleted copies fewer rows than were deleted from it.
    return range_count > kMaxDeletedRangeCount || CountLiveRows(segment) < segment.deletion_vector().row_count();
}

std::vector<DeletedRange> ListDeletedRanges(const proto::Segment& segment, uint32_t row_group_index) {
    const auto& bitmaps = segment.deletion_vector().row_groups();
    return std::cmp_less(row_group_index, bitmaps.size()) ? DecodeRowBitmap(bitmaps[static_cast<int>(row_group_index)])
                                                          : std::vector<DeletedRange>();
}

std::vector<DeletedRange> ListDeletedRanges(const proto::Segment& segment) {
    std::vector<DeletedRange> ranges;
    uint64_t first_row = 0;
    for (uint32_t index = 0; const uint32_t row_count : segment.row_group_row_counts()) {
        for (const auto& [begin, end] : ListDeletedRanges(segment, index++)) {
            if (ranges.empty() || ranges.back().end != first_row + begin) {
                ranges.push_back({.begin = first_row + begin});
            }
            ranges.back().end = first_row + end;
        }
        first_row += row_count;
    }
    return ranges;
}

proto::DeletionVector ExtendDeletionVector(const proto::Segment& segment, std::vector<DeletedRange> ranges,
                                           int64_t writer_lease_id) {
    std::ranges::copy(ListDeletedRanges(segment), std::back_inserter(ranges));
    std::ranges::sort(ranges, {}, &DeletedRange::begin);

    proto::DeletionVector vector;
    vector.set_content_key(GenerateSegmentKey(writer_lease_id));
    uint64_t encoded_end = 0;
    uint64_t row_group_end = 0;
    for (const DeletedRange& range : ranges) {
        if (range.end > segment.row_count()) {
            throw Error(ErrorCode::kCorruptObject, "object_key={} has a row at index {}, but row_count={}",
                        segment.object_key(), range.end - 1, segment.row_count());
        }
        for (uint64_t begin = std::max(range.begin, encoded_end); begin < range.end; begin = encoded_end) {
            while (begin >= row_group_end) {
                encoded_end = row_group_end;
                row_group_end += segment.row_group_row_counts(vector.row_groups_size());
                vector.add_row_groups();
            }
            auto& run_lengths = *vector.mutable_row_groups()->rbegin()->mutable_run_lengths();
            if (run_lengths.empty() || begin > encoded_end) {
                run_lengths.Add(begin - encoded_end);
                run_lengths.Add(0);
            }
            encoded_end = std::min(range.end, row_group_end);
            *run_lengths.rbegin() += encoded_end - begin;
            vector.set_row_count(vector.row_count() + encoded_end - begin);
        }
    }
    return vector;
}

}  // namespace splitplan
