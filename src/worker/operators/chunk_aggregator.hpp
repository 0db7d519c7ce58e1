// The run kernels: aggregation of batches in which each row stands for a RunChunk.
#pragma once

#include "worker/operators/cell_counter.hpp"
#include "worker/operators/chunk_evaluator.hpp"
#include "worker/operators/group_coder.hpp"

namespace splitplan {

/// If a run has few cells, it divides each chunk into one mask per cell, and reduces the rows of each mask with SIMD.
/// With more, it *scatters*: each row updates the state of its cell. Not thread-safe.
class ChunkAggregator {
public:
    ChunkAggregator(ScanPipeline& pipeline, GroupCoder& coder, DenseGroups& groups,
                    std::deque<Accumulator>& accumulators)
        : pipeline_(pipeline),
          coder_(coder),
          groups_(groups),
          accumulators_(accumulators),
          evaluator_(pipeline.GetBatch(), pipeline.GetSelector(), pipeline.GetTask().build_scheduler) {}

    /// Returns false if the current row group needs, or is faster with, single rows. Requires that the coder is bound,
    /// and that the groups have `replica_count` copies of its `cell_count` cells.
    bool BindRowGroup(const RowSelector::RunStatistics& statistics, uint32_t cell_count, uint32_t replica_count);
    void AccumulateBatch();
    /// Must precede reads of the groups and accumulators.
    void FinishRowGroup() { counter_.FlushCells(); }

private:
    [[nodiscard]] bool ShouldScatter(const RowSelector::RunStatistics& statistics, double combination_count) const;
    bool BindAccumulator(const AccumulatorDefinition& definition, double row_count);
    void PrepareMasks();
    void PrepareScatter(uint32_t cell_count, uint32_t replica_count);
    /// `first_row` is a row of `cell` in the chunk at `batch_index`.
    void AddGroup(uint32_t cell, size_t batch_index, uint32_t first_row);
    /// Returns the rows of `chunk` that the aggregate does not ignore.
    RowMask SelectIncludedRows(const AccumulatorDefinition& definition, const RunChunk& chunk);
    /// Updates `accumulator` by row, with the groups in `row_groups_`.
    void ScatterRows(Accumulator& accumulator, const RunChunk& chunk);

    void ScatterChunk(const RunChunk& chunk, size_t batch_index, uint32_t first_cell);

    void ReduceChunk(const RunChunk& chunk, size_t batch_index, uint32_t first_cell);
    /// Returns each row's index in `cell_offsets_`. Requires a digit.
    std::span<const uint32_t> ComputeCombinations();
    /// Sets `parts_` and `part_combinations_`.
    void DivideChunk(const RunChunk& chunk);
    /// Returns the rows of `parts_` that the aggregate does not ignore.
    const MaskParts& SelectIncludedParts(const AccumulatorDefinition& definition, const RunChunk& chunk);
    void ReduceParts(Accumulator& accumulator, const RunChunk& chunk);

    using ChunkArray = std::array<uint32_t, RowMask::kMaxRowCount>;

    ScanPipeline& pipeline_;
    GroupCoder& coder_;
    DenseGroups& groups_;
    std::deque<Accumulator>& accumulators_;
    ChunkEvaluator evaluator_;
    std::vector<GroupCoder::Digit> digits_;
    std::vector<const DimensionLookup*> varying_lookups_;
    std::vector<RowRun> chunk_rows_;
    std::vector<Accumulator*> scattered_accumulators_;  ///< Those that need the group of each row.
    bool uses_masks_ = true;
    bool has_scattered_ = false;  ///< In any row group.
    // For masks.
    std::vector<uint32_t> cell_offsets_;  ///< For each combination of `digits_`, its part of the cell.
    std::vector<uint32_t> combination_groups_;
    MaskParts parts_{};  ///< The rows of the chunk, by cell.
    MaskParts::Array<uint32_t> part_combinations_{};
    MaskParts::Array<uint32_t> part_groups_{};
    MaskParts included_parts_{};
    /// The nullable argument and the filter that `included_parts_` was computed for.
    std::pair<std::optional<Slot>, std::optional<Slot>> included_slots_;
    // For scattering.
    CellCounter counter_{groups_};
    std::optional<Slot> counted_sum_slot_;  ///< The argument of the sum that `counter_` computes.
    bool has_replicas_ = false;
    alignas(64) ChunkArray replica_offsets_{};
    alignas(64) ChunkArray row_cells_{};  ///< Or combinations.
    alignas(64) ChunkArray row_groups_{};
};

}  // namespace splitplan
