// The per-group state of one aggregate in a dense aggregation.
#pragma once

#include <optional>

#include "worker/operators/scan_batch.hpp"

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

struct AccumulatorDefinition {
    AccumulatorKind kind = AccumulatorKind::kCount;
    std::optional<Slot> argument_slot;  ///< Unset for count(*).
    std::optional<Slot> filter_slot;
    Slot output_slot = 0;  ///< Receives the partial results.
};

/// Keeps one 64-bit state per group. Not thread-safe.
class Accumulator {
public:
    static constexpr double kMaxSumMagnitude = 0x1p62;

    Accumulator(ScanBatch& batch, const AccumulatorDefinition& definition) : batch_(batch), definition_(definition) {}

    [[nodiscard]] const AccumulatorDefinition& GetDefinition() const { return definition_; }
    /// Reads the batch's argument. Returns false if UpdateGroups could overflow a state or the memory for lists.
    bool LoadBatch();
    /// Adds each row of the loaded batch to its group.
    void UpdateGroups(const GroupAssignment& assignment);
    /// Adds the `state` of some rows of `group`. The caller must exclude an overflow.
    void MergeState(uint32_t group, int64_t state, int64_t ignored_row_count);
    /// Writes one partial result for each row of the loaded batch.
    void WriteRows();
    /// Writes the partial results of the groups from `first_group`, one for each row of the batch.
    void WriteGroups(size_t first_group, std::span<const int64_t> all_row_counts);
    void ClearGroups();

private:
    bool LoadArgument();
    void ApplyFilter(const IntegerVector& filter);
    void AppendListValues(const GroupAssignment& assignment);
    /// Fills `sorted_list_values_` by group, and sets each state to the end of its group's values.
    void SortListValues(std::span<const int64_t> row_counts);
    /// Outputs consecutive lists of `values`. `get_length(index)` returns the length of each of the `list_count` lists.
    void WriteLists(const int64_t* values, size_t list_count, const std::function<size_t(size_t)>& get_length);

    ScanBatch& batch_;
    AccumulatorDefinition definition_;
    const IntegerVector* input_ = nullptr;  ///< NULL for the rows that the aggregate ignores.
    IntegerVector buffer_{};
    std::vector<int64_t> states_;
    std::vector<int64_t> ignored_row_counts_;
    std::vector<int64_t> list_values_;
    std::vector<uint32_t> list_groups_;  ///< Parallel to `list_values_`. kNoMatch for a NULL.
    std::vector<int64_t> sorted_list_values_;
    double sum_bound_ = 0;  ///< At least the absolute value of every integer sum.
};

}  // namespace splitplan
