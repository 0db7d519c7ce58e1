// Replaces the array from cells to groups of a dense aggregation when a row group has too many cells for it.
#pragma once

#include <vector>

#include "scan/kernels.hpp"

namespace splitplan {

/// A direct-mapped cache of recent cells that fits in the CPU cache. A cell that was evicted gets a further group,
/// which a later aggregate merges. Not thread-safe.
class SparseCells {
public:
    /// Must be called before the first lookup in each row group.
    void ClearGroups() { slots_.assign(size_t{1} << kSlotBitCount, {}); }

    /// If the result is kNoMatch, the caller must overwrite it before the next call.
    uint32_t& FindGroup(uint32_t cell) {
        constexpr uint32_t kGoldenRatio = 0x9E3779B1;
        Entry& slot = slots_[(cell * kGoldenRatio) >> (32 - kSlotBitCount)];
        return slot.group |= -static_cast<uint32_t>(std::exchange(slot.cell, cell) != cell);
    }

private:
    static constexpr int kSlotBitCount = 17;

    struct Entry {
        uint32_t cell = 0;
        uint32_t group = kNoMatch;
    };

    std::vector<Entry> slots_;
};

}  // namespace splitplan
