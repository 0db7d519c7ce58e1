#include "coordinator/scheduler/split_placement.hpp"

#include <algorithm>
#include <numeric>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kRowGroupOpenWeight = 20'000;
// A worker's bound is the mean weight plus the larger of these two margins. The absolute margin keeps small scans on
// their first choices: balancing them saves less time than one cache miss costs.
constexpr uint64_t kRelativeMarginDivisor = 16;
constexpr uint64_t kAbsoluteMargin = 1'000'000;

/// Omits the column ranges, which are most of the cost of copying and parsing a segment.
void CopyScannedFields(const proto::Segment& source, proto::Segment& destination) {
    destination.set_object_key(source.object_key());
    destination.set_row_count(source.row_count());
    destination.set_byte_count(source.byte_count());
    *destination.mutable_block_checksums() = source.block_checksums();
    *destination.mutable_row_group_row_counts() = source.row_group_row_counts();
    *destination.mutable_column_ids() = source.column_ids();
    destination.set_segment_id(source.segment_id());
}

}  // namespace

// The SplitMix64 finalizer. Every coordinator must compute the same score, which rules out a per-process seed.
uint64_t ComputeRendezvousScore(uint64_t placement_hash, uint64_t worker_hash) {
    uint64_t score = placement_hash ^ worker_hash;
    score = (score ^ (score >> 30U)) * 0xbf58476d1ce4e5b9ULL;
    score = (score ^ (score >> 27U)) * 0x94d049bb133111ebULL;
    return score ^ (score >> 31U);
}

WorkerChoices RankWorkers(const RowGroupReference& row_group, std::span<const uint64_t> worker_hashes) {
    WorkerChoices choices;
    uint64_t first_score = 0;
    uint64_t second_score = 0;
    for (size_t index = 0; index < worker_hashes.size(); ++index) {
        const uint64_t score = ComputeRendezvousScore(row_group.placement_hash, worker_hashes[index]);
        if (score > first_score) {
            second_score = std::exchange(first_score, score);
            choices.second = std::exchange(choices.first, index);
        } else if (score > second_score) {
            second_score = score;
            choices.second = index;
        }
    }
    return choices;
}

std::vector<RowGroupReference> ListRowGroups(const std::vector<proto::Segment>& segments) {
    std::vector<RowGroupReference> row_groups;
    for (const proto::Segment& segment : segments) {
        uint32_t index = 0;
        for (const uint32_t row_count : segment.row_group_row_counts()) {
            row_groups.push_back({.segment = &segment,
                                  .row_group_index = index,
                                  .row_count = row_count,
                                  .placement_hash = ComputeChecksum(segment.object_key(), index)});
            ++index;
        }
    }
    return row_groups;
}

uint64_t GetScanWeight(const RowGroupReference& row_group) { return row_group.row_count + kRowGroupOpenWeight; }

uint64_t SumScanWeights(std::span<const RowGroupReference> row_groups) {
    return std::transform_reduce(row_groups.begin(), row_groups.end(), uint64_t{0}, std::plus(), GetScanWeight);
}

void AddSplits(std::span<const RowGroupReference> row_groups,
               google::protobuf::RepeatedPtrField<proto::Split>& splits) {
    const proto::Segment* segment = nullptr;
    proto::Split* split = nullptr;
    for (const RowGroupReference& row_group : row_groups) {
        if (split == nullptr || row_group.segment != segment ||
            row_group.row_group_index != split->first_row_group() + split->row_group_count()) {
            segment = row_group.segment;
            split = splits.Add();
            CopyScannedFields(*segment, *split->mutable_segment());
            split->set_first_row_group(row_group.row_group_index);
        }
        split->set_row_group_count(split->row_group_count() + 1);
    }
}

std::vector<std::vector<RowGroupReference>> PlaceRowGroups(std::span<const RowGroupReference> row_groups,
                                                           std::span<const uint64_t> worker_hashes) {
    std::vector<WorkerChoices> choices;
    std::vector<uint64_t> loads(worker_hashes.size());
    for (const RowGroupReference& row_group : row_groups) {
        choices.push_back(RankWorkers(row_group, worker_hashes));
        loads[choices.back().first] += GetScanWeight(row_group);
    }
    const uint64_t mean_load = SumScanWeights(row_groups) / worker_hashes.size();
    const uint64_t load_bound = mean_load + std::max(mean_load / kRelativeMarginDivisor, kAbsoluteMargin);

    // Visiting in hash order makes overlapping scans move mostly the same row groups.
    std::vector<size_t> visit_order(row_groups.size());
    std::iota(visit_order.begin(), visit_order.end(), 0);
    std::ranges::sort(visit_order, {}, [&](size_t index) { return row_groups[index].placement_hash; });
    for (const size_t index : visit_order) {
        auto& [first, second] = choices[index];
        const uint64_t weight = GetScanWeight(row_groups[index]);
        if (loads[first] > load_bound && loads[second] + weight < loads[first]) {
            loads[first] -= weight;
            loads[second] += weight;
            std::swap(first, second);
        }
    }

    std::vector<std::vector<RowGroupReference>> assignments(worker_hashes.size());
    for (size_t index = 0; index < row_groups.size(); ++index) {
        assignments[choices[index].first].push_back(row_groups[index]);
    }
    return assignments;
}

}  // namespace splitplan
