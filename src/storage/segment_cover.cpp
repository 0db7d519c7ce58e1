#include "storage/segment_cover.hpp"

#include "storage/deletion_vector.hpp"
#include "storage/segment_tree.hpp"

namespace splitplan {

SegmentCover::SegmentCover(SegmentList segments, TreeSize tree_size)
    : segments_(std::move(segments)), tree_size_(tree_size) {
    CountEntries();
}

SegmentCover::SegmentCover(ManifestStore& manifests, const proto::NodeReference& root,
                           std::vector<proto::ColumnRange> ranges, size_t max_node_count)
    : filter_(
          [ranges = std::move(ranges)](const ColumnRanges& statistics) { return OverlapsRanges(statistics, ranges); }),
      manifests_(&manifests),
      tree_size_{.row_count = root.row_count(), .segment_count = root.segment_count()} {
    const auto add_subtree = [&](const proto::NodeReference& subtree) {
        if (subtree.segment_count() > 0 && filter_(subtree.column_ranges())) {
            subtrees_.push_back(&subtree);
        }
    };
    add_subtree(root);
    while (!subtrees_.empty() && subtrees_.size() <= max_node_count) {
        subtree_owners_ = manifests.ReadNodes(std::exchange(subtrees_, {}));
        for (const NodePointer& node : subtree_owners_) {
            std::ranges::for_each(node->children(), add_subtree);
            const std::shared_ptr<const void> owner = node;
            for (const proto::Segment& segment : node->segments()) {
                if (filter_(segment.column_ranges())) {
                    segments_.AddSegment(segment, owner);
                }
            }
        }
    }
    CountEntries();
}

void SegmentCover::AddFilter(StatisticsFilter filter) {
    segments_.RemoveSegments([&](const proto::Segment& segment) { return !filter(segment.column_ranges()); });
    std::erase_if(subtrees_, [&](const proto::NodeReference* subtree) { return !filter(subtree->column_ranges()); });
    filter_ = [first = std::move(filter_), second = std::move(filter)](const ColumnRanges& statistics) {
        return first(statistics) && second(statistics);
    };
    CountEntries();
}

void SegmentCover::CountEntries() {
    segment_count_ = segments_.size();
    row_count_ = 0;
    VisitEntries([&](const auto& entry) { row_count_ += CountLiveRows(entry); });
    for (const proto::NodeReference* subtree : subtrees_) {
        segment_count_ += subtree->segment_count();
    }
}

void SegmentCover::AddSegment(const proto::Segment& segment, const std::shared_ptr<const void>& owner) {
    segments_.AddSegment(segment, owner);
    ++segment_count_;
    row_count_ += CountLiveRows(segment);
}

SegmentList SegmentCover::ReadAllSegments() const { return SegmentCursor(*this).ReadBatch(UINT64_MAX); }

SegmentList SegmentCursor::ReadBatch(uint64_t min_segment_count) {
    SegmentList segments;
    for (; segments.size() < min_segment_count && examined_count_ < cover_->segments_.size(); ++examined_count_) {
        segments.AddSegment(cover_->segments_.begin()[static_cast<int64_t>(examined_count_)], /*owner=*/nullptr);
    }
    while (segments.size() < min_segment_count && !IsAtEnd()) {
        std::vector<const proto::NodeReference*> subtrees;
        for (uint64_t count = segments.size(); count < min_segment_count && !IsAtEnd();) {
            subtrees.push_back(cover_->subtrees_[subtree_index_++]);
            count += subtrees.back()->segment_count();
            examined_count_ += subtrees.back()->segment_count();
        }
        SearchSubtrees(*cover_->manifests_, std::move(subtrees), cover_->filter_, segments);
    }
    return segments;
}

}  // namespace splitplan
