// The per-group state of one aggregate in a dense aggregation.
#pragma once

#include <optional>

#include "scan/mask_kernels.hpp"
#include "worker/operators/scan_batch.hpp"
#include "worker/operators/value_collector.hpp"

namespace splitplan {

/// kList collects the BIGINT or DOUBLE values that are not NULL.
enum class AccumulatorKind : uint8_t {
    kCount,
    kIntegerSum,
    kDoubleSum,
    kMinimum,
    kMaximum,
    kDoubleMinimum,
    kDoubleMaximum,
    kList
};

/// Assigns the rows of a batch to groups.
struct GroupAssignment {
    std::span<const uint32_t> groups;  ///< Of each run if `run_ends` is set, and otherwise of each row.
    const uint32_t* run_ends = nullptr;
    size_t group_count = 0;
};

/// An aggregate's argument in one RunChunk.
struct ChunkInput {
    std::span<const uint32_t> groups;  ///< Unspecified for the rows outside `passing_rows`.
    size_t group_count = 0;
    const int64_t* values = nullptr;  ///< Not read for kCount.
    const RowMask& passing_rows;
    const RowMask& included_rows;                       ///< Those of `passing_rows` that the aggregate does not ignore.
    std::span<const GroupCoder::Digit> varying_digits;  ///< The only ones in which the groups can differ.
};

struct AccumulatorDefinition {
    AccumulatorKind kind = AccumulatorKind::kCount;
    std::optional<Slot> argument_slot;  ///< Unset for count(*).
    std::optional<Slot> filter_slot;
    Slot output_slot = 0;  ///< Receives the partial results.
    /// With kList, it receives a summary of the values that are not in the list, or NULL.
    std::optional<Slot> summary_slot;
    std::optional<SummaryKind> summary_kind;  ///< If unset, every summary is NULL.
};

/// Keeps one 64-bit state per group. Not thread-safe.
class Accumulator {
public:
    static constexpr double kMaxSumMagnitude = 0x1p62;

    Accumulator(ScanBatch& batch, const AccumulatorDefinition& definition)
        : batch_(batch), definition_(definition), collector_(definition.summary_kind) {}

    [[nodiscard]] const AccumulatorDefinition& GetDefinition() const { return definition_; }
    /// See ValueCollector::SetSharing.
    void SetSharing(SharedBitmaps* sharing) { collector_.SetSharing(sharing); }
    /// Reads the batch's argument. Returns false if UpdateGroups could overflow a state or the memory for lists.
    bool LoadBatch();
    /// Adds each row of the loaded batch to its group.
    void UpdateGroups(const GroupAssignment& assignment);
    /// Adds the `state` of some rows of `group`. The caller must exclude an overflow.
    void MergeState(uint32_t group, int64_t state, int64_t ignored_row_count);
    /// Adds the rows of a chunk to their groups. The caller must exclude an overflow.
    void ScatterRows(const ChunkInput& input);
    /// Like ScatterRows for kList, with `codes` in `frame` instead of `input.values`. Returns false if it needs those.
    bool TryCollectCodes(const ChunkInput& input, std::span<const uint32_t> codes, const FrameOfReference& frame);
    /// Records that the absolute value of each sum has grown by at most `bound`.
    void AddSumBound(double bound) { sum_bound_ += bound; }
    /// Returns true if the states are small enough to take the rows of a further row group.
    [[nodiscard]] bool HasSpareCapacity() const;
    /// Writes one partial result for each row of the loaded batch.
    void WriteRows();
    /// Writes the partial results of the groups from `first_group`, one for each row of the batch.
    void WriteGroups(size_t first_group, std::span<const int64_t> all_row_counts);
    void ClearGroups();

private:
    bool LoadArgument();
    void ApplyFilter(const IntegerVector& filter);
    void ResizeStates(size_t group_count);
    /// Calls `update_states(combine)`, where `combine(state, row_index)` returns the state with that row's value.
    template <typename UpdateStates, typename IsNull>
    void VisitCombiner(const int64_t* values, const IsNull& is_null, const UpdateStates& update_states) const;
    /// Returns a group whose bitmap all rows of the chunk share, if there is one.
    [[nodiscard]] std::optional<uint32_t> FindCommonGroup(const ChunkInput& input) const;
    void CollectBatch(const GroupAssignment& assignment);
    void CollectValues(const uint32_t* groups, std::span<const int64_t> values, size_t group_count,
                       std::optional<uint32_t> common_group = {});

    ScanBatch& batch_;
    AccumulatorDefinition definition_;
    const IntegerVector* input_ = nullptr;  ///< NULL for the rows that the aggregate ignores.
    IntegerVector buffer_{};
    std::vector<int64_t> states_;
    std::vector<int64_t> ignored_row_counts_;
    ValueCollector collector_;
    double sum_bound_ = 0;  ///< At least the absolute value of every integer sum.
};

inline void Accumulator::MergeState(uint32_t group, int64_t state, int64_t ignored_row_count) {
    if (group >= states_.size()) {
        ResizeStates(group + 1);
    }
    ignored_row_counts_[group] += ignored_row_count;
    int64_t& total = states_[group];
    if (definition_.kind == AccumulatorKind::kDoubleSum) {
        total = std::bit_cast<int64_t>(std::bit_cast<double>(total) + std::bit_cast<double>(state));
    } else if (definition_.kind == AccumulatorKind::kMinimum) {
        total = std::min(total, state);
    } else {
        total = definition_.kind == AccumulatorKind::kMaximum ? std::max(total, state) : total + state;
    }
}

}  // namespace splitplan
