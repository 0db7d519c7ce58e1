// The per-group state of one aggregate in a dense aggregation.
#pragma once

#include <optional>

#include "worker/operators/scan_batch.hpp"

namespace splitplan {

enum class AccumulatorKind : uint8_t { kCount, kIntegerSum, kDoubleSum, kMinimum, kMaximum };

struct AccumulatorDefinition {
    AccumulatorKind kind = AccumulatorKind::kCount;
    std::optional<Slot> argument_slot;  ///< Unset for count(*).
    std::optional<Slot> filter_slot;
    Slot output_slot = 0;  ///< Receives the partial results.
};

/// Keeps one 64-bit state per group. Not thread-safe.
class Accumulator {
public:
    Accumulator(ScanBatch& batch, const AccumulatorDefinition& definition) : batch_(batch), definition_(definition) {}

    /// Reads the batch's argument. Returns false if UpdateGroups could overflow a state.
    bool LoadBatch();
    /// Adds each row of the loaded batch to its element of `groups`, which is below `group_count`.
    void UpdateGroups(const uint32_t* groups, size_t group_count);
    /// Writes one partial result for each row of the loaded batch.
    void WriteRows();
    /// Writes the partial results of the groups from `first_group`, which have `row_counts` rows.
    void WriteGroups(size_t first_group, std::span<const int64_t> row_counts);
    void ClearGroups();

private:
    bool LoadArgument();
    void ApplyFilter(const IntegerVector& filter);

    ScanBatch& batch_;
    AccumulatorDefinition definition_;
    const IntegerVector* input_ = nullptr;  ///< NULL for the rows that the aggregate ignores.
    IntegerVector buffer_{};
    std::vector<int64_t> states_;
    std::vector<int64_t> ignored_row_counts_;
    double sum_bound_ = 0;  ///< At least the absolute value of every integer sum.
};

}  // namespace splitplan
