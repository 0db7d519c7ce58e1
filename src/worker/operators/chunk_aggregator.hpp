// The run kernels: aggregation of batches in which each row stands for a RunChunk.
#pragma once

#include "worker/operators/accumulator.hpp"
#include "worker/operators/chunk_evaluator.hpp"
#include "worker/operators/group_coder.hpp"

namespace splitplan {

/// Divides each chunk into one mask per cell, and reduces the rows of each mask with SIMD. Not thread-safe.
class ChunkAggregator {
public:
    /// The rows of one chunk that have one cell.
    struct CellRows {
        const RowMask* mask = nullptr;
        uint32_t row_count = 0;
        uint32_t cell = 0;
        uint32_t first_row = 0;  ///< In the row group.
        uint32_t group = 0;
    };
    /// Counts `rows` of the chunk at `batch_index`, and returns their group.
    using GroupAssigner = std::function<uint32_t(const CellRows& rows, size_t batch_index)>;

    ChunkAggregator(ScanPipeline& pipeline, GroupCoder& coder, std::deque<Accumulator>& accumulators)
        : pipeline_(pipeline),
          coder_(coder),
          accumulators_(accumulators),
          evaluator_(pipeline.GetBatch(), pipeline.GetSelector()) {}

    /// Returns false if the current row group needs, or is faster with, single rows. Requires that the coder is bound.
    bool BindRowGroup(const RowSelector::RunStatistics& statistics);
    void AccumulateBatch(const GroupAssigner& assign_group);

private:
    bool BindAccumulator(const AccumulatorDefinition& definition, double row_count);
    /// Fills `cell_rows_`, and returns the part that has rows.
    std::span<CellRows> DivideChunk(const RunChunk& chunk, uint32_t first_cell);
    void UpdateAccumulator(Accumulator& accumulator, const RunChunk& chunk, std::span<const CellRows> cell_rows);
    int64_t ReduceRows(const AccumulatorDefinition& definition, const RowMask& mask, uint32_t row_count);

    ScanPipeline& pipeline_;
    GroupCoder& coder_;
    std::deque<Accumulator>& accumulators_;
    ChunkEvaluator evaluator_;
    std::vector<GroupCoder::Digit> digits_;
    std::vector<uint32_t> cell_offsets_;  ///< For each combination of `digits_`, its part of the cell.
    std::vector<RowMask> combination_masks_;
    std::vector<uint32_t> combination_row_counts_;
    std::vector<CellRows> cell_rows_;
    std::vector<RowRun> chunk_rows_;
    alignas(64) std::array<uint32_t, RowMask::kMaxRowCount> combinations_{};
};

}  // namespace splitplan
