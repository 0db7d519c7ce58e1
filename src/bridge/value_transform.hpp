// Reversible transformations that turn an array of 4-byte or 8-byte values into small non-negative integers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>

namespace splitplan {

/// A value is `base` plus its stored integer, or with `is_delta` plus all stored integers up to its own. Sums wrap.
struct ValueTransform {
    static constexpr uint8_t kMaxDecimalCount = 10;

    uint64_t base = 0;
    bool is_delta = false;
    /// If set, the value is the double that results from dividing that sum by 10 to this power.
    std::optional<uint8_t> decimal_count;
};

/// Replaces `values`, of which there is at least one, with the integers to store. Returns nullopt, without
/// a change, if no transformation makes them smaller. `width` is 4 or 8.
std::optional<ValueTransform> TransformValues(std::span<char> values, size_t width, bool is_double);

/// Inverts TransformValues for the next `values` of an array, and advances `transform` past them.
void RestoreValues(ValueTransform& transform, std::span<char> values, size_t width);

}  // namespace splitplan
