#include "scan/integer_buffer.hpp"

#include <algorithm>
#include <numeric>

namespace splitplan {
namespace {

constexpr uint32_t kMaxExtraBitCount = 8;

FrameOfReference MakeFrame(ValueRange range) { return {.base = range.minimum, .null_code = range.GetWidth() + 1}; }

uint32_t GetBitWidth(const FrameOfReference& frame) { return PackedArray::GetBitWidth(frame.null_code); }

uint64_t CountChanges(std::span<const int64_t> values) {
    uint64_t change_count = 0;
    for (size_t index = 1; index < values.size(); ++index) {
        change_count += values[index] != values[index - 1] ? 1 : 0;
    }
    return change_count;
}

void AppendCodes(const IntegerVector& integers, size_t count, const FrameOfReference& frame, BitPacker& packer) {
    VectorArray<uint64_t> codes;
    EncodeIntegers(integers, count, frame, codes.data());
    packer.AppendValues({codes.data(), count});
}

}  // namespace

bool IntegerBuffer::TryAppendIntegers(const IntegerVector& integers, size_t count) {
    VectorArray<int64_t> buffer;
    const auto values = integers.GetNonNullValues(count, buffer);
    FrameOfReference frame;
    if (!values.empty()) {
        const auto [minimum, maximum] = FindExtremes(values);
        if (std::min(minimum_, minimum) == INT64_MIN && std::max(maximum_, maximum) == INT64_MAX) {
            return false;
        }
        UpdateStep(values, minimum_ <= maximum_ ? minimum_ : minimum);
        is_sorted_ = is_sorted_ && !has_nulls_ && maximum_ <= minimum && std::ranges::is_sorted(values) &&
                     (!integers.has_null_flags || std::ranges::is_sorted(std::span(integers.null_flags).first(count)));
        if (is_sorted_) {
            run_count_ += (run_count_ == 0 || maximum_ < minimum ? 1 : 0) + CountChanges(values);
        }
        minimum_ = std::min(minimum_, minimum);
        maximum_ = std::max(maximum_, maximum);
        frame = MakeFrame({.minimum = minimum, .maximum = maximum});
        // If the frame of all values so far is also the final one, WriteCodes can copy the vector.
        const FrameOfReference shared_frame = MakeFrame({.minimum = minimum_, .maximum = maximum_});
        if (GetBitWidth(shared_frame) <= GetBitWidth(frame) + kMaxExtraBitCount) {
            frame = shared_frame;
        }
    }
    has_nulls_ = has_nulls_ || values.size() < count;
    PackVector(integers, count, frame);
    return true;
}

void IntegerBuffer::UpdateStep(std::span<const int64_t> values, int64_t reference_value) {
    for (size_t index = 0; index < values.size() && step_ != 1; ++index) {
        const uint64_t distance =
            static_cast<uint64_t>(std::max(values[index], reference_value)) - std::min(values[index], reference_value);
        if (step_ == 0 || distance % step_ != 0) {
            step_ = std::gcd(step_, distance);
        }
    }
}

void IntegerBuffer::PackVector(const IntegerVector& integers, size_t count, FrameOfReference frame) {
    const uint32_t bit_width = GetBitWidth(frame);
    const size_t byte_count = duckdb::AlignValue(PackedArray::GetByteCount(count, bit_width));
    if (blocks_.empty() || blocks_.back().size() + byte_count > blocks_.back().capacity()) {
        constexpr size_t kBlockBytes = 256 << 10;
        blocks_.emplace_back().reserve(vectors_.empty() ? byte_count : kBlockBytes);
    }
    HugePageVector<uint8_t>& block = blocks_.back();
    vectors_.push_back(
        {.frame = frame, .count = count, .block_index = blocks_.size() - 1, .block_offset = block.size()});
    block.resize(block.size() + byte_count);
    BitPacker packer(&block[vectors_.back().block_offset], bit_width);
    AppendCodes(integers, count, frame, packer);
}

PackedArray IntegerBuffer::GetCodes(const PackedVector& vector) const {
    return {.bytes = &blocks_[vector.block_index][vector.block_offset], .bit_width = GetBitWidth(vector.frame)};
}

void IntegerBuffer::UnpackVector(const PackedVector& vector, IntegerVector& integers) const {
    VectorArray<uint32_t> rows;
    integers.has_null_flags = has_nulls_;
    DecodeIntegers(GetCodes(vector), vector.frame, SelectRange(0, vector.count, rows), integers);
}

void IntegerBuffer::VisitIntegers(const std::function<void(const IntegerVector&, size_t)>& visit) const {
    IntegerVector integers;
    for (const PackedVector& vector : vectors_) {
        UnpackVector(vector, integers);
        visit(integers, vector.count);
    }
}

void IntegerBuffer::WriteCodes(BitPacker& packer, const BuildScheduler& scheduler) const {
    const FrameOfReference frame = GetFrame();
    IntegerVector integers;
    for (const PackedVector& vector : vectors_) {
        scheduler.yield_cpu();
        if (vector.frame == frame) {
            packer.AppendPackedValues(GetCodes(vector).bytes, vector.count);
        } else {
            UnpackVector(vector, integers);
            AppendCodes(integers, vector.count, frame, packer);
        }
    }
}

FrameOfReference IntegerBuffer::GetFrame() const {
    if (minimum_ > maximum_) {
        return {};
    }
    const uint64_t step = std::max<uint64_t>(step_, 1);
    return {.base = minimum_, .step = step, .null_code = ((static_cast<uint64_t>(maximum_) - minimum_) / step) + 1};
}

}  // namespace splitplan
