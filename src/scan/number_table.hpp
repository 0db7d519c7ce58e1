// A hash index of fixed capacity on keys that are stored elsewhere and identified by number.
#pragma once

#include <algorithm>

#include "scan/build_scheduler.hpp"
#include "scan/kernels.hpp"

namespace splitplan {

/// Its const methods are thread-safe.
class NumberTable {
public:
    explicit NumberTable(size_t max_key_count = 0, const BuildScheduler& scheduler = {})
        : slots_(MakeFilledVector((max_key_count * kSlotsPerKey) + 1, Slot(), scheduler)) {}

    /// Returns the first number with `hash` that satisfies `is_match`, or kNoMatch.
    template <typename Predicate>
    [[nodiscard]] uint32_t FindNumber(uint32_t hash, const Predicate& is_match) const {
        return slots_[FindSlot(hash, is_match)].number;
    }

    /// Like FindNumber, but adds and returns `number` if there is no match.
    template <typename Predicate>
    uint32_t InsertNumber(uint32_t hash, uint32_t number, const Predicate& is_match) {
        Slot& slot = slots_[FindSlot(hash, is_match)];
        if (slot.number == kNoMatch) {
            slot = {.hash = hash, .number = number};
        }
        return slot.number;
    }

    /// Writes the first number with each of `hashes`, or kNoMatch. Its cache misses overlap.
    void FindCandidates(std::span<const uint32_t> hashes, uint32_t* numbers) const {
        for (size_t index = 0; index < hashes.size(); ++index) {
            __builtin_prefetch(&slots_[GetFirstSlot(hashes[std::min(index + kPrefetchKeyCount, hashes.size() - 1)])]);
            numbers[index] = FindNumber(hashes[index], [](uint32_t /*number*/) { return true; });
        }
    }

    [[nodiscard]] uint64_t GetMemoryBytes() const { return std::span(slots_).size_bytes(); }

private:
    static constexpr size_t kSlotsPerKey = 2;
    static constexpr size_t kPrefetchKeyCount = 32;

    struct Slot {
        uint32_t hash = 0;
        uint32_t number = kNoMatch;
    };

    [[nodiscard]] size_t GetFirstSlot(uint32_t hash) const { return (hash * slots_.size()) >> 32; }

    template <typename Predicate>
    [[nodiscard]] size_t FindSlot(uint32_t hash, const Predicate& is_match) const {
        size_t index = GetFirstSlot(hash);
        while (slots_[index].number != kNoMatch && (slots_[index].hash != hash || !is_match(slots_[index].number))) {
            index = index + 1 == slots_.size() ? 0 : index + 1;
        }
        return index;
    }

    HugePageVector<Slot> slots_;  ///< Linear probing.
};

}  // namespace splitplan
