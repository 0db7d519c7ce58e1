#include "storage/table_layout.hpp"

#include <algorithm>
#include <map>

#include "storage/deletion_vector.hpp"

namespace splitplan {
namespace {

/// A smaller part is worth merging even if it overlaps no other.
constexpr uint64_t kMinChainedRowGroupCount = 4;

void ExtendRun(RunSummary& run, const RunSummary& part) {
    run.first_segment_id = std::min(run.first_segment_id, part.first_segment_id);
    run.first_arrival_id = std::min(run.first_arrival_id, part.first_arrival_id);
    run.last_arrival_id = std::max(run.last_arrival_id, part.last_arrival_id);
    run.segment_count += part.segment_count;
    run.row_count += part.row_count;
    run.deleted_row_count += part.deleted_row_count;
    run.byte_count += part.byte_count;
    run.buffered_byte_count = std::max(run.buffered_byte_count, part.buffered_byte_count);
}

}  // namespace

bool IsSorted(const proto::Segment& segment, const proto::TableSchema& table) {
    const proto::RunMembership& run = segment.run();
    return !table.cluster_column_ids().empty() &&
           std::ranges::equal(run.cluster_column_ids(), table.cluster_column_ids()) && run.key_bounds_size() > 1 &&
           run.key_bounds_size() == segment.row_group_row_counts_size() + 1;
}

std::set<uint64_t> CollectSegmentIds(const SegmentGroup& segments) {
    std::set<uint64_t> segment_ids;
    for (const proto::Segment& segment : segments) {
        segment_ids.insert(segment.segment_id());
    }
    return segment_ids;
}

TableLayout::TableLayout(ManifestStore& manifests, proto::TableState table, const TableLayout* previous)
    : manifests_(manifests), table_(std::move(table)) {
    if (table_.root().segment_count() == 0) {
        return;
    }
    const bool has_same_key = previous != nullptr && std::ranges::equal(previous->table_.schema().cluster_column_ids(),
                                                                        table_.schema().cluster_column_ids());
    proto::TreeNode root_parent;
    *root_parent.add_children() = table_.root();
    NodeSummary summary;
    SummarizeEntries(root_parent, has_same_key ? previous->nodes_ : nodes_, summary);
    std::vector<RunPart> parts;
    AddNode(summary.children.front(), parts);
    for (auto begin = parts.begin(); begin != parts.end();) {
        const auto end = std::find_if(
            begin, parts.end(), [&](const RunPart& part) { return part.partition_value != begin->partition_value; });
        AddPartition({std::exchange(begin, end), end});
    }
}

void TableLayout::AppendPart(RunPart part, std::vector<RunPart>& parts) {
    RunPart* last = parts.empty() ? nullptr : &parts.back();
    if (last == nullptr || !last->summary.is_sorted || !part.summary.is_sorted || last->run_id != part.run_id ||
        last->partition_value != part.partition_value ||
        last->summary.first_segment_id + last->summary.segment_count != part.summary.first_segment_id) {
        parts.push_back(std::move(part));
        return;
    }
    ExtendRun(last->summary, part.summary);
    last->row_group_count += part.row_group_count;
    last->inner_last_key = std::move(part.inner_last_key);
    if (last->leaves.back() != part.leaves.front()) {
        last->leaves.push_back(part.leaves.front());
    }
}

TableLayout::RunPart TableLayout::SummarizeSegment(const proto::Segment& segment,
                                                   const proto::NodeReference& leaf) const {
    const uint64_t segment_id = segment.segment_id();
    const auto resolve_arrival_id = [&](uint64_t id) { return id == 0 ? segment_id : std::min(id, segment_id); };
    const int row_group_count = segment.row_group_row_counts_size();
    RunPart part{.partition_value = segment.partition_value(),
                 .run_id = segment.run().run_id(),
                 .summary = {.first_segment_id = segment_id,
                             .first_arrival_id = resolve_arrival_id(segment.run().first_arrival_id()),
                             .last_arrival_id = resolve_arrival_id(segment.run().last_arrival_id()),
                             .segment_count = 1,
                             .row_count = segment.row_count(),
                             .deleted_row_count = segment.row_count() - CountLiveRows(segment),
                             .byte_count = segment.byte_count(),
                             .buffered_byte_count = segment.byte_count(),
                             .is_sorted = IsSorted(segment, table_.schema())},
                 .row_group_count = static_cast<uint64_t>(row_group_count),
                 .leaves = {&leaf}};
    if (part.summary.is_sorted) {
        part.summary.buffered_byte_count /= part.row_group_count;
        part.inner_first_key = segment.run().key_bounds(1);
        part.inner_last_key = segment.run().key_bounds(row_group_count - 1);
    }
    return part;
}

void TableLayout::SummarizeEntries(const proto::TreeNode& node, const NodeSummaries& known_nodes,
                                   NodeSummary& summary) const {
    for (const proto::Segment& segment : node.segments()) {
        AppendPart(SummarizeSegment(segment, summary.reference), summary.parts);
    }
    // A later manifest can store an identical node, and the collection then deletes the earlier copy.
    const auto is_known = [&](const proto::NodeReference* reference) {
        const auto known_node = known_nodes.find(reference->digest());
        return known_node != known_nodes.end() &&
               known_node->second->reference.manifest_key() == reference->manifest_key();
    };
    std::vector<const proto::NodeReference*> references(node.children().pointer_begin(), node.children().pointer_end());
    std::erase_if(references, is_known);
    const std::vector<NodePointer> new_nodes = manifests_.ReadNodes(references, CachePolicy::kBypass);
    for (auto new_node = new_nodes.begin(); const proto::NodeReference& reference : node.children()) {
        if (is_known(&reference)) {
            summary.children.push_back(known_nodes.at(reference.digest()));
            continue;
        }
        const auto child = std::make_shared<NodeSummary>();
        child->reference.set_manifest_key(reference.manifest_key());
        child->reference.set_offset(reference.offset());
        child->reference.set_byte_count(reference.byte_count());
        child->reference.set_digest(reference.digest());
        SummarizeEntries(**new_node++, known_nodes, *child);
        summary.children.push_back(child);
    }
}

void TableLayout::AddNode(const std::shared_ptr<const NodeSummary>& node, std::vector<RunPart>& parts) {
    nodes_.emplace(node->reference.digest(), node);
    for (const auto& child : node->children) {
        AddNode(child, parts);
    }
    for (const RunPart& part : node->parts) {
        AppendPart(part, parts);
    }
}

void TableLayout::AddPartition(std::span<RunPart> parts) {
    std::vector<RunSummary>& runs = partitions_.emplace_back(parts.front().partition_value).runs;
    std::ranges::stable_sort(parts, {}, &RunPart::inner_first_key);
    std::vector<std::vector<RunPart>> chains;
    std::multimap<std::string, size_t> chain_indexes;  // By the inner_last_key of the chain's last part.
    for (RunPart& part : parts) {
        size_t chain_index = chains.size();
        if (part.summary.is_sorted && part.row_group_count >= kMinChainedRowGroupCount) {
            if (const auto next = chain_indexes.upper_bound(part.inner_first_key); next != chain_indexes.begin()) {
                chain_index = chain_indexes.extract(std::prev(next)).mapped();
            }
            chain_indexes.emplace(part.inner_last_key, chain_index);
        }
        (chain_index < chains.size() ? chains[chain_index] : chains.emplace_back()).push_back(std::move(part));
    }
    for (std::vector<RunPart>& chain : chains) {
        RunSummary& run = runs.emplace_back(chain.front().summary);
        for (const RunPart& part : std::span(chain).subspan(1)) {
            ExtendRun(run, part.summary);
        }
        parts_.emplace(run.first_segment_id, std::move(chain));
    }
    std::ranges::sort(runs, {}, &RunSummary::last_arrival_id);
}

SegmentGroup TableLayout::ListSegments(const std::vector<RunSummary>& runs) const {
    SegmentGroup segments;
    for (const RunSummary& run : runs) {
        for (const RunPart& part : parts_.at(run.first_segment_id)) {
            for (const NodePointer& leaf : manifests_.ReadNodes(part.leaves)) {
                std::ranges::copy_if(leaf->segments(), std::back_inserter(segments), [&](const auto& segment) {
                    return segment.segment_id() - part.summary.first_segment_id < part.summary.segment_count;
                });
            }
        }
    }
    return segments;
}

bool TableLayout::ContainsAnySegment(const RunSummary& run, const std::set<uint64_t>& segment_ids) const {
    return std::ranges::any_of(parts_.at(run.first_segment_id), [&](const RunPart& part) {
        const auto id = segment_ids.lower_bound(part.summary.first_segment_id);
        return id != segment_ids.end() && *id - part.summary.first_segment_id < part.summary.segment_count;
    });
}

}  // namespace splitplan
