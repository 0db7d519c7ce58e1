// The rows that commits have deleted from a segment without rewriting its file.
#pragma once

#include <string>
#include <vector>

#include "proto/manifest.pb.h"

namespace splitplan {

/// The rows from `begin` up to, but excluding, `end`.
struct DeletedRange {
    uint64_t begin = 0;
    uint64_t end = 0;

    bool operator==(const DeletedRange&) const = default;
};

/// Segments with equal content ids have the same rows. Each deletion gives a segment an id that was never used before.
inline const std::string& GetContentId(const proto::Segment& segment) {
    return segment.has_deletion_vector() ? segment.deletion_vector().content_key() : segment.object_key();
}

inline uint64_t CountLiveRows(const proto::Segment& segment) {
    return segment.row_count() - segment.deletion_vector().row_count();
}

inline uint64_t CountLiveRows(const proto::NodeReference& subtree) { return subtree.row_count(); }

/// Adds `row_index` to the last of `ranges` if it follows it, and otherwise as a new range.
inline void AppendDeletedRow(uint64_t row_index, std::vector<DeletedRange>& ranges) {
    if (ranges.empty() || ranges.back().end != row_index) {
        ranges.push_back({.begin = row_index});
    }
    ranges.back().end = row_index + 1;
}

/// `ranges` can overlap, and be in any order.
proto::RowBitmap EncodeRowBitmap(std::vector<DeletedRange> ranges);
std::vector<DeletedRange> DecodeRowBitmap(const proto::RowBitmap& bitmap);

/// Returns true if the live rows of `segment` should be copied to a new file, instead of committing its vector.
bool ShouldRewriteSegment(const proto::Segment& segment);

/// Returns ascending, disjoint ranges of row indexes within one row group.
std::vector<DeletedRange> ListDeletedRanges(const proto::Segment& segment, uint32_t row_group_index);

/// Returns ascending, disjoint ranges of row indexes within the file.
std::vector<DeletedRange> ListDeletedRanges(const proto::Segment& segment);

/// Returns a deletion vector with the deleted rows of `segment` and `ranges`, which are row indexes within the file,
/// in any order. Throws CORRUPT_OBJECT if a range ends after the segment.
proto::DeletionVector ExtendDeletionVector(const proto::Segment& segment, std::vector<DeletedRange> ranges,
                                           int64_t writer_lease_id);

}  // namespace splitplan
