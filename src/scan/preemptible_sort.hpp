// An in-place sort that yields to the scheduler, which one call of a vectorized sort cannot.
#pragma once

#include <hwy/contrib/sort/vqsort.h>

#include <array>
#include <span>
#include <utility>

#include "scan/build_scheduler.hpp"

namespace splitplan {

/// Moves the values below the median of a sample to the front, without a branch per value. Returns their count.
template <typename Value>
size_t PartitionValues(std::span<Value> values, const BuildScheduler& scheduler) {
    std::array<Value, 63> sample{};
    for (size_t index = 0; index < sample.size(); ++index) {
        sample[index] = values[index * (values.size() / sample.size())];
    }
    hwy::VQSort(sample.data(), sample.size(), hwy::SortAscending());
    Value* boundary = values.data();
    VisitBlocks(values.size(), scheduler, [&](size_t first_index, size_t count) {
        const Value pivot = sample[sample.size() / 2];
        Value* next = boundary;
        for (Value& element : values.subspan(first_index, count)) {
            const Value value = std::exchange(element, *next);
            *next = value;
            next += static_cast<size_t>(value < pivot);
        }
        boundary = next;
    });
    return boundary - values.data();
}

/// Sorts in ascending order. No two of `values` can be equal.
template <typename Value>
void SortDistinctValues(std::span<Value> values, const BuildScheduler& scheduler) {
    constexpr size_t kMaxUninterruptedBytes = 2 << 20;
    while (values.size_bytes() > kMaxUninterruptedBytes) {
        const size_t lower_count = PartitionValues(values, scheduler);
        std::array parts = {values.first(lower_count), values.subspan(lower_count)};
        std::ranges::sort(parts, {}, &std::span<Value>::size);  // Bounds the recursion depth.
        SortDistinctValues(parts[0], scheduler);
        values = parts[1];
    }
    scheduler.yield_cpu();
    hwy::VQSort(values.data(), values.size(), hwy::SortAscending());
}

}  // namespace splitplan
