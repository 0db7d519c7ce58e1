// Numbered byte strings in one heap, with a hash index.
#pragma once

#include <string>
#include <vector>

#include "base/digest.hpp"
#include "scan/build_scheduler.hpp"
#include "scan/kernels.hpp"

namespace splitplan {

/// Unlike a hash map of strings, it allocates nothing per entry and grows without reading the entries. Its const
/// methods are thread-safe.
class StringTable {
public:
    static uint32_t HashBytes(std::string_view bytes) { return ComputeChecksum(bytes); }

    /// Doubles the arrays that are almost full. Unlike their growth in AppendEntry, this yields while it copies.
    void GrowCapacity(const BuildScheduler& scheduler);
    /// Prevents the growth of a heap that stays within `byte_count`. Makes that much resident, so that a worker's
    /// measurement of its memory includes it before further allocations are approved.
    void ReserveHeap(uint64_t byte_count);
    /// Returns the number of a new entry, which is not indexed.
    uint32_t AppendEntry(std::string_view bytes);
    /// Returns the number of the indexed entry that equals `bytes`, after adding it if necessary.
    uint32_t InsertEntry(std::string_view bytes, uint32_t hash);
    /// Returns kNoMatch if no indexed entry equals `bytes`.
    [[nodiscard]] uint32_t FindEntry(std::string_view bytes, uint32_t hash) const {
        return slots_[FindSlot(bytes, hash)].number;
    }
    /// Loads the slots and the entries that lookups of `hashes` will probably read into the CPU cache.
    void PrefetchEntries(std::span<const uint32_t> hashes) const;

    [[nodiscard]] uint32_t GetEntryCount() const { return offsets_.size() - 1; }
    [[nodiscard]] std::string_view GetEntry(uint32_t number) const {
        return {heap_.data() + offsets_[number], offsets_[number + 1] - offsets_[number]};
    }
    /// Returns the concatenated entries.
    [[nodiscard]] const std::string& GetHeap() const { return heap_; }
    /// Returns the boundaries of the entries in the heap.
    [[nodiscard]] const std::vector<uint64_t>& GetOffsets() const { return offsets_; }
    [[nodiscard]] uint64_t GetMemoryBytes() const {
        return heap_.size() + std::span(offsets_).size_bytes() + std::span(slots_).size_bytes();
    }

private:
    struct Slot {
        uint32_t hash = 0;
        uint32_t number = kNoMatch;
    };

    /// Returns the slot that holds `bytes`, or the empty slot for it.
    [[nodiscard]] size_t FindSlot(std::string_view bytes, uint32_t hash) const;
    void GrowIndex();

    std::string heap_;
    std::vector<uint64_t> offsets_{0};
    std::vector<Slot> slots_ = std::vector<Slot>(256);  ///< Linear probing. The size is a power of 2.
};

}  // namespace splitplan
