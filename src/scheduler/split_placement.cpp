#include "scheduler/split_placement.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>
#include <set>

#include "base/digest.hpp"

namespace splitplan {
namespace {

/// Opening a row group costs about as much as scanning this many rows.
constexpr uint64_t kRowGroupOpenWeight = 20'000;
// A worker's bound is the mean weight plus the larger of these two margins. The absolute margin keeps small scans on
// their first choices: balancing them saves less time than one cache miss costs.
constexpr double kRelativeMarginDivisor = 16;
constexpr double kAbsoluteMargin = 1'000'000;
// The bounds of a proportional controller; see journal/split-placement.md. A worker always gets enough tasks to report
// its backlog, and never so many that it stores much more than its first and second choices.
constexpr double kMinShare = 0.05;
constexpr double kMaxShare = 1.5;
/// A worker that has just joined starts at kMinShare, and its caches fill within a few of these periods.
constexpr std::chrono::seconds kJoinBacklogHalfLife{5};
/// The load that a worker with half a share starts with, so that even a small scan avoids its queue.
constexpr double kBacklogWeight = 2'000'000;
/// With more row groups per worker, two choices already balance a scan, and its calls are a small part of its cost.
constexpr size_t kMaxSmallScanRowGroupsPerWorker = 4;

/// Omits the column ranges and the block checksums, which are most of the cost of sending a segment.
void CopyScannedFields(const proto::Segment& source, proto::Segment& destination) {
    destination.set_object_key(source.object_key());
    destination.set_row_count(source.row_count());
    destination.set_byte_count(source.byte_count());
    *destination.mutable_row_group_row_counts() = source.row_group_row_counts();
    *destination.mutable_column_ids() = source.column_ids();
    destination.set_segment_id(source.segment_id());
}

/// A split carries only the bitmaps of its own row groups, which must be added in ascending order.
void CopyDeletedRows(const RowGroupReference& row_group, proto::Segment& destination) {
    const auto& bitmaps = row_group.segment->deletion_vector().row_groups();
    const auto index = static_cast<int>(row_group.row_group_index);
    if (index >= bitmaps.size() || bitmaps[index].run_lengths().empty()) {
        return;
    }
    proto::DeletionVector& vector = *destination.mutable_deletion_vector();
    while (vector.row_groups_size() < index) {
        vector.add_row_groups();
    }
    *vector.add_row_groups() = bitmaps[index];
}

/// Replaces the first choice of row groups whose first worker is above its share.
void BalanceChoices(std::span<const RowGroupReference> row_groups, std::span<const double> shares,
                    std::vector<WorkerChoices>& choices) {
    std::vector<double> loads(shares.size());
    for (size_t index = 0; index < row_groups.size(); ++index) {
        loads[choices[index][0]] += static_cast<double>(GetScanWeight(row_groups[index]));
    }
    const double mean_load = std::reduce(loads.begin(), loads.end()) / std::reduce(shares.begin(), shares.end());
    const double load_bound = mean_load + std::max(mean_load / kRelativeMarginDivisor, kAbsoluteMargin);
    bool is_balanced = true;
    for (size_t index = 0; index < loads.size(); ++index) {
        loads[index] += kBacklogWeight * std::max(0.0, (1 / shares[index]) - 1);
        is_balanced &= loads[index] / shares[index] <= load_bound;
    }
    if (is_balanced) {
        return;
    }

    // Visiting in hash order makes overlapping scans move mostly the same row groups.
    std::vector<size_t> visit_order(row_groups.size());
    std::iota(visit_order.begin(), visit_order.end(), 0);
    std::ranges::sort(visit_order, {}, [&](size_t index) { return row_groups[index].placement_hash; });
    for (const size_t index : visit_order) {
        WorkerChoices& workers = choices[index];
        const auto weight = static_cast<double>(GetScanWeight(row_groups[index]));
        const double load = loads[workers[0]] / shares[workers[0]];
        if (load > load_bound && (loads[workers[1]] + weight) / shares[workers[1]] < load) {
            loads[std::exchange(workers[0], workers[1])] -= weight;
            loads[workers[1]] += weight;
        }
    }
}

std::vector<WorkerChoices> ListChoices(std::span<const RowGroupReference> row_groups,
                                       std::span<const uint64_t> worker_hashes) {
    std::vector<uint64_t> placement_hashes(row_groups.size());
    std::ranges::transform(row_groups, placement_hashes.begin(), &RowGroupReference::placement_hash);
    return RankWorkers(placement_hashes, worker_hashes);
}

double ComputeMedianBacklog(std::span<const WorkerLoad> loads) {
    std::vector<double> backlogs(loads.size());
    std::ranges::transform(loads, backlogs.begin(), &WorkerLoad::backlog);
    std::ranges::sort(backlogs);
    return std::midpoint(backlogs[(loads.size() - 1) / 2], backlogs[loads.size() / 2]);
}

}  // namespace

size_t CountChoices(size_t row_group_count, size_t worker_count) {
    const bool is_small_scan = row_group_count <= kMaxSmallScanRowGroupsPerWorker * worker_count;
    return std::min(worker_count, std::tuple_size_v<WorkerChoices> - (is_small_scan ? 0 : 1));
}

WorkerChoices RankWorkers(const RowGroupReference& row_group, std::span<const uint64_t> worker_hashes) {
    return RankWorkers(std::span(&row_group.placement_hash, 1), worker_hashes).front();
}

std::vector<RowGroupReference> ListRowGroups(const SegmentList& segments) {
    std::vector<RowGroupReference> row_groups;
    for (const proto::Segment& segment : segments) {
        uint32_t index = 0;
        for (const uint32_t row_count : segment.row_group_row_counts()) {
            if (segment.selected_row_groups().empty() ||
                std::ranges::binary_search(segment.selected_row_groups(), index)) {
                const uint64_t hash = ComputeChecksum(segment.object_key(), index);
                row_groups.push_back({.segment = &segment,
                                      .row_group_index = index,
                                      .row_count = row_count,
                                      .identity_hash = hash,
                                      .placement_hash = hash});
            }
            ++index;
        }
    }
    return row_groups;
}

void ColocateSmallRowGroups(std::span<RowGroupReference> row_groups, size_t worker_count) {
    constexpr uint64_t kMaxSmallSegmentRowCount = 1 << 19;
    std::set<std::string_view> partition_values;
    for (const RowGroupReference& row_group : row_groups) {
        partition_values.insert(row_group.segment->partition_value());
    }
    for (RowGroupReference& row_group : row_groups) {
        if (partition_values.size() >= worker_count && row_group.segment->row_count() <= kMaxSmallSegmentRowCount) {
            row_group.placement_hash = ComputeChecksum(row_group.segment->partition_value());
        }
    }
}

uint64_t GetScanWeight(const RowGroupReference& row_group) { return row_group.row_count + kRowGroupOpenWeight; }

uint64_t SumScanWeights(std::span<const RowGroupReference> row_groups) {
    return std::transform_reduce(row_groups.begin(), row_groups.end(), uint64_t{0}, std::plus(), GetScanWeight);
}

void AddSplits(std::span<const RowGroupReference> row_groups, google::protobuf::RepeatedPtrField<proto::Split>& splits,
               ScannedRowGroups* scanned_row_groups) {
    const proto::Segment* segment = nullptr;
    proto::Split* split = nullptr;
    for (const RowGroupReference& row_group : row_groups) {
        if (split == nullptr || row_group.segment != segment ||
            row_group.row_group_index != split->first_row_group() + split->row_group_count()) {
            segment = row_group.segment;
            split = splits.Add();
            CopyScannedFields(*segment, *split->mutable_segment());
            if (scanned_row_groups == nullptr || !scanned_row_groups->ContainsRowGroup(row_group.identity_hash)) {
                *split->mutable_segment()->mutable_block_checksums() = segment->block_checksums();
            }
            split->set_first_row_group(row_group.row_group_index);
        }
        CopyDeletedRows(row_group, *split->mutable_segment());
        split->set_row_group_count(split->row_group_count() + 1);
    }
}

std::vector<double> ComputeShares(std::span<const WorkerLoad> loads) {
    const double mean_backlog =
        std::transform_reduce(loads.begin(), loads.end(), 0.0, std::plus(), std::mem_fn(&WorkerLoad::backlog)) /
        static_cast<double>(loads.size());
    const auto compute_join_backlog = [&](const WorkerLoad& load) {
        return mean_backlog / kMinShare * std::exp2(-load.uptime / kJoinBacklogHalfLife);
    };
    const double min_join_backlog = compute_join_backlog(std::ranges::max(loads, {}, &WorkerLoad::uptime));
    // A few workers with very long backlogs raise the mean, and would hide the others that are overloaded.
    const double median_backlog = ComputeMedianBacklog(loads);
    std::vector<double> shares;
    for (const WorkerLoad& load : loads) {
        const double backlog = load.backlog + (compute_join_backlog(load) - min_join_backlog);
        shares.push_back(
            std::clamp((median_backlog + kBacklogOffset) / (backlog + kBacklogOffset), kMinShare, kMaxShare));
    }
    return shares;
}

std::vector<size_t> DistributeTasks(size_t task_count, std::span<const double> shares, uint64_t seed) {
    std::vector<double> cumulative_shares(shares.size());
    std::partial_sum(shares.begin(), shares.end(), cumulative_shares.begin());
    // Systematic sampling: evenly spaced points with one random offset.
    const double offset = std::ldexp(static_cast<uint32_t>(seed), -32);
    std::vector<size_t> worker_indexes;
    for (size_t index = 0; index < task_count; ++index) {
        const double point =
            (static_cast<double>(index) + offset) / static_cast<double>(task_count) * cumulative_shares.back();
        worker_indexes.push_back(std::ranges::lower_bound(cumulative_shares, point) - cumulative_shares.begin());
    }
    return worker_indexes;
}

std::vector<std::vector<RowGroupReference>> PlaceRowGroups(std::span<const RowGroupReference> row_groups,
                                                           std::span<const uint64_t> worker_hashes,
                                                           std::span<const double> shares) {
    std::vector<WorkerChoices> choices = ListChoices(row_groups, worker_hashes);
    if (!shares.empty()) {
        BalanceChoices(row_groups, shares, choices);
    }
    std::vector<std::vector<RowGroupReference>> assignments(worker_hashes.size());
    for (size_t index = 0; index < row_groups.size(); ++index) {
        assignments[choices[index][0]].push_back(row_groups[index]);
    }
    return assignments;
}

std::vector<std::vector<RowGroupReference>> PackRowGroups(std::span<const RowGroupReference> row_groups,
                                                          std::span<const uint64_t> worker_hashes,
                                                          std::span<const double> shares, uint64_t call_weight) {
    const std::vector<WorkerChoices> choices = ListChoices(row_groups, worker_hashes);
    std::vector<double> candidate_counts(shares.size());  // Of the row groups that are not yet assigned.
    for (const size_t worker_index : std::views::join(choices)) {
        ++candidate_counts[worker_index];
    }
    const auto call_cost = static_cast<double>(call_weight);
    std::vector<double> loads(shares.size());
    std::vector<std::vector<RowGroupReference>> assignments(shares.size());
    for (size_t index = 0; index < row_groups.size(); ++index) {
        const auto weight = static_cast<double>(GetScanWeight(row_groups[index]));
        const size_t target_index = std::ranges::min(choices[index], {}, [&](size_t worker_index) {
            // The candidates of a worker share the cost of calling it. The longer its task is compared with a call,
            // the less a further row group saves and the more it delays the stage.
            const double overhead = loads[worker_index] == 0 ? call_cost / candidate_counts[worker_index]
                                                             : weight * loads[worker_index] / (2 * call_cost);
            return (weight + overhead) / (shares[worker_index] * shares[worker_index]);
        });
        for (const size_t worker_index : choices[index]) {
            --candidate_counts[worker_index];
        }
        loads[target_index] += weight;
        assignments[target_index].push_back(row_groups[index]);
    }
    return assignments;
}

}  // namespace splitplan
