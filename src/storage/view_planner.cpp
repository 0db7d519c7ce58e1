#include "storage/view_planner.hpp"

#include <algorithm>
#include <map>

namespace splitplan {
namespace {

constexpr uint64_t kMaxBuildBytes = uint64_t{1} << 30;
constexpr size_t kMaxInputCount = 256;
/// Segments with the same periods are merged up to this size, because equal keys then share a row.
constexpr uint64_t kMaxReducedRowCount = uint64_t{8} << 20;
/// Other segments are merged only to fill a row group, because wider ranges prune less.
constexpr uint64_t kMaxConcatenatedRowCount = uint64_t{1} << 20;
constexpr uint64_t kMaxMergeBytes = uint64_t{192} << 20;
/// A larger segment is rewritten only together with half as many other rows, which bounds the rewrites of a row.
constexpr uint64_t kSmallSegmentRowCount = uint64_t{64} << 10;
/// Bounds the base rows that one correction uncovers, unless one partition or period has more.
constexpr uint64_t kMaxLinkedBaseRowCount = uint64_t{2} << 30;

/// Disjoint sets of parts that compaction can unite, because they cover common partitions.
class LinkedParts {
public:
    explicit LinkedParts(const SegmentList& parts) {
        std::map<std::string_view, size_t> part_by_partition;
        for (const proto::Segment& entry : parts) {
            const size_t part_index = parents_.size();
            parents_.push_back(part_index);
            base_row_counts_.push_back(entry.view_part().base_row_count());
            for (const auto& range : entry.view_part().base_segments()) {
                LinkParts(part_by_partition.emplace(range.partition_value(), part_index).first->second, part_index);
            }
        }
    }

    bool CanLinkParts(size_t left, size_t right) {
        return FindRoot(left) == FindRoot(right) ||
               base_row_counts_[FindRoot(left)] + base_row_counts_[FindRoot(right)] <= kMaxLinkedBaseRowCount;
    }

    void LinkParts(size_t left, size_t right) {
        if (const size_t root = FindRoot(left), child = FindRoot(right); root != child) {
            parents_[child] = root;
            base_row_counts_[root] += base_row_counts_[child];
        }
    }

private:
    size_t FindRoot(size_t index) {
        while (parents_[index] != index) {
            index = parents_[index] = parents_[parents_[index]];
        }
        return index;
    }

    std::vector<size_t> parents_;
    std::vector<uint64_t> base_row_counts_;  ///< At a root, the sum over its set.
};

struct Candidate {
    const proto::Segment* segment = nullptr;
    size_t part_index = 0;
    std::optional<std::pair<int64_t, int64_t>> periods;
    std::string_view partition_value;  ///< Of the first base segment of the part.

    /// Segments that were built in turn from one sorted run have neighboring keys.
    [[nodiscard]] auto GetSortKey() const {
        return std::tuple(periods, partition_value.size(), partition_value, segment->segment_id());
    }
};

std::vector<Candidate> ListCandidates(const ViewLayout& layout) {
    std::map<uint64_t, Candidate> by_segment_id;
    for (size_t part_index = 0; const proto::Segment& entry : layout.parts) {
        for (const auto& range : entry.view_part().view_segments()) {
            for (uint64_t id = range.first_segment_id(); id <= range.last_segment_id(); ++id) {
                by_segment_id[id] = {.part_index = part_index,
                                     .partition_value = entry.view_part().base_segments(0).partition_value()};
            }
        }
        ++part_index;
    }
    std::vector<Candidate> candidates;
    for (const proto::Segment& segment : layout.segments) {
        Candidate& candidate = candidates.emplace_back(by_segment_id.at(segment.segment_id()));
        candidate.segment = &segment;
        candidate.periods = layout.find_periods(segment);
    }
    std::ranges::sort(candidates, {}, &Candidate::GetSortKey);
    return candidates;
}

/// Adds `group` without the segments that outweigh the others, if two or more remain.
void AddBalancedGroup(std::vector<proto::Segment> group, uint64_t row_count, SegmentGroups& groups) {
    std::ranges::stable_sort(group, {}, &proto::Segment::row_count);
    while (!group.empty() && group.back().row_count() > std::max(kSmallSegmentRowCount, row_count * 2 / 3)) {
        row_count -= group.back().row_count();
        group.pop_back();
    }
    if (group.size() >= 2) {
        groups.push_back(std::move(group));
    }
}

void GroupNeighbors(std::span<const Candidate> candidates, uint64_t max_row_count, LinkedParts& links,
                    SegmentGroups& groups) {
    std::vector<proto::Segment> group;
    const Candidate* previous = nullptr;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    for (const Candidate& candidate : candidates) {
        const proto::Segment& segment = *candidate.segment;
        if (segment.row_count() > max_row_count / 2 || segment.byte_count() > kMaxMergeBytes / 2) {
            continue;
        }
        const bool continues_period = previous != nullptr && candidate.periods &&
                                      candidate.periods == previous->periods &&
                                      candidate.periods->first == candidate.periods->second;
        if (previous != nullptr && group.size() < kMaxInputCount && row_count + segment.row_count() <= max_row_count &&
            byte_count + segment.byte_count() <= kMaxMergeBytes &&
            (continues_period || links.CanLinkParts(previous->part_index, candidate.part_index))) {
            links.LinkParts(previous->part_index, candidate.part_index);
        } else {
            AddBalancedGroup(std::exchange(group, {}), std::exchange(row_count, 0), groups);
            byte_count = 0;
        }
        group.push_back(segment);
        row_count += segment.row_count();
        byte_count += segment.byte_count();
        previous = &candidate;
    }
    AddBalancedGroup(std::move(group), row_count, groups);
}

}  // namespace

SegmentGroups PlanViewBuilds(std::vector<proto::Segment> segments, uint64_t table_row_count) {
    // A task for each partition of a small table would consist of its fixed cost.
    const bool mixes_partitions = table_row_count <= kMaxViewBuildRowCount;
    SegmentGroups groups;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    for (proto::Segment& segment : segments) {
        row_count += segment.row_count();
        byte_count += segment.byte_count();
        if (groups.empty() || groups.back().size() == kMaxInputCount || row_count > kMaxViewBuildRowCount ||
            byte_count > kMaxBuildBytes ||
            (groups.back().back().partition_value() != segment.partition_value() &&
             (!mixes_partitions || row_count > kMaxConcatenatedRowCount))) {
            groups.emplace_back();
            row_count = segment.row_count();
            byte_count = segment.byte_count();
        }
        groups.back().push_back(std::move(segment));
    }
    return groups;
}

SegmentGroups PlanViewMerges(const ViewLayout& layout) {
    const std::vector<Candidate> candidates = ListCandidates(layout);
    LinkedParts links(layout.parts);
    SegmentGroups groups;
    for (auto begin = candidates.begin(); layout.merges_rows && begin != candidates.end();) {
        const auto end = std::ranges::upper_bound(begin, candidates.end(), begin->periods, {}, &Candidate::periods);
        GroupNeighbors({begin, end}, kMaxReducedRowCount, links, groups);
        begin = end;
    }
    if (groups.empty()) {
        GroupNeighbors(candidates, kMaxConcatenatedRowCount, links, groups);
    }
    return groups;
}

}  // namespace splitplan
