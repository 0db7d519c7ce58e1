#include "storage/segment_tree.hpp"

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "storage/column_ranges.hpp"
#include "storage/damage_reports.hpp"
#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

/// Not part of the format: readers accept nodes of any size.
constexpr int kMaxNodeEntries = 32;

using SortKey = std::tuple<size_t, std::string_view, uint64_t>;

/// Comparing lengths first puts non-negative integers, as well as ISO dates, in their natural order.
SortKey MakeSortKey(std::string_view partition_value, uint64_t segment_id) {
    return {partition_value.size(), partition_value, segment_id};
}

SortKey GetSegmentKey(const proto::Segment& segment) {
    return MakeSortKey(segment.partition_value(), segment.segment_id());
}

SortKey GetEditKey(const TreeEdit& edit) { return GetSegmentKey(*edit.segment); }

proto::NodeReference SummarizeSegment(const proto::Segment& segment) {
    proto::NodeReference summary;
    summary.set_first_partition_value(segment.partition_value());
    summary.set_first_segment_id(segment.segment_id());
    summary.set_segment_count(1);
    summary.set_row_count(CountLiveRows(segment));
    summary.set_deleted_row_count(segment.deletion_vector().row_count());
    summary.set_min_segment_row_count(segment.row_count());
    summary.set_min_segment_byte_count(segment.byte_count());
    return summary;
}

void AddToSummary(proto::NodeReference& summary, const proto::NodeReference& entry, const ColumnRanges& ranges) {
    if (summary.segment_count() == 0) {
        summary.set_first_partition_value(entry.first_partition_value());
        summary.set_first_segment_id(entry.first_segment_id());
        summary.set_min_segment_row_count(UINT64_MAX);
        summary.set_min_segment_byte_count(UINT64_MAX);
        *summary.mutable_column_ranges() = ranges;
    }
    summary.set_segment_count(summary.segment_count() + entry.segment_count());
    summary.set_row_count(summary.row_count() + entry.row_count());
    summary.set_deleted_row_count(summary.deleted_row_count() + entry.deleted_row_count());
    summary.set_min_segment_row_count(std::min(summary.min_segment_row_count(), entry.min_segment_row_count()));
    summary.set_min_segment_byte_count(std::min(summary.min_segment_byte_count(), entry.min_segment_byte_count()));
    WidenRanges(*summary.mutable_column_ranges(), ranges);
}

proto::NodeReference StoreNode(const proto::TreeNode& node, ManifestBuilder& builder) {
    proto::NodeReference reference = builder.AddNode(node);
    for (const auto& segment : node.segments()) {
        AddToSummary(reference, SummarizeSegment(segment), segment.column_ranges());
    }
    for (const auto& child : node.children()) {
        AddToSummary(reference, child, child.column_ranges());
    }
    return reference;
}

/// Stores any number of `entries` as the fewest nodes of equal size, and appends those to the children of `parent`.
void StoreEntries(proto::TreeNode entries, ManifestBuilder& builder, proto::TreeNode& parent) {
    const int64_t entry_count = entries.segments_size() + entries.children_size();
    const int64_t node_count = (entry_count + kMaxNodeEntries - 1) / kMaxNodeEntries;
    int entry_index = 0;
    for (int64_t node_index = 0; node_index < node_count; ++node_index) {
        proto::TreeNode node;
        for (; entry_index < entry_count * (node_index + 1) / node_count; ++entry_index) {
            if (entries.children().empty()) {
                *node.add_segments() = std::move(*entries.mutable_segments(entry_index));
            } else {
                *node.add_children() = std::move(*entries.mutable_children(entry_index));
            }
        }
        *parent.add_children() = StoreNode(node, builder);
    }
}

proto::TreeNode EditLeaf(const proto::TreeNode& leaf, std::span<const TreeEdit> edits) {
    proto::TreeNode entries;
    auto next = leaf.segments().begin();
    const auto end = leaf.segments().end();
    for (const TreeEdit& edit : edits) {
        for (; next != end && GetSegmentKey(*next) < GetEditKey(edit); ++next) {
            *entries.add_segments() = *next;
        }
        if (!edit.is_removal && edit.deletion_vector == nullptr && !edit.clears_sort_order) {
            *entries.add_segments() = *edit.segment;
            continue;
        }
        if (next == end || GetContentId(*next) != GetContentId(*edit.segment)) {
            throw Error(ErrorCode::kCommitConflict,
                        "a concurrent commit removed object_key={} or deleted rows from it; repeat the operation",
                        edit.segment->object_key());
        }
        if (!edit.is_removal) {
            proto::Segment& updated = *entries.add_segments() = *next;
            if (edit.deletion_vector != nullptr) {
                *updated.mutable_deletion_vector() = *edit.deletion_vector;
            }
            if (edit.clears_sort_order) {
                updated.mutable_run()->clear_cluster_column_ids();
            }
        }
        ++next;
    }
    entries.mutable_segments()->Add(next, end);
    return entries;
}

/// Returns the node's entries after the sorted `edits`. Empty nodes are dropped; underfull ones are not merged, which
/// keeps the height logarithmic in the number of insertions.
proto::TreeNode EditNode(ManifestStore& manifests, const proto::NodeReference& reference,
                         std::span<const TreeEdit> edits, ManifestBuilder& builder) {
    if (reference.segment_count() == 0) {
        return EditLeaf({}, edits);
    }
    const NodePointer node = manifests.ReadNodes({&reference}).front();
    if (node->children().empty()) {
        return EditLeaf(*node, edits);
    }
    proto::TreeNode entries;
    for (int index = 0; index < node->children_size(); ++index) {
        auto end = edits.end();
        if (index + 1 < node->children_size()) {
            const auto& sibling = node->children(index + 1);
            const SortKey sibling_key = MakeSortKey(sibling.first_partition_value(), sibling.first_segment_id());
            end = std::ranges::lower_bound(edits, sibling_key, {}, GetEditKey);
        }
        if (end == edits.begin()) {
            *entries.add_children() = node->children(index);
        } else {
            StoreEntries(EditNode(manifests, node->children(index), {edits.begin(), end}, builder), builder, entries);
        }
        edits = {end, edits.end()};
    }
    return entries;
}

std::vector<NodePointer> ReadVisitedNodes(ManifestStore& manifests,
                                          const std::vector<const proto::NodeReference*>& references,
                                          const TreeVisitor& visitor) {
    try {
        return manifests.ReadNodes(references, visitor.cache_policy);
    } catch (const Error& error) {
        if (!visitor.skips_lost_nodes || !IsDataLoss(error)) {
            throw;
        }
    }
    std::vector<NodePointer> nodes;
    if (references.size() > 1) {
        for (const proto::NodeReference* reference : references) {
            std::ranges::move(ReadVisitedNodes(manifests, {reference}, visitor), std::back_inserter(nodes));
        }
    }
    return nodes;
}

/// Calls `visit_node` for each of `references` that `visitor` enters, and then for its descendants.
void VisitNodes(ManifestStore& manifests, std::vector<const proto::NodeReference*> references,
                const TreeVisitor& visitor, const std::function<void(const NodePointer&)>& visit_node) {
    std::erase_if(references, [&](const proto::NodeReference* reference) {
        return reference->segment_count() == 0 || !visitor.enter_node(*reference);
    });
    for (const NodePointer& node : ReadVisitedNodes(manifests, references, visitor)) {
        visit_node(node);
        VisitNodes(manifests, {node->children().pointer_begin(), node->children().pointer_end()}, visitor, visit_node);
    }
}

void CollectSegments(ManifestStore& manifests, const proto::NodeReference& reference, const SortKey& first_key,
                     const SortKey& last_key, std::vector<proto::Segment>& segments) {
    if (reference.segment_count() == 0) {
        return;
    }
    const NodePointer node = manifests.ReadNodes({&reference}).front();
    std::ranges::copy_if(node->segments(), std::back_inserter(segments), [&](const proto::Segment& segment) {
        return first_key <= GetSegmentKey(segment) && GetSegmentKey(segment) <= last_key;
    });
    const auto get_first_key = [&](int index) {
        return MakeSortKey(node->children(index).first_partition_value(), node->children(index).first_segment_id());
    };
    for (int index = 0; index < node->children_size() && get_first_key(index) <= last_key; ++index) {
        if (index + 1 == node->children_size() || first_key < get_first_key(index + 1)) {
            CollectSegments(manifests, node->children(index), first_key, last_key, segments);
        }
    }
}

}  // namespace

std::vector<proto::Segment> FindSegmentsById(ManifestStore& manifests, const proto::NodeReference& root,
                                             const SegmentIdRanges& ranges) {
    std::vector<proto::Segment> segments;
    for (const auto& range : ranges) {
        CollectSegments(manifests, root, MakeSortKey(range.partition_value(), range.first_segment_id()),
                        MakeSortKey(range.partition_value(), range.last_segment_id()), segments);
    }
    return segments;
}

void VisitTree(ManifestStore& manifests, const proto::NodeReference& root, const TreeVisitor& visitor) {
    VisitNodes(manifests, {&root}, visitor, [&](const NodePointer& node) {
        std::ranges::for_each(node->segments(), std::ref(visitor.visit_segment));
    });
}

SegmentList SearchTree(ManifestStore& manifests, const proto::NodeReference& root,
                       std::span<const proto::ColumnRange> ranges) {
    SegmentList segments;
    SearchSubtrees(
        manifests, {&root}, [&](const ColumnRanges& statistics) { return OverlapsRanges(statistics, ranges); },
        segments);
    return segments;
}

void SearchSubtrees(ManifestStore& manifests, std::vector<const proto::NodeReference*> subtrees,
                    const StatisticsFilter& filter, SegmentList& segments) {
    const auto enter_node = [&](const proto::NodeReference& node) { return filter(node.column_ranges()); };
    VisitNodes(manifests, std::move(subtrees), {.enter_node = enter_node}, [&](const NodePointer& node) {
        const std::shared_ptr<const void> owner = node;
        for (const proto::Segment& segment : node->segments()) {
            if (filter(segment.column_ranges())) {
                segments.AddSegment(segment, owner);
            }
        }
    });
}

proto::NodeReference UpdateTree(ManifestStore& manifests, const proto::NodeReference& root, std::vector<TreeEdit> edits,
                                ManifestBuilder& builder) {
    if (edits.empty()) {
        return root;
    }
    std::ranges::sort(edits, {}, GetEditKey);
    proto::TreeNode entries = EditNode(manifests, root, edits, builder);
    while (!entries.segments().empty() || entries.children_size() > 1) {
        proto::TreeNode parent;
        StoreEntries(std::move(entries), builder, parent);
        entries = std::move(parent);
    }
    return entries.children().empty() ? proto::NodeReference() : entries.children(0);
}

}  // namespace splitplan
