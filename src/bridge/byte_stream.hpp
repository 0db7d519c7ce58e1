// The byte streams that make up a batch. The reader knows each stream's decoded size from the preceding streams.
//
// A stream is a mode byte followed by the raw bytes, one repeated byte or one zstd frame. An array of fixed-width
// values is stored as one stream per byte position, so that unused high bytes cost nothing.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace splitplan {

/// Not thread-safe.
class ByteStreamWriter {
public:
    explicit ByteStreamWriter(bool use_zstd) : use_zstd_(use_zstd) {}

    void WriteBytes(std::string_view bytes);
    /// `width` is 1, 2, 4, 8 or 16.
    void WriteValues(std::string_view values, size_t width);
    std::string TakeOutput() { return std::move(output_); }

private:
    bool use_zstd_;
    std::string output_;
};

/// Reads untrusted input. Throws INVALID_BATCH. Not thread-safe.
class ByteStreamReader {
public:
    /// The limit on the total decoded size of one batch.
    static constexpr uint64_t kMaxDecodedBytes = 256 << 20;

    explicit ByteStreamReader(std::string_view input) : input_(input) {}

    std::string ReadBytes(uint64_t byte_count);
    std::string ReadValues(uint64_t value_count, size_t width);
    [[nodiscard]] size_t GetRemainingBytes() const { return input_.size(); }

private:
    std::string AllocateOutput(uint64_t byte_count);
    void DecodeStream(char* output, size_t byte_count);
    std::string_view ConsumeInput(size_t byte_count);

    std::string_view input_;
    uint64_t decoded_bytes_ = 0;
};

}  // namespace splitplan
