// The edits that one commit makes to the trees of one materialized view.
#pragma once

#include <list>
#include <map>
#include <set>

#include "storage/segment_tree.hpp"

namespace splitplan {

/// Keeps every base segment either uncovered or in exactly one part, whose segments hold the view's rows for the live
/// rows of its base segments. Reads only the parts that it changes. Not thread-safe.
class ViewEditor {
public:
    /// `base_root` is the tree of the base table before the commit.
    ViewEditor(ManifestStore& manifests, proto::ViewState& view, const proto::NodeReference& base_root)
        : manifests_(manifests), view_(view), base_root_(base_root) {}

    bool IsCovered(const proto::Segment& base_segment) {
        return OpenPart(&Part::base_segments, base_segment.segment_id()) != open_parts_.end();
    }

    void AddBaseSegment(const proto::Segment& segment);
    /// Both discard the part that covers `segment`, unless TryCorrectPart has removed the deleted rows from it. Call
    /// them for those segments last.
    void RemoveBaseSegment(const proto::Segment& segment);
    void DeleteBaseRows(const proto::Segment& segment, const proto::DeletionVector& deletion_vector);
    /// Removes `inputs`, whose rows the added base segments `outputs` hold. If parts cover all inputs, their union
    /// becomes the part of the outputs.
    void ReplaceBaseSegments(std::span<const proto::Segment* const> inputs,
                             std::span<const proto::Segment* const> outputs);

    /// Returns false, and changes nothing, if one of `base_segments` is covered, removed or has other rows.
    bool TryAddPart(std::span<const proto::Segment> base_segments, std::span<const proto::Segment> view_segments);
    /// Replaces view segments and unites their parts. Returns false, and changes nothing, if an input is absent.
    bool TryMergeSegments(std::span<const proto::Segment> inputs, std::span<const proto::Segment> outputs);
    /// Replaces the view segments `inputs` of the part that covers `base_segments`, unless `outputs` are the same.
    /// Returns false, and changes nothing, unless one part has all of `inputs` and `base_segments`.
    bool TryCorrectPart(std::span<const proto::Segment> base_segments, std::span<const proto::Segment> inputs,
                        std::span<const proto::Segment> outputs);
    [[nodiscard]] bool IsCorrected(const proto::Segment& base_segment) const {
        return corrected_segment_ids_.contains(base_segment.segment_id());
    }
    /// Discards the part that holds `view_segment`, if one does.
    void DiscardSegment(const proto::Segment& view_segment);

    /// Updates the roots of the view. It must be the last call.
    void StoreTrees(ManifestBuilder& builder);

private:
    using PartitionsBySegmentId = std::map<uint64_t, std::string>;

    struct Part {
        PartitionsBySegmentId base_segments;
        PartitionsBySegmentId view_segments;
        uint64_t base_row_count = 0;
    };
    using PartIterator = std::list<Part>::iterator;

    /// The pending edits of one tree, by segment_id.
    struct TreeChanges {
        std::map<uint64_t, proto::Segment> additions;
        std::map<uint64_t, proto::Segment> removals;
        std::vector<TreeEdit> updates;

        void AddSegment(const proto::Segment& segment);
        void RemoveSegment(const proto::Segment& segment);
        [[nodiscard]] std::vector<TreeEdit> ListEdits() const;
    };

    bool ContainsSegment(const proto::NodeReference& root, const TreeChanges& changes, const proto::Segment& segment);
    /// Returns the part whose `member` has `segment_id`, or the end of open_parts_.
    PartIterator OpenPart(PartitionsBySegmentId Part::* member, uint64_t segment_id);
    /// Moves `source` into `target`, unless they are the same part.
    void UniteParts(PartIterator target, PartIterator source);
    void DiscardPart(PartIterator part);
    void CoverBaseSegment(Part& part, const proto::Segment& segment);
    void AddViewSegments(Part& part, std::span<const proto::Segment> segments);

    ManifestStore& manifests_;
    proto::ViewState& view_;
    const proto::NodeReference& base_root_;
    std::map<uint64_t, proto::Segment> new_base_segments_;
    std::set<uint64_t> corrected_segment_ids_;
    std::list<Part> open_parts_;  ///< New parts, and those that were removed from the tree to be changed.
    TreeChanges segment_changes_;
    TreeChanges uncovered_changes_;
    TreeChanges part_changes_;
};

}  // namespace splitplan
