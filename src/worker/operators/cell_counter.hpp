// Counts the rows of each cell of a dense aggregation, and sums one column, with one update per row.
#pragma once

#include "scan/scatter_kernels.hpp"
#include "worker/operators/accumulator.hpp"
#include "worker/operators/dense_groups.hpp"

namespace splitplan {

/// Each cell has one word, with the count in its upper bits and the sum of codes in its lower bits. It moves them to
/// the groups before either can overflow. Not thread-safe.
class CellCounter {
public:
    explicit CellCounter(DenseGroups& groups) : groups_(groups) {}

    /// `sum`, if set, is a kIntegerSum that ignores no row, of a column with narrow codes in `frame`. Requires that
    /// no rows are pending.
    void StartRowGroup(Accumulator* sum, const FrameOfReference& frame);
    /// The cell of a row is `first_cell + cells[index]`. `codes` is read only with a sum. Returns the indexes of rows
    /// that include the first of each cell without a group, which the caller must add before the next call.
    std::span<const uint32_t> AddChunk(uint32_t first_cell, std::span<const uint32_t> cells, const uint32_t* codes,
                                       const RowMask& mask, uint32_t row_count);
    /// Moves the pending rows to the groups and the sum.
    void FlushCells();

private:
    DenseGroups& groups_;
    Accumulator* sum_ = nullptr;
    FrameOfReference frame_;
    int count_bit_count_ = 0;
    uint64_t pending_row_count_ = 0;
    std::vector<uint64_t> words_;
    std::vector<uint32_t> pending_cells_;
    VectorArray<uint32_t> first_indexes_{};
};

}  // namespace splitplan
