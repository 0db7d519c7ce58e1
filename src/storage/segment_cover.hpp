// The segments of a scan, described in a size that does not grow with the table.
#pragma once

#include "storage/column_ranges.hpp"
#include "storage/manifest_store.hpp"
#include "storage/segment_list.hpp"

namespace splitplan {

/// Of a whole segment tree, without deleted rows.
struct TreeSize {
    uint64_t row_count = 0;
    uint64_t segment_count = 0;
};

/// Holds the matching segments of a small scan. For a large one it holds the subtrees that can contain them, whose
/// statistics bound those of the segments, and whose nodes a SegmentCursor reads on demand. Its snapshot must stay
/// pinned. Concurrent reads are safe.
class SegmentCover {
public:
    SegmentCover() = default;
    SegmentCover(SegmentList segments, TreeSize tree_size = {});  // NOLINT(google-explicit-constructor)
    /// Descends from `root`, a level at a time, while at most `max_node_count` nodes of the level overlap `ranges`.
    SegmentCover(ManifestStore& manifests, const proto::NodeReference& root, std::vector<proto::ColumnRange> ranges,
                 size_t max_node_count);

    /// `owner` must keep `segment` alive.
    void AddSegment(const proto::Segment& segment, const std::shared_ptr<const void>& owner);
    void AddFilter(StatisticsFilter filter);

    /// The counts include all segments of a subtree, so they are upper bounds if there are both subtrees and filters.
    [[nodiscard]] uint64_t GetSegmentCount() const { return segment_count_; }
    [[nodiscard]] uint64_t GetRowCount() const { return row_count_; }
    /// Returns zeros for a cover without a root.
    [[nodiscard]] TreeSize GetTreeSize() const { return tree_size_; }

    /// Calls `visit` with each proto::Segment and proto::NodeReference that the cover consists of. Reads nothing.
    void VisitEntries(const auto& visit) const {
        for (const proto::Segment& segment : segments_) {
            visit(segment);
        }
        for (const proto::NodeReference* subtree : subtrees_) {
            visit(*subtree);
        }
    }
    /// Reads all subtrees, which takes time in proportion to GetSegmentCount. The cover must outlive the result.
    [[nodiscard]] SegmentList ReadAllSegments() const;

private:
    friend class SegmentCursor;

    void CountEntries();

    SegmentList segments_;
    std::vector<const proto::NodeReference*> subtrees_;
    std::vector<NodePointer> subtree_owners_;
    StatisticsFilter filter_;  ///< Set if there are subtrees.
    ManifestStore* manifests_ = nullptr;
    uint64_t segment_count_ = 0;
    uint64_t row_count_ = 0;
    TreeSize tree_size_;
};

/// Divides the segments of a cover into batches, which depend only on the cover. Not thread-safe.
class SegmentCursor {
public:
    /// `cover` must outlive the cursor and the batches.
    explicit SegmentCursor(const SegmentCover& cover) : cover_(&cover) {}

    /// Returns at least `min_segment_count` segments, unless it reaches the end.
    SegmentList ReadBatch(uint64_t min_segment_count);
    [[nodiscard]] bool IsAtEnd() const { return examined_count_ == cover_->segment_count_; }
    /// Scales a count for the batches so far to the whole cover.
    [[nodiscard]] uint64_t ExtrapolateCount(uint64_t count) const {
        return examined_count_ == 0 ? count : count * cover_->segment_count_ / examined_count_;
    }

private:
    const SegmentCover* cover_;
    size_t subtree_index_ = 0;
    uint64_t examined_count_ = 0;
};

}  // namespace splitplan
