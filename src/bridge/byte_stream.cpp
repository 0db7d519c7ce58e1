#include "bridge/byte_stream.hpp"

#include <zstd.h>

#include <array>
#include <cstring>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr char kRawMode = 0;
constexpr char kRepeatedMode = 1;
constexpr char kZstdMode = 2;
constexpr char kTransformMode = 3;
constexpr char kDictionaryMode = 4;
constexpr char kTupleMode = 5;
constexpr size_t kMinZstdBytes = 64;
constexpr size_t kMaxWidth = 16;
constexpr size_t kBlockValueCount = 2048;

using PlanePointers = std::array<char*, kMaxWidth>;

bool IsTransformable(size_t width) { return width == sizeof(uint32_t) || width == sizeof(uint64_t); }

/// Assembles an array of values from its byte planes. The constant width lets the compiler vectorize.
template <size_t kWidth = kMaxWidth>
void TransposeBytes(char* __restrict values, const PlanePointers& planes, size_t value_count, size_t width) {
    if constexpr (kWidth > 1) {
        if (width < kWidth) {
            TransposeBytes<kWidth / 2>(values, planes, value_count, width);
            return;
        }
    }
    const PlanePointers local_planes = planes;  // The output cannot alias a local copy.
#pragma GCC ivdep
    for (size_t value_index = 0; value_index < value_count; ++value_index) {
        for (size_t plane_index = 0; plane_index < kWidth; ++plane_index) {
            values[(value_index * kWidth) + plane_index] = local_planes[plane_index][value_index];
        }
    }
}

ZSTD_CCtx* GetCompressionContext() {
    thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
    return context.get();
}

ZSTD_DCtx* GetDecompressionContext() {
    thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
    return context.get();
}

}  // namespace

void ByteStreamWriter::WriteBytes(std::string_view bytes) {
    if (bytes.empty()) {
        return;
    }
    if (bytes.starts_with(bytes.substr(1))) {
        output_ += {kRepeatedMode, bytes.front()};
        return;
    }
    const size_t mode_offset = output_.size();
    if (use_zstd_ && bytes.size() >= kMinZstdBytes) {
        output_.resize(mode_offset + 1 + bytes.size(), kZstdMode);
        // The call fails if the frame would be larger than the raw bytes.
        const size_t frame_bytes = ZSTD_compressCCtx(GetCompressionContext(), &output_[mode_offset + 1], bytes.size(),
                                                     bytes.data(), bytes.size(), 1);
        if (ZSTD_isError(frame_bytes) == 0) {
            output_.resize(mode_offset + 1 + frame_bytes);
            return;
        }
        output_.resize(mode_offset);
    }
    output_ += kRawMode;
    output_ += bytes;
}

template <typename Word, size_t kStride>
void ByteStreamWriter::WritePlanes(const char* values, size_t value_count) {
    const auto load_word = [values](size_t index) {
        Word word = 0;
        std::memcpy(&word, values + (index * kStride * sizeof(Word)), sizeof(Word));
        return word;
    };
    Word varying_bits = 0;
    for (size_t index = 0; index < value_count; ++index) {
        varying_bits |= load_word(index) ^ load_word(0);
    }
    std::string plane(value_count, '\0');
    for (size_t shift = 0; shift < 8 * sizeof(Word); shift += 8) {
        // A repeated byte has the same stream for every length.
        const size_t byte_count = static_cast<uint8_t>(varying_bits >> shift) == 0 ? 1 : value_count;
        char* __restrict bytes = plane.data();
        for (size_t index = 0; index < byte_count; ++index) {
            bytes[index] = static_cast<char>(load_word(index) >> shift);
        }
        WriteBytes({bytes, byte_count});
    }
}

void ByteStreamWriter::WriteValues(std::span<char> values, size_t width, bool is_double) {
    const size_t value_count = values.size() / width;
    if (use_zstd_ && value_count >= kMinZstdBytes && IsTransformable(width)) {
        if (const auto transform = TransformValues(values, width, is_double)) {
            WriteTransform(*transform);
        }
    }
    switch (value_count == 0 ? 0 : width) {
        case sizeof(uint16_t):
            return WritePlanes<uint16_t>(values.data(), value_count);
        case sizeof(uint32_t):
            return WritePlanes<uint32_t>(values.data(), value_count);
        case sizeof(uint64_t):
            return WritePlanes<uint64_t>(values.data(), value_count);
        case kMaxWidth:
            WritePlanes<uint64_t, 2>(values.data(), value_count);
            return WritePlanes<uint64_t, 2>(values.data() + sizeof(uint64_t), value_count);
        default:
            return WriteBytes({values.data(), values.size()});
    }
}

void ByteStreamWriter::WriteDictionarySize(uint8_t entry_count) {
    output_ += {kDictionaryMode, static_cast<char>(entry_count)};
}

std::optional<uint8_t> ByteStreamReader::TryReadDictionarySize() {
    return input_.starts_with(kDictionaryMode) ? std::optional<uint8_t>(ConsumeInput(2).back()) : std::nullopt;
}

void ByteStreamWriter::WriteTupleMode() { output_ += kTupleMode; }

bool ByteStreamReader::TryReadTupleMode() { return input_.starts_with(kTupleMode) && !ConsumeInput(1).empty(); }

void ByteStreamWriter::WriteTransform(const ValueTransform& transform) {
    const auto decimal_code = static_cast<char>(transform.decimal_count ? *transform.decimal_count + 1 : 0);
    output_ += {kTransformMode, static_cast<char>(transform.is_delta), decimal_code};
    output_.append(reinterpret_cast<const char*>(&transform.base), sizeof(transform.base));
}

ValueTransform ByteStreamReader::ReadTransform(size_t width) {
    const auto header = ConsumeInput(3);
    const auto decimal_code = static_cast<uint8_t>(header[2]);
    if (!IsTransformable(width) || decimal_code > ValueTransform::kMaxDecimalCount + 1) {
        throw Error(ErrorCode::kInvalidBatch, "no transform has width={} and decimal_code={}", width, decimal_code);
    }
    ValueTransform transform{.is_delta = header[1] != 0};
    ConsumeInput(sizeof(transform.base)).copy(reinterpret_cast<char*>(&transform.base), sizeof(transform.base));
    if (decimal_code > 0) {
        transform.decimal_count = decimal_code - 1;
    }
    return transform;
}

void ValueArray::ReadValues(size_t value_count, void* output) {
    const size_t width = planes_.size();
    for (size_t offset = 0; offset < value_count; offset += kBlockValueCount) {
        const size_t block_value_count = std::min(value_count - offset, kBlockValueCount);
        const std::span block(static_cast<char*>(output) + (offset * width), block_value_count * width);
        PlanePointers planes{};
        for (size_t index = 0; index < width; ++index) {
            planes[index] = planes_[index].bytes.get() + (planes_[index].is_repeated ? 0 : next_index_);
        }
        TransposeBytes(block.data(), planes, block_value_count, width);
        if (transform_) {
            RestoreValues(*transform_, block, width);
        }
        next_index_ += block_value_count;
    }
}

std::optional<char> ValueArray::GetRepeatedByte() const {
    return planes_[0].is_repeated ? std::optional(planes_[0].bytes[0]) : std::nullopt;
}

std::string ByteStreamReader::ReadBytes(uint64_t byte_count) {
    CountDecodedBytes(byte_count);
    std::string bytes(byte_count, '\0');
    DecodeStream(bytes.data(), byte_count);
    return bytes;
}

ValueArray ByteStreamReader::ReadValues(uint64_t value_count, size_t width) {
    CountDecodedBytes(value_count * width);
    ValueArray values;
    if (value_count > 0 && input_.starts_with(kTransformMode)) {
        values.transform_ = ReadTransform(width);
    }
    values.planes_.resize(width);
    for (auto& plane : values.planes_) {
        plane.is_repeated = value_count > 0 && input_.starts_with(kRepeatedMode);
        const size_t byte_count = plane.is_repeated ? std::min<size_t>(value_count, kBlockValueCount) : value_count;
        plane.bytes = std::make_unique_for_overwrite<char[]>(byte_count);  // NOLINT(*-avoid-c-arrays)
        DecodeStream(plane.bytes.get(), byte_count);
    }
    return values;
}

void ByteStreamReader::CountDecodedBytes(uint64_t byte_count) {
    if (byte_count > kMaxDecodedBytes - decoded_bytes_) {
        throw Error(ErrorCode::kInvalidBatch, "batch decodes to more than max_decoded_bytes={}", kMaxDecodedBytes);
    }
    decoded_bytes_ += byte_count;
}

void ByteStreamReader::DecodeStream(char* output, size_t byte_count) {
    if (byte_count == 0) {
        return;
    }
    const char mode = ConsumeInput(1).front();
    if (mode == kRawMode) {
        ConsumeInput(byte_count).copy(output, byte_count);
    } else if (mode == kRepeatedMode) {
        std::memset(output, ConsumeInput(1).front(), byte_count);
    } else if (mode == kZstdMode) {
        // A zstd error code exceeds any input size, so ConsumeInput rejects it.
        const auto frame = ConsumeInput(ZSTD_findFrameCompressedSize(input_.data(), input_.size()));
        if (ZSTD_decompressDCtx(GetDecompressionContext(), output, byte_count, frame.data(), frame.size()) !=
            byte_count) {
            throw Error(ErrorCode::kInvalidBatch, "zstd frame does not decode to byte_count={}", byte_count);
        }
    } else {
        throw Error(ErrorCode::kInvalidBatch, "unknown stream mode={}", static_cast<int>(mode));
    }
}

std::string_view ByteStreamReader::ConsumeInput(size_t byte_count) {
    if (byte_count > input_.size()) {
        throw Error(ErrorCode::kInvalidBatch, "stream is truncated or malformed at remaining_bytes={}", input_.size());
    }
    const auto bytes = input_.substr(0, byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
}

}  // namespace splitplan
