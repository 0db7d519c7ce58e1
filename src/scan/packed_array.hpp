// Arrays of unsigned integers with a fixed number of bits each.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

namespace splitplan {

static_assert(std::endian::native == std::endian::little);

/// A view of bit-packed values. One unaligned 8-byte load reads any value.
struct PackedArray {
    /// Readable bytes after the last value, so that vector loads need no bounds check.
    static constexpr uint64_t kPaddingBytes = 80;

    const uint8_t* bytes = nullptr;
    uint32_t bit_width = 0;  ///< From 1 to 57, or 64.

    static uint32_t GetBitWidth(uint64_t maximum_value) {
        const auto bit_width = static_cast<uint32_t>(std::bit_width(maximum_value | 1));
        return bit_width > 57 ? 64 : bit_width;
    }

    static uint64_t GetByteCount(uint64_t value_count, uint32_t bit_width) {
        return (value_count * bit_width / 8) + kPaddingBytes;
    }

    [[nodiscard]] uint64_t GetMask() const { return ~uint64_t{0} >> (64 - bit_width); }

    [[nodiscard]] const uint8_t* GetAddress(uint64_t index) const { return bytes + (index * bit_width / 8); }

    /// Starts to load the values from index `begin` to `end` into the CPU cache.
    void PrefetchValues(uint64_t begin, uint64_t end) const {
        constexpr uint64_t kCacheLineBytes = 64;
        for (const uint8_t* line = GetAddress(begin); line < GetAddress(end) + kCacheLineBytes;
             line += kCacheLineBytes) {
            __builtin_prefetch(line);
            asm volatile("");  // GCC would remove a loop without another effect.
        }
    }

    [[nodiscard]] uint64_t GetValue(uint64_t index) const {
        uint64_t word = 0;
        std::memcpy(&word, GetAddress(index), sizeof(word));
        return (word >> (index * bit_width % 8)) & GetMask();
    }
};

/// Writes the values of a PackedArray in order.
class BitPacker {
public:
    /// `output` must have PackedArray::GetByteCount bytes.
    BitPacker(uint8_t* output, uint32_t bit_width) : output_(output), bit_width_(bit_width) {}

    void AppendValue(uint64_t value) {
        pending_bits_ |= value << pending_bit_count_;
        std::memcpy(output_, &pending_bits_, sizeof(pending_bits_));
        const uint32_t byte_count = (pending_bit_count_ + bit_width_) / 8;
        output_ += byte_count;
        pending_bits_ = byte_count == 8 ? 0 : pending_bits_ >> (byte_count * 8);
        pending_bit_count_ = (pending_bit_count_ + bit_width_) % 8;
    }

    void AppendValues(std::span<const uint64_t> values);
    /// Appends the first `count` values of a PackedArray with the same bit width.
    void AppendPackedValues(const uint8_t* bytes, size_t count);

private:
    uint8_t* output_;
    uint32_t bit_width_;
    uint32_t pending_bit_count_ = 0;
    uint64_t pending_bits_ = 0;
};

}  // namespace splitplan
