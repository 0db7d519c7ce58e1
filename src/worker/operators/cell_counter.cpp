#include "worker/operators/cell_counter.hpp"

namespace splitplan {

void CellCounter::StartRowGroup(Accumulator* sum, const FrameOfReference& frame) {
    sum_ = sum;
    frame_ = frame;
    // The sum of fewer than 2^n codes of b bits has at most n + b bits.
    count_bit_count_ = (64 - (sum != nullptr ? static_cast<int>(std::bit_width(frame.null_code)) : 0)) / 2;
    words_.resize(groups_.cell_groups.size());
}

std::span<const uint32_t> CellCounter::AddChunk(uint32_t first_cell, std::span<const uint32_t> cells,
                                                const uint32_t* codes, const RowMask& mask, uint32_t row_count) {
    static constexpr VectorArray<uint32_t> kZeroCodes{};
    if ((pending_row_count_ + row_count) >> count_bit_count_ != 0) {
        FlushCells();
    }
    pending_row_count_ += row_count;
    VectorArray<uint32_t> indexes;
    const bool is_filtered = row_count < cells.size();
    const CellUpdates updates{.cells = cells.data(),
                              .codes = sum_ != nullptr ? codes : kZeroCodes.data(),
                              .increment = uint64_t{1} << (64 - count_bit_count_),
                              .indexes = is_filtered ? indexes.data() : nullptr,
                              .count = is_filtered ? ListMaskedRows(mask, cells.size(), indexes.data()) : row_count};
    const std::span first_indexes(first_indexes_.data(),
                                  AddToCells(updates, &words_[first_cell], first_indexes_.data()));
    for (const uint32_t index : first_indexes) {
        pending_cells_.push_back(first_cell + cells[index]);
    }
    return first_indexes;
}

void CellCounter::FlushCells() {
    for (const uint32_t cell : pending_cells_) {
        const uint64_t word = std::exchange(words_[cell], 0);
        const uint64_t row_count = word >> (64 - count_bit_count_);
        const uint32_t group = groups_.cell_groups[cell];
        groups_.row_counts[group] += static_cast<int64_t>(row_count);
        if (sum_ != nullptr) {
            // Intermediate results can wrap around, but the sum fits.
            const uint64_t code_sum = word & (UINT64_MAX >> count_bit_count_);
            const uint64_t sum = (static_cast<uint64_t>(frame_.base) * row_count) + (code_sum * frame_.step);
            sum_->MergeState(group, static_cast<int64_t>(sum), /*ignored_row_count=*/0);
        }
    }
    pending_cells_.clear();
    pending_row_count_ = 0;
}

}  // namespace splitplan
