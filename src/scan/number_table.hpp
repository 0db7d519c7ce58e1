// A hash index of fixed capacity on keys that are stored elsewhere and identified by number.
#pragma once

#include <algorithm>

#include "scan/build_scheduler.hpp"
#include "scan/kernels.hpp"

namespace splitplan {

/// A slot holds a number in its low bits, and bits of the key's hash in the others. Its const methods are thread-safe.
class NumberTable {
public:
    /// Every number must be below `max_key_count`.
    explicit NumberTable(size_t max_key_count = 0, const BuildScheduler& scheduler = {})
        : number_bit_count_(std::bit_width(max_key_count)),
          slots_(MakeFilledVector((max_key_count * kSlotsPerKey) + 1, kNoMatch, scheduler)) {}

    /// Returns the first number that can have `hash` and satisfies `is_match`, or kNoMatch.
    template <typename Predicate>
    [[nodiscard]] uint32_t FindNumber(uint32_t hash, const Predicate& is_match) const {
        const uint32_t slot = slots_[FindSlot(hash, is_match)];
        return slot == kNoMatch ? kNoMatch : slot ^ GetHashBits(hash);
    }

    /// Like FindNumber, but adds and returns `number` if there is no match.
    template <typename Predicate>
    uint32_t InsertNumber(uint32_t hash, uint32_t number, const Predicate& is_match) {
        uint32_t& slot = slots_[FindSlot(hash, is_match)];
        if (slot == kNoMatch) {
            slot = GetHashBits(hash) | number;
        }
        return slot ^ GetHashBits(hash);
    }

    /// Prefetches the slot of a hash that follows `hashes[index]`.
    void PrefetchLaterSlot(std::span<const uint32_t> hashes, size_t index) const {
        __builtin_prefetch(&slots_[GetFirstSlot(hashes[std::min(index + kPrefetchKeyCount, hashes.size() - 1)])]);
    }

    /// Writes the first number that can have each of `hashes`, or kNoMatch. Its cache misses overlap.
    void FindCandidates(std::span<const uint32_t> hashes, uint32_t* numbers) const {
        for (size_t index = 0; index < hashes.size(); ++index) {
            PrefetchLaterSlot(hashes, index);
            numbers[index] = FindNumber(hashes[index], [](uint32_t /*number*/) { return true; });
        }
    }

    [[nodiscard]] uint64_t GetMemoryBytes() const { return std::span(slots_).size_bytes(); }

private:
    static constexpr size_t kSlotsPerKey = 2;
    static constexpr size_t kPrefetchKeyCount = 32;

    [[nodiscard]] size_t GetFirstSlot(uint32_t hash) const { return (hash * slots_.size()) >> 32; }
    [[nodiscard]] uint32_t GetHashBits(uint32_t hash) const { return hash << number_bit_count_; }

    template <typename Predicate>
    [[nodiscard]] size_t FindSlot(uint32_t hash, const Predicate& is_match) const {
        size_t index = GetFirstSlot(hash);
        for (; slots_[index] != kNoMatch; index = index + 1 == slots_.size() ? 0 : index + 1) {
            const uint32_t number = slots_[index] ^ GetHashBits(hash);
            if (number >> number_bit_count_ == 0 && is_match(number)) {
                break;
            }
        }
        return index;
    }

    int number_bit_count_;
    HugePageVector<uint32_t> slots_;  ///< Linear probing. An empty slot is kNoMatch.
};

}  // namespace splitplan
