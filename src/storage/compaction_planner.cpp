#include "storage/compaction_planner.hpp"

#include <algorithm>
#include <map>

#include "storage/segment_tree.hpp"

namespace splitplan {
namespace {

/// A tiered merge's output has at least this multiple of the rows of its largest input.
constexpr uint64_t kMinGrowthFactor = 3;
/// A partition is idle once the table has received this many later segments for each partition that could be merged.
/// The product keeps a writer that appends to thousands of partitions in turn from making all of them idle.
constexpr uint64_t kIdleSegmentCountPerPartition = 32;

using Partitions = std::map<std::string, std::vector<proto::Segment>>;

bool IsFinalSize(uint64_t row_count, uint64_t byte_count, const CompactionPolicy& policy) {
    return row_count > policy.max_row_count / 2 || byte_count > policy.max_byte_count / 2;
}

/// A tiered merge cannot multiply a larger segment within the limits.
bool IsMergeCandidate(uint64_t row_count, uint64_t byte_count, const CompactionPolicy& policy) {
    return policy.is_full ? !IsFinalSize(row_count, byte_count, policy)
                          : row_count <= policy.max_row_count / kMinGrowthFactor &&
                                byte_count <= policy.max_byte_count / kMinGrowthFactor;
}

/// Returns the length of the longest prefix of `segments` that is worth merging, or 0.
size_t FindMergeLength(std::span<const proto::Segment> segments, const CompactionPolicy& policy, bool is_idle) {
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
        const bool is_tier = (length >= policy.tier_segment_count || IsFinalSize(row_count, byte_count, policy)) &&
                             row_count >= kMinGrowthFactor * max_row_count;
        const bool is_idle_merge = is_idle && row_count <= (length - 1) * policy.idle_row_count_per_segment;
        if (length >= 2 && (policy.is_full || is_tier || is_idle_merge)) {
            merge_length = length;
        }
    }
    return merge_length;
}

/// Merges neighbors in commit order, which keeps the ranges of time-correlated columns narrow.
/// Returns the segments that are in no group.
SegmentGroup GroupNeighbors(std::span<proto::Segment> segments, const CompactionPolicy& policy, bool is_idle,
                            std::vector<SegmentGroup>& groups) {
    SegmentGroup remaining_segments;
    while (!segments.empty()) {
        const size_t merge_length = FindMergeLength(segments, policy, is_idle);
        const auto prefix = segments.first(std::max<size_t>(merge_length, 1));
        std::ranges::move(prefix, std::back_inserter(merge_length > 0 ? groups.emplace_back() : remaining_segments));
        segments = segments.subspan(prefix.size());
    }
    return remaining_segments;
}

/// A merge's output is committed after the segments that arrived during the merge, and separates them from their
/// successors. Segments are therefore also neighbors if only larger ones lie between them.
void PlanPartition(SegmentGroup segments, const CompactionPolicy& policy, bool is_idle,
                   std::vector<SegmentGroup>& groups) {
    segments = GroupNeighbors(segments, policy, is_idle, groups);
    while (segments.size() > policy.tier_segment_count) {
        segments.erase(std::ranges::max_element(segments, {}, &proto::Segment::row_count));
        segments = GroupNeighbors(segments, policy, is_idle, groups);
    }
}

/// Returns the segment_id below which the last segment of an idle partition lies.
uint64_t FindIdleThreshold(const Partitions& partitions) {
    uint64_t last_segment_id = 0;
    uint64_t idle_segment_count = 0;
    for (const auto& [partition_value, segments] : partitions) {
        last_segment_id = std::max(last_segment_id, segments.back().segment_id());
        idle_segment_count += segments.size() > 1 ? kIdleSegmentCountPerPartition : 0;
    }
    return last_segment_id - std::min(last_segment_id, idle_segment_count);
}

}  // namespace

std::vector<SegmentGroup> PlanCompaction(ManifestStore& manifests, const proto::NodeReference& root,
                                         const CompactionPolicy& policy) {
    Partitions partitions;
    const auto enter_node = [&](const proto::NodeReference& node) {
        return IsMergeCandidate(node.min_segment_row_count(), node.min_segment_byte_count(), policy);
    };
    const auto visit_segment = [&](const proto::Segment& segment) {
        if (IsMergeCandidate(segment.row_count(), segment.byte_count(), policy)) {
            partitions[segment.partition_value()].push_back(segment);
        }
    };
    VisitTree(manifests, root, {.enter_node = enter_node, .visit_segment = visit_segment});
    std::vector<SegmentGroup> groups;
    const uint64_t idle_threshold = FindIdleThreshold(partitions);
    for (auto& [partition_value, segments] : partitions) {
        const bool is_idle = segments.back().segment_id() < idle_threshold;
        PlanPartition(std::move(segments), policy, is_idle, groups);
    }
    return groups;
}

}  // namespace splitplan
