#include "storage/view_planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <set>

#include "storage/column_ranges.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMaxBuildBytes = uint64_t{1} << 30;
constexpr size_t kMaxViewInputCount = 256;
constexpr size_t kMaxBuildInputCount = 4096;

struct MergeLimits {
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
};

/// For segments with the same periods and overlapping keys, whose equal keys come to share a row.
constexpr MergeLimits kReductionLimits{.row_count = uint64_t{16} << 20, .byte_count = uint64_t{512} << 20};
/// Other segments are merged only to fill one segment, because wider ranges prune less.
constexpr MergeLimits kConcatenationLimits{.row_count = kViewSegmentRowCount, .byte_count = uint64_t{192} << 20};
/// A reduction is expected to leave at most this share of its rows.
constexpr double kMaxRemainingShare = 0.75;
/// A larger segment is rewritten only together with half as many other rows, which bounds the rewrites of a row.
constexpr uint64_t kSmallSegmentRowCount = uint64_t{64} << 10;

/// Disjoint sets of parts that compaction can unite, because they cover common partitions.
class LinkedParts {
public:
    LinkedParts(const SegmentList& parts, uint64_t max_row_count) : max_row_count_(max_row_count) {
        for (const proto::Segment& entry : parts) {
            const size_t part_index = AddPart(entry.view_part().base_row_count());
            for (const auto& range : entry.view_part().base_segments()) {
                AddPartition(part_index, range.partition_value());
            }
        }
    }

    /// Returns the index of the new part.
    size_t AddPart(uint64_t base_row_count) {
        base_row_counts_.push_back(base_row_count);
        return parents_.emplace_back(parents_.size());
    }

    void AddPartition(size_t part_index, std::string_view partition_value) {
        LinkParts(part_by_partition_.emplace(partition_value, part_index).first->second, part_index);
    }

    bool CanLinkParts(size_t left, size_t right) {
        return FindRoot(left) == FindRoot(right) ||
               base_row_counts_[FindRoot(left)] + base_row_counts_[FindRoot(right)] <= max_row_count_;
    }

    void LinkParts(size_t left, size_t right) {
        if (const size_t root = FindRoot(left), child = FindRoot(right); root != child) {
            parents_[child] = root;
            base_row_counts_[root] += base_row_counts_[child];
        }
    }

    size_t FindRoot(size_t index) {
        while (parents_[index] != index) {
            index = parents_[index] = parents_[parents_[index]];
        }
        return index;
    }

private:
    uint64_t max_row_count_;
    std::map<std::string_view, size_t> part_by_partition_;
    std::vector<size_t> parents_;
    std::vector<uint64_t> base_row_counts_;  ///< At a root, the sum over its set.
};

/// Maps bounds to numbers in the same order.
double GetBoundPosition(const proto::Bound& bound, size_t prefix_size) {
    auto position = static_cast<double>(bound.integer());
    for (int exponent = 0; const char byte : bound.text() | std::views::drop(prefix_size)) {
        exponent -= CHAR_BIT;
        position += std::ldexp(static_cast<uint8_t>(byte), exponent);
    }
    return position;
}

struct Candidate {
    const proto::Segment* segment = nullptr;
    size_t part_index = 0;
    PeriodRange periods;
    std::string_view partition_value;  ///< Of the first base segment of the part.
    // The positions of the bounds of the first sort column.
    double first_key = 0;
    double last_key = 0;
    size_t merge_set = 0;  ///< Equal for candidates whose parts can all be linked.

    [[nodiscard]] auto GetTimeOrder() const {
        return std::tuple(periods, partition_value.size(), partition_value, segment->segment_id());
    }
};

using Candidates = std::vector<Candidate>;

/// Skips the prefix that all text bounds share, which would exhaust the precision of a position.
void LocateKeys(Candidates& candidates, uint32_t column_id) {
    std::set<std::string_view> texts;
    for (const Candidate& candidate : candidates) {
        const proto::ColumnRange& range = GetRange(candidate.segment->column_ranges(), column_id);
        if (range.minimum().has_text() && range.maximum().has_text()) {
            texts.insert({std::string_view(range.minimum().text()), std::string_view(range.maximum().text())});
        }
    }
    const size_t prefix_size =
        texts.empty() ? 0 : std::ranges::mismatch(*texts.begin(), *texts.rbegin()).in1 - texts.begin()->begin();
    for (Candidate& candidate : candidates) {
        const proto::ColumnRange& range = GetRange(candidate.segment->column_ranges(), column_id);
        if (range.minimum().value_case() == range.maximum().value_case()) {
            candidate.first_key = GetBoundPosition(range.minimum(), prefix_size);
            candidate.last_key = GetBoundPosition(range.maximum(), prefix_size);
        }
    }
}

Candidates ListCandidates(const ViewLayout& layout) {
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
    Candidates candidates;
    for (const proto::Segment& segment : layout.segments) {
        Candidate& candidate = candidates.emplace_back(by_segment_id.at(segment.segment_id()));
        candidate.segment = &segment;
        candidate.periods = layout.find_periods(segment);
    }
    std::ranges::sort(candidates, {}, &Candidate::GetTimeOrder);
    return candidates;
}

uint64_t SumRowCounts(const Candidates& group) {
    uint64_t row_count = 0;
    for (const Candidate& candidate : group) {
        row_count += candidate.segment->row_count();
    }
    return row_count;
}

/// Assumes that a segment's keys are uniform, and that the densest segment in a range has all keys of the others.
double EstimateDuplicateCount(const Candidates& group) {
    std::set<double> positions;
    for (const Candidate& candidate : group) {
        positions.insert({candidate.first_key, candidate.last_key});
    }
    double duplicate_count = 0;
    for (double begin = *positions.begin(); const double end : positions | std::views::drop(1)) {
        double max_row_count = 0;
        for (const Candidate& candidate : group) {
            if (candidate.first_key <= begin && end <= candidate.last_key) {
                const double row_count = static_cast<double>(candidate.segment->row_count()) * (end - begin) /
                                         (candidate.last_key - candidate.first_key);
                duplicate_count += row_count;
                max_row_count = std::max(max_row_count, row_count);
            }
        }
        duplicate_count -= max_row_count;
        begin = end;
    }
    return duplicate_count;
}

/// Each merge reduces the number of segments or the overlap of their keys, so merging ends.
class MergePlanner {
public:
    explicit MergePlanner(const ViewLayout& layout) : links_(layout.parts, layout.max_linked_row_count) {}

    void PlanReductions(Candidates candidates, uint32_t key_column_id) {
        LocateKeys(candidates, key_column_id);
        AssignMergeSets(candidates);
        std::ranges::stable_sort(candidates, {}, [](const Candidate& candidate) {
            return std::pair(candidate.merge_set, candidate.first_key + candidate.last_key);
        });
        for (const Candidates& group : GroupNeighbors(candidates, kReductionLimits)) {
            if (EstimateDuplicateCount(group) > (1 - kMaxRemainingShare) * static_cast<double>(SumRowCounts(group))) {
                AddMerge(group);
            }
        }
    }

    void PlanConcatenations(Candidates candidates) {
        std::erase_if(candidates, [](const Candidate& candidate) {
            return candidate.segment->row_count() > kConcatenationLimits.row_count / 2 ||
                   candidate.segment->byte_count() > kConcatenationLimits.byte_count / 2;
        });
        for (Candidates& group : GroupNeighbors(candidates, kConcatenationLimits)) {
            std::ranges::stable_sort(group, {},
                                     [](const Candidate& candidate) { return candidate.segment->row_count(); });
            while (!group.empty() &&
                   group.back().segment->row_count() > std::max(kSmallSegmentRowCount, SumRowCounts(group) * 2 / 3)) {
                group.pop_back();
            }
            if (group.size() >= 2) {
                AddMerge(group);
            }
        }
    }

    [[nodiscard]] const SegmentGroups& GetMerges() const { return merges_; }

private:
    /// Divides `candidates`, which are in the order of time, into the fewest sets that the limit on links allows.
    void AssignMergeSets(Candidates& candidates) const {
        if (AreOnePeriod(candidates.front().periods, candidates.back().periods)) {
            return;
        }
        LinkedParts links = links_;
        for (size_t index = 1; index < candidates.size(); ++index) {
            if (links.CanLinkParts(candidates[index - 1].part_index, candidates[index].part_index)) {
                links.LinkParts(candidates[index - 1].part_index, candidates[index].part_index);
            }
        }
        for (Candidate& candidate : candidates) {
            candidate.merge_set = links.FindRoot(candidate.part_index);
        }
    }

    /// The groups respect the limit on links even if all of them are merged.
    [[nodiscard]] std::vector<Candidates> GroupNeighbors(const Candidates& candidates,
                                                         const MergeLimits& limits) const {
        if (candidates.size() < 2) {
            return {};
        }
        LinkedParts links = links_;
        const auto can_link = [&](const Candidate& left, const Candidate& right) {
            return left.merge_set == right.merge_set &&
                   (AreOnePeriod(left.periods, right.periods) || links.CanLinkParts(left.part_index, right.part_index));
        };
        std::vector<Candidates> groups;
        MergeLimits size;
        for (const Candidate& candidate : candidates) {
            size.row_count += candidate.segment->row_count();
            size.byte_count += candidate.segment->byte_count();
            if (!groups.empty() && groups.back().size() < kMaxViewInputCount && size.row_count <= limits.row_count &&
                size.byte_count <= limits.byte_count && can_link(groups.back().back(), candidate)) {
                links.LinkParts(groups.back().back().part_index, candidate.part_index);
            } else {
                groups.emplace_back();
                size = {.row_count = candidate.segment->row_count(), .byte_count = candidate.segment->byte_count()};
            }
            groups.back().push_back(candidate);
        }
        return groups;
    }

    void AddMerge(const Candidates& group) {
        auto& segments = merges_.emplace_back();
        for (const Candidate& candidate : group) {
            links_.LinkParts(group.front().part_index, candidate.part_index);
            segments.push_back(*candidate.segment);
        }
    }

    LinkedParts links_;
    SegmentGroups merges_;
};

/// A build fails if compaction replaces one of its inputs meanwhile, which soon happens to some small run of many
/// partitions. So those runs get a task of their own.
void SeparateSmallRuns(SegmentGroups& groups) {
    for (auto& group : std::exchange(groups, {})) {
        std::map<std::pair<std::string, uint64_t>, uint64_t> run_row_counts;
        const auto get_run_row_count = [&](const proto::Segment& segment) -> uint64_t& {
            return run_row_counts[{segment.partition_value(),
                                   segment.has_run() ? segment.run().run_id() : segment.segment_id()}];
        };
        for (const proto::Segment& segment : group) {
            get_run_row_count(segment) += segment.row_count();
        }
        const bool has_one_partition = group.front().partition_value() == group.back().partition_value();
        std::map<bool, std::vector<proto::Segment>> subgroups;
        for (proto::Segment& segment : group) {
            const bool is_small = !has_one_partition && get_run_row_count(segment) < kViewSegmentRowCount;
            subgroups[is_small].push_back(std::move(segment));
        }
        std::ranges::move(std::views::values(subgroups), std::back_inserter(groups));
    }
}

}  // namespace

uint64_t GetMaxPartRowCount(size_t thread_count) { return kMaxViewBuildRowCount * thread_count; }

SegmentGroups PlanViewBuilds(const std::vector<proto::Segment>& segments, const ViewBuildLayout& layout) {
    LinkedParts links(layout.parts, layout.max_linked_row_count);
    uint64_t total_row_count = 0;
    for (const proto::Segment& segment : segments) {
        links.AddPartition(links.AddPart(segment.row_count()), segment.partition_value());
        total_row_count += segment.row_count();
    }
    SegmentGroups groups;
    uint64_t row_count = 0;
    uint64_t byte_count = 0;
    const auto can_extend_group = [&](const proto::Segment& segment, size_t part_index) {
        if (groups.empty() || groups.back().size() == kMaxBuildInputCount ||
            row_count > GetMaxPartRowCount(layout.thread_count) || byte_count > kMaxBuildBytes * layout.thread_count) {
            return false;
        }
        const proto::Segment& previous = groups.back().back();
        const auto periods = layout.find_periods(segment);
        if (previous.partition_value() == segment.partition_value() ||
            (layout.merges_rows && AreOnePeriod(periods, layout.find_periods(previous)))) {
            return true;
        }
        // A task for each partition of a small commit would consist of its fixed cost.
        const bool is_small = total_row_count <= kMaxViewBuildRowCount && row_count <= kViewSegmentRowCount;
        const bool has_small_output =
            layout.row_fraction && *layout.row_fraction * static_cast<double>(row_count) <= kViewSegmentRowCount / 2.0;
        return (is_small || has_small_output || (layout.merges_rows && !periods)) &&
               links.CanLinkParts(part_index - 1, part_index);
    };
    for (size_t part_index = layout.parts.size(); const proto::Segment& segment : segments) {
        row_count += segment.row_count();
        byte_count += segment.byte_count();
        if (can_extend_group(segment, part_index)) {
            links.LinkParts(part_index - 1, part_index);
        } else {
            groups.emplace_back();
            row_count = segment.row_count();
            byte_count = segment.byte_count();
        }
        groups.back().push_back(segment);
        ++part_index;
    }
    SeparateSmallRuns(groups);
    return groups;
}

SegmentGroups PlanViewMerges(const ViewLayout& layout) {
    const Candidates candidates = ListCandidates(layout);
    MergePlanner planner(layout);
    for (auto begin = candidates.begin(); layout.merges_rows && begin != candidates.end();) {
        const auto end = std::ranges::upper_bound(begin, candidates.end(), begin->periods, {}, &Candidate::periods);
        const size_t merge_count = planner.GetMerges().size();
        planner.PlanReductions({begin, end}, layout.key_column_id);
        if (planner.GetMerges().size() == merge_count) {
            planner.PlanConcatenations({begin, end});
        }
        begin = end;
    }
    if (planner.GetMerges().empty()) {
        planner.PlanConcatenations(candidates);
    }
    return planner.GetMerges();
}

}  // namespace splitplan
