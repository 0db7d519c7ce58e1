#include "storage/compaction_planner.hpp"

#include <algorithm>
#include <map>

#include "storage/segment_tree.hpp"

namespace splitplan {
namespace {

/// A tiered merge's output has at least this multiple of the rows of its largest input.
constexpr uint64_t kMinGrowthFactor = 3;

bool IsFinalSize(uint64_t row_count, uint64_t byte_count, const CompactionPolicy& policy) {
    return row_count > policy.max_row_count / 2 || byte_count > policy.max_byte_count / 2;
}

/// Returns the length of the longest prefix of `segments` that is worth merging, or 0.
size_t FindMergeLength(std::span<const proto::Segment> segments, const CompactionPolicy& policy) {
    size_t merge_length = 0;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    uint64_t max_row_count = 0;
    for (size_t length = 1; length <= std::min(segments.size(), policy.max_input_count); ++length) {
        const proto::Segment& segment = segments[length - 1];
        row_count += segment.row_count();
        byte_count += segment.byte_count();
        max_row_count = std::max(max_row_count, segment.row_count());
        if (row_count > policy.max_row_count || byte_count > policy.max_byte_count) {
            break;
        }
        const bool is_tier = length >= policy.tier_segment_count && row_count >= kMinGrowthFactor * max_row_count;
        if (length >= 2 && (policy.is_full || is_tier || IsFinalSize(row_count, byte_count, policy))) {
            merge_length = length;
        }
    }
    return merge_length;
}

/// Merges only neighbors in commit order, which keeps the ranges of time-correlated columns narrow.
void PlanPartition(std::span<const proto::Segment> segments, const CompactionPolicy& policy,
                   std::vector<SegmentGroup>& groups) {
    while (!segments.empty()) {
        const auto inputs = segments.first(FindMergeLength(segments, policy));
        if (!inputs.empty()) {
            groups.emplace_back(inputs.begin(), inputs.end());
        }
        segments = segments.subspan(std::max<size_t>(inputs.size(), 1));
    }
}

}  // namespace

std::vector<SegmentGroup> PlanCompaction(ManifestStore& manifests, const proto::NodeReference& root,
                                         const CompactionPolicy& policy) {
    std::map<std::string, std::vector<proto::Segment>> partitions;
    const auto enter_node = [&](const proto::NodeReference& node) {
        return !IsFinalSize(node.min_segment_row_count(), node.min_segment_byte_count(), policy);
    };
    const auto visit_segment = [&](const proto::Segment& segment) {
        if (!IsFinalSize(segment.row_count(), segment.byte_count(), policy)) {
            partitions[segment.partition_value()].push_back(segment);
        }
    };
    VisitTree(manifests, root, {.enter_node = enter_node, .visit_segment = visit_segment});
    std::vector<SegmentGroup> groups;
    for (auto& [partition_value, segments] : partitions) {
        PlanPartition(segments, policy, groups);
    }
    return groups;
}

}  // namespace splitplan
