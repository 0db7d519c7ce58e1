// Identifies an entry of a cache without pointers, so that a lookup touches few cache lines.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>
#include <utility>

namespace splitplan {

struct CacheKey {
    uint64_t high = 0;
    uint64_t low = 0;

    /// Returns the 128-bit XXH3 hash of `name`. It does not resist chosen collisions, so users must not control `name`.
    static CacheKey HashName(std::string_view name);

    /// Returns a different key for each `index`.
    [[nodiscard]] CacheKey AddIndex(uint64_t index) const { return {.high = high, .low = low + index}; }

    auto operator<=>(const CacheKey&) const = default;

    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, CacheKey key) {
        return Hash::combine(std::move(hash), key.high, key.low);
    }
};

}  // namespace splitplan
