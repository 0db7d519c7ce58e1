#include "storage/compaction_planner.hpp"

#include <algorithm>
#include <numeric>

namespace splitplan {
namespace {

/// Without a cluster key, a merge gains nothing beyond one segment.
constexpr uint64_t kSegmentRowCount = uint64_t{8} << 20;
constexpr uint64_t kSegmentByteCount = uint64_t{256} << 20;
constexpr size_t kMaxInputCount = 256;
/// Bounds the spill files of a merge.
constexpr uint64_t kMaxBufferedByteCount = uint64_t{1} << 30;
constexpr size_t kMinTierRunCount = 8;
/// Rewriting this many rows is worth one run less.
constexpr uint64_t kSmallRowCount = uint64_t{256} << 10;
/// Replaces the policy's growth_factor for a merge of small runs, and for a row's last merge.
constexpr uint64_t kMinGrowthFactor = 3;
/// Runs are idle once rows have arrived this many times slower, for this fraction of the period in which theirs did.
constexpr uint64_t kIdleFactor = 4;
/// Extends that wait, so that a writer that appends to thousands of partitions in turn does not make them idle.
constexpr uint64_t kIdleSegmentCountPerPartition = 32;
/// Runs are rewritten once this fraction of their rows is deleted.
constexpr uint64_t kDeletedRowDivisor = 5;
/// A full compaction rewrites a large run only to add at least this fraction of its rows.
constexpr uint64_t kFullGrowthDivisor = 8;

/// The totals of a candidate merge.
struct MergeSize {
    size_t run_count = 0;
    uint64_t row_count = 0;
    uint64_t largest_row_count = 0;
    uint64_t second_largest_row_count = 0;
    uint64_t deleted_row_count = 0;
    uint64_t unsorted_row_count = 0;
    uint64_t byte_count = 0;
    uint64_t buffered_byte_count = 0;
    uint64_t first_arrival_id = UINT64_MAX;
    uint64_t last_arrival_id = 0;

    MergeSize& AddRun(const RunSummary& run) {
        ++run_count;
        row_count += run.row_count;
        second_largest_row_count = std::clamp(run.row_count, second_largest_row_count, largest_row_count);
        largest_row_count = std::max(largest_row_count, run.row_count);
        deleted_row_count += run.deleted_row_count;
        unsorted_row_count += run.is_sorted ? 0 : run.row_count;
        byte_count += run.byte_count;
        buffered_byte_count += run.buffered_byte_count;
        first_arrival_id = std::min(first_arrival_id, run.first_arrival_id);
        last_arrival_id = std::max(last_arrival_id, run.last_arrival_id);
        return *this;
    }
};

class PartitionPlanner {
public:
    PartitionPlanner(const PartitionRuns& partition, const CompactionContext& context, const CompactionPolicy& policy)
        : partition_(partition),
          context_(context),
          policy_(policy),
          max_row_count_(context.has_cluster_key ? policy.max_run_row_count : kSegmentRowCount),
          max_byte_count_(context.has_cluster_key ? policy.max_run_byte_count : kSegmentByteCount) {}

    /// Merges neighbors in order of arrival, which keeps the ranges of time-correlated columns narrow. Runs are also
    /// neighbors if only larger ones lie between them.
    std::vector<PartitionRuns> PlanMerges() {
        runs_ = partition_.runs;
        std::erase_if(runs_,
                      [&](const RunSummary& run) { return run.is_excluded || !IsCandidate(MergeSize().AddRun(run)); });
        std::ranges::sort(runs_, {}, &RunSummary::last_arrival_id);
        GroupNeighbors();
        has_skipped_runs_ = true;
        while (runs_.size() > (policy_.is_full ? 2 : kMinTierRunCount)) {
            runs_.erase(std::ranges::max_element(runs_, {}, &RunSummary::row_count));
            MergeSize size;
            for (const RunSummary& run : runs_) {
                size.AddRun(run);
            }
            if (IsWorthMerging(size, /*previous_run_row_count=*/0)) {
                GroupNeighbors();
            }
        }
        return std::move(merges_);
    }

private:
    [[nodiscard]] bool IsFinal(const MergeSize& size) const {
        return size.row_count > max_row_count_ / 2 || size.byte_count > max_byte_count_ / 2;
    }

    [[nodiscard]] bool IsCandidate(const MergeSize& run) const {
        return NeedsRewrite(run) || (policy_.is_full ? !IsFinal(run)
                                                     : run.row_count <= max_row_count_ / kMinGrowthFactor &&
                                                           run.byte_count <= max_byte_count_ / kMinGrowthFactor);
    }

    [[nodiscard]] bool NeedsRewrite(const MergeSize& size) const {
        return (context_.has_cluster_key && size.unsorted_row_count > size.row_count / 2) ||
               size.deleted_row_count > (policy_.is_full ? 0 : size.row_count / kDeletedRowDivisor);
    }

    [[nodiscard]] bool CompletesTier(const MergeSize& size) const {
        if (IsFinal(size)) {
            return size.row_count >= kMinGrowthFactor * size.largest_row_count;
        }
        const uint64_t factor = size.largest_row_count <= kSmallRowCount ? kMinGrowthFactor : policy_.growth_factor;
        return size.run_count >= kMinTierRunCount && size.row_count >= factor * size.largest_row_count;
    }

    [[nodiscard]] bool SharesLevel(const MergeSize& size) const {
        uint64_t level_row_count = 1;
        while (level_row_count * policy_.growth_factor <= size.largest_row_count) {
            level_row_count *= policy_.growth_factor;
        }
        return size.second_largest_row_count >= level_row_count;
    }

    /// Idle runs would wait for the rest of their tier without end. Late rows do not keep them from being idle.
    [[nodiscard]] bool IsIdleMerge(const MergeSize& size, uint64_t previous_run_row_count) const {
        const uint64_t arrival_period = size.last_arrival_id - size.first_arrival_id + 1;
        const uint64_t idle_period = context_.last_segment_id - size.last_arrival_id;
        // Otherwise a merge that includes the previous run follows soon.
        const bool is_maximal = previous_run_row_count == 0 || previous_run_row_count > size.row_count;
        const bool is_efficient =
            size.row_count >= 2 * size.largest_row_count || size.row_count <= (size.run_count - 1) * kSmallRowCount;
        if (!is_maximal || !is_efficient ||
            idle_period <= (arrival_period / kIdleFactor) +
                               (kIdleSegmentCountPerPartition * context_.fragmented_partition_count)) {
            return false;
        }
        const auto is_slow = [&](uint64_t row_count, uint64_t period) {
            return static_cast<double>(kIdleFactor * row_count) / static_cast<double>(period) <
                   static_cast<double>(size.row_count) / static_cast<double>(arrival_period);
        };
        uint64_t later_row_count = 0;
        for (const RunSummary& run : partition_.runs) {
            if (run.last_arrival_id <= size.last_arrival_id) {
                continue;
            }
            if (run.row_count < size.row_count && !is_slow(run.row_count, run.last_arrival_id - size.last_arrival_id)) {
                return false;  // A merge that includes this run follows.
            }
            later_row_count += run.row_count;
        }
        return is_slow(later_row_count, idle_period);
    }

    [[nodiscard]] bool IsWorthMerging(const MergeSize& size, uint64_t previous_run_row_count) const {
        if (policy_.is_full) {
            return size.largest_row_count <= kSegmentRowCount / 2 ||
                   size.row_count - size.largest_row_count >= size.largest_row_count / kFullGrowthDivisor;
        }
        return (policy_.is_leveled ? SharesLevel(size) : CompletesTier(size)) ||
               (!has_skipped_runs_ && IsIdleMerge(size, previous_run_row_count));
    }

    /// Returns the length of the longest prefix of `runs` that is worth merging, or 0.
    [[nodiscard]] size_t FindMergeLength(std::span<const RunSummary> runs, uint64_t previous_run_row_count) const {
        size_t merge_length = 0;
        MergeSize size;
        for (const RunSummary& run : runs.first(std::min(runs.size(), kMaxInputCount))) {
            const bool has_several_runs = size.AddRun(run).run_count > 1;
            if (has_several_runs && (size.row_count > max_row_count_ || size.byte_count > max_byte_count_ ||
                                     size.buffered_byte_count > kMaxBufferedByteCount)) {
                break;
            }
            if (NeedsRewrite(size) || (has_several_runs && IsWorthMerging(size, previous_run_row_count))) {
                merge_length = size.run_count;
            }
        }
        return merge_length;
    }

    /// Moves runs from `runs_` to `merges_`.
    void GroupNeighbors() {
        size_t kept_count = 0;
        uint64_t previous_run_row_count = 0;
        for (std::span<const RunSummary> runs = runs_; !runs.empty();) {
            const auto inputs = runs.first(FindMergeLength(runs, previous_run_row_count));
            previous_run_row_count = inputs.empty() ? runs.front().row_count : 0;
            if (inputs.empty()) {
                runs_[kept_count++] = runs.front();
            } else {
                merges_.push_back(
                    {.partition_value = partition_.partition_value, .runs = {inputs.begin(), inputs.end()}});
            }
            runs = runs.subspan(std::max<size_t>(inputs.size(), 1));
        }
        runs_.resize(kept_count);
    }

    const PartitionRuns& partition_;
    const CompactionContext& context_;
    const CompactionPolicy& policy_;
    uint64_t max_row_count_;
    uint64_t max_byte_count_;
    std::vector<RunSummary> runs_;
    bool has_skipped_runs_ = false;
    std::vector<PartitionRuns> merges_;
};

}  // namespace

std::vector<PartitionRuns> PlanPartition(const PartitionRuns& partition, const CompactionContext& context,
                                         const CompactionPolicy& policy) {
    return PartitionPlanner(partition, context, policy).PlanMerges();
}

std::vector<PartitionRuns> PlanCompaction(const proto::TableState& table, std::span<const PartitionRuns> partitions,
                                          const CompactionPolicy& policy) {
    const CompactionContext context{.has_cluster_key = !table.schema().cluster_column_ids().empty(),
                                    .last_segment_id = table.last_segment_id(),
                                    .fragmented_partition_count = static_cast<uint64_t>(std::ranges::count_if(
                                        partitions, [](const auto& partition) { return partition.runs.size() > 1; }))};
    std::vector<PartitionRuns> merges;
    for (const PartitionRuns& partition : partitions) {
        std::ranges::move(PlanPartition(partition, context, policy), std::back_inserter(merges));
    }
    std::ranges::stable_sort(merges, {}, [](const PartitionRuns& merge) {
        return SumRuns(merge.runs, &RunSummary::byte_count) / merge.runs.size();
    });
    return merges;
}

uint64_t SumRuns(std::span<const RunSummary> runs, uint64_t RunSummary::* field) {
    return std::transform_reduce(runs.begin(), runs.end(), uint64_t{0}, std::plus(), std::mem_fn(field));
}

}  // namespace splitplan
