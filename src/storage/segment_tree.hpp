// The copy-on-write B+ tree of a table's segments. A reference with segment_count=0 is the empty tree.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "storage/column_ranges.hpp"
#include "storage/manifest_store.hpp"
#include "storage/segment_list.hpp"

namespace splitplan {

struct TreeVisitor {
    /// Returns false to skip the node and its descendants.
    std::function<bool(const proto::NodeReference&)> enter_node = [](const auto& /*node*/) { return true; };
    std::function<void(const proto::Segment&)> visit_segment;
    CachePolicy cache_policy = CachePolicy::kInsert;
    bool skips_lost_nodes = false;  ///< A missing or corrupt node is entered, but causes no error.
};

/// Visits segments by partition, and within a partition in commit order.
void VisitTree(ManifestStore& manifests, const proto::NodeReference& root, const TreeVisitor& visitor);

/// Returns the segments whose statistics overlap all of `ranges`.
SegmentList SearchTree(ManifestStore& manifests, const proto::NodeReference& root,
                       std::span<const proto::ColumnRange> ranges);

using SegmentIdRanges = google::protobuf::RepeatedPtrField<proto::SegmentIdRange>;

/// Returns the segments that the tree has in `ranges`.
std::vector<proto::Segment> FindSegmentsById(ManifestStore& manifests, const proto::NodeReference& root,
                                             const SegmentIdRanges& ranges);

/// Appends the segments of `subtrees` that pass `filter`.
void SearchSubtrees(ManifestStore& manifests, std::vector<const proto::NodeReference*> subtrees,
                    const StatisticsFilter& filter, SegmentList& segments);

struct TreeEdit {
    const proto::Segment* segment = nullptr;
    bool is_removal = false;
    const proto::DeletionVector* deletion_vector = nullptr;  ///< If set, replaces that of `segment` in the tree.
    bool clears_sort_order = false;  ///< Makes `segment`, which the tree has, count as unsorted.
};

/// Adds the changed nodes to `builder` and returns the new root. An inserted segment must have an unused segment_id.
/// Throws COMMIT_CONFLICT if the tree lacks the content id of a removed or updated segment.
proto::NodeReference UpdateTree(ManifestStore& manifests, const proto::NodeReference& root, std::vector<TreeEdit> edits,
                                ManifestBuilder& builder);

}  // namespace splitplan
