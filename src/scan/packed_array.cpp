#include "scan/packed_array.hpp"

#include <bitpackinghelpers.h>

namespace splitplan {

void BitPacker::AppendValues(std::span<const uint64_t> values) {
    constexpr size_t kGroupSize = 32;
    while (!values.empty()) {
        if (pending_bit_count_ == 0 && values.size() >= kGroupSize) {
            duckdb_fastpforlib::fastpack(values.data(), reinterpret_cast<uint32_t*>(output_), bit_width_);
            output_ += kGroupSize * bit_width_ / 8;
            values = values.subspan(kGroupSize);
        } else {
            AppendValue(values.front());
            values = values.subspan(1);
        }
    }
}

void BitPacker::AppendPackedValues(const uint8_t* bytes, size_t count) {
    constexpr uint32_t kWordBits = 56;
    const PackedArray words{.bytes = bytes, .bit_width = kWordBits};
    const size_t word_count = count * bit_width_ / kWordBits;
    BitPacker packer = *this;
    packer.bit_width_ = kWordBits;
    for (size_t index = 0; index < word_count; ++index) {
        packer.AppendValue(words.GetValue(index));
    }
    packer.bit_width_ = count * bit_width_ % kWordBits;
    packer.AppendValue(words.GetValue(word_count) & ((uint64_t{1} << packer.bit_width_) - 1));
    packer.bit_width_ = bit_width_;
    *this = packer;
}

}  // namespace splitplan
