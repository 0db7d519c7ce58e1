// Replaces the array from cells to groups of a dense aggregation when a row group has too many cells for it.
#pragma once

#include <hwy/cache_control.h>

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "scan/kernels.hpp"

namespace splitplan {

/// A hash table with linear probing. Not thread-safe.
class SparseCells {
public:
    /// The next row group probably has as many groups as the last, which had `group_count`.
    void ClearGroups(size_t group_count) {
        slots_.clear();
        expected_group_count_ = group_count;
    }

    /// Makes room for kVectorSize further groups. `group_cells` has the cell of each group so far.
    void ReserveGroups(std::span<const uint32_t> group_cells) {
        const size_t slot_count =
            std::bit_ceil(2 * (std::max(expected_group_count_, group_cells.size()) + kVectorSize));
        if (slot_count > slots_.size()) {
            slots_.assign(slot_count, {});
            shift_ = 64 - std::countr_zero(slot_count);
            for (uint32_t group = 0; group < group_cells.size(); ++group) {
                FindGroup(group_cells[group]) = group;
            }
        }
    }

    void PrefetchCell(uint32_t cell) const { hwy::Prefetch(&slots_[HashCell(cell)]); }

    /// If the result is kNoMatch, the caller must overwrite it before the next call.
    uint32_t& FindGroup(uint32_t cell) {
        size_t index = HashCell(cell);
        while (std::min(slots_[index].cell ^ cell, ~slots_[index].group) != 0) {  // One branch instead of two.
            index = (index + 1) & (slots_.size() - 1);
        }
        slots_[index].cell = cell;
        return slots_[index].group;
    }

private:
    struct HashSlot {
        uint32_t cell = 0;
        uint32_t group = kNoMatch;
    };

    [[nodiscard]] size_t HashCell(uint64_t cell) const {
        constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
        cell *= kGoldenRatio;
        return ((cell ^ (cell >> 32)) * kGoldenRatio) >> shift_;
    }

    std::vector<HashSlot> slots_;
    size_t shift_ = 0;
    size_t expected_group_count_ = 0;
};

}  // namespace splitplan
