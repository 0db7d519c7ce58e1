// Holds a column's integers until all are known and its frame of reference can be chosen.
#pragma once

#include <functional>
#include <vector>

#include "scan/build_scheduler.hpp"
#include "scan/huge_page_allocator.hpp"
#include "scan/kernels.hpp"

namespace splitplan {

/// Bit-packs each appended vector by itself, because page faults on 8 bytes per value would cost more than packing.
/// Not thread-safe.
class IntegerBuffer {
public:
    /// Returns false, without a change, if the values would span all 64 bits, which leaves no code for NULL.
    bool TryAppendIntegers(const IntegerVector& integers, size_t count);
    /// Replays the appended vectors.
    void VisitIntegers(const std::function<void(const IntegerVector& integers, size_t count)>& visit) const;
    /// Appends the code of each value in the result of GetFrame.
    void WriteCodes(BitPacker& packer, const BuildScheduler& scheduler) const;

    /// Returns the frame with the fewest codes that represents all values.
    [[nodiscard]] FrameOfReference GetFrame() const;
    [[nodiscard]] bool HasNulls() const { return has_nulls_; }
    /// Returns true if the values ascend and NULLs come last.
    [[nodiscard]] bool IsSorted() const { return is_sorted_; }
    /// Returns the number of distinct values, including NULL. Requires sorted values.
    [[nodiscard]] uint64_t CountRuns() const { return run_count_ + (has_nulls_ ? 1 : 0); }

private:
    struct PackedVector {
        FrameOfReference frame;
        size_t count = 0;
        size_t block_index = 0;
        size_t block_offset = 0;
    };

    void UpdateStep(std::span<const int64_t> values, int64_t reference_value);
    void PackVector(const IntegerVector& integers, size_t count, FrameOfReference frame);
    [[nodiscard]] PackedArray GetCodes(const PackedVector& vector) const;
    void UnpackVector(const PackedVector& vector, IntegerVector& integers) const;

    std::vector<PackedVector> vectors_;
    std::vector<HugePageVector<uint8_t>> blocks_;  ///< They hold the packed bytes.
    int64_t minimum_ = INT64_MAX;
    int64_t maximum_ = INT64_MIN;
    uint64_t step_ = 0;       ///< The greatest common divisor of the differences between values.
    uint64_t run_count_ = 0;  ///< Without that of NULL.
    bool has_nulls_ = false;
    bool is_sorted_ = true;
};

}  // namespace splitplan
