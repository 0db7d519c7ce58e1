#include "bridge/byte_stream.hpp"

#include <zstd.h>

#include <cstring>
#include <memory>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr char kRawMode = 0;
constexpr char kRepeatedMode = 1;
constexpr char kZstdMode = 2;
constexpr size_t kMinZstdBytes = 64;

/// Transposes between an array of values and its byte planes. The constant width lets the compiler vectorize.
template <bool kToPlanes, size_t kWidth = 16>
void TransposeBytes(const char* __restrict input, char* __restrict output, size_t value_count, size_t width) {
    if constexpr (kWidth > 1) {
        if (width < kWidth) {
            TransposeBytes<kToPlanes, kWidth / 2>(input, output, value_count, width);
            return;
        }
    }
#pragma GCC ivdep
    for (size_t value_index = 0; value_index < value_count; ++value_index) {
        for (size_t plane_index = 0; plane_index < kWidth; ++plane_index) {
            const size_t value_offset = value_index * kWidth + plane_index;
            const size_t plane_offset = plane_index * value_count + value_index;
            output[kToPlanes ? plane_offset : value_offset] = input[kToPlanes ? value_offset : plane_offset];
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

void ByteStreamWriter::WriteValues(std::string_view values, size_t width) {
    const size_t value_count = values.size() / width;
    std::string planes(values.size(), '\0');
    TransposeBytes<true>(values.begin(), planes.data(), value_count, width);
    for (size_t plane_index = 0; plane_index < width; ++plane_index) {
        WriteBytes(std::string_view(planes).substr(plane_index * value_count, value_count));
    }
}

std::string ByteStreamReader::ReadBytes(uint64_t byte_count) {
    std::string bytes = AllocateOutput(byte_count);
    DecodeStream(bytes.data(), byte_count);
    return bytes;
}

std::string ByteStreamReader::ReadValues(uint64_t value_count, size_t width) {
    std::string planes = AllocateOutput(value_count * width);
    for (size_t plane_index = 0; plane_index < width; ++plane_index) {
        DecodeStream(planes.data() + plane_index * value_count, value_count);
    }
    std::string values(planes.size(), '\0');
    TransposeBytes<false>(planes.data(), values.data(), value_count, width);
    return values;
}

std::string ByteStreamReader::AllocateOutput(uint64_t byte_count) {
    if (byte_count > kMaxDecodedBytes - decoded_bytes_) {
        throw Error(ErrorCode::kInvalidBatch, "batch decodes to more than max_decoded_bytes={}", kMaxDecodedBytes);
    }
    decoded_bytes_ += byte_count;
    std::string output(byte_count, '\0');
    return output;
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
