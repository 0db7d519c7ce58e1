// The byte streams that make up a batch. The reader knows each stream's decoded size from the preceding streams.
//
// A stream is a mode byte followed by the raw bytes, one repeated byte or one zstd frame. An array of fixed-width
// values is stored as one stream per byte position, so that unused high bytes cost nothing. A ValueTransform,
// with its own mode byte, can precede those streams. So can a dictionary's entry count.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "bridge/value_transform.hpp"

namespace splitplan {

/// Not thread-safe.
class ByteStreamWriter {
public:
    explicit ByteStreamWriter(bool use_zstd) : use_zstd_(use_zstd) {}

    void WriteBytes(std::string_view bytes);
    /// `width` is 1, 2, 4, 8 or 16. It can overwrite `values`.
    void WriteValues(std::span<char> values, size_t width, bool is_double);
    void WriteDictionarySize(uint8_t entry_count);
    /// Announces the format of tuple_batch.hpp.
    void WriteTupleMode();
    std::string TakeOutput() { return std::move(output_); }

private:
    void WriteTransform(const ValueTransform& transform);
    /// Writes the byte planes of every `kStride`-th `Word` from `values`.
    template <typename Word, size_t kStride = 1>
    void WritePlanes(const char* values, size_t value_count);

    bool use_zstd_;
    std::string output_;
};

/// A decompressed array of fixed-width values. It assembles them as they are read, so a repeated byte takes no memory
/// per value. Not thread-safe.
class ValueArray {
public:
    /// Writes the next `value_count` values to `output`.
    void ReadValues(size_t value_count, void* output);
    /// Returns the only value of a nonempty array of single bytes, if it was stored once.
    [[nodiscard]] std::optional<char> GetRepeatedByte() const;

private:
    friend class ByteStreamReader;

    /// The bytes at one position of every value.
    struct Plane {
        std::shared_ptr<char[]> bytes;  // NOLINT(*-avoid-c-arrays): a vector would be zeroed first.
        bool is_repeated = false;       ///< If true, `bytes` holds only one block of values.
    };

    std::vector<Plane> planes_;
    std::optional<ValueTransform> transform_;
    size_t next_index_ = 0;
};

/// Reads untrusted input. Throws INVALID_BATCH. Not thread-safe.
class ByteStreamReader {
public:
    /// The limit on the total decoded size of one batch.
    static constexpr uint64_t kMaxDecodedBytes = 256 << 20;

    explicit ByteStreamReader(std::string_view input) : input_(input) {}

    std::string ReadBytes(uint64_t byte_count);
    ValueArray ReadValues(uint64_t value_count, size_t width);
    /// Returns nullopt, without consuming input, unless WriteDictionarySize wrote the next bytes.
    std::optional<uint8_t> TryReadDictionarySize();
    /// Returns false, without consuming input, unless WriteTupleMode wrote the next byte.
    bool TryReadTupleMode();
    std::string_view ConsumeInput(size_t byte_count);
    [[nodiscard]] size_t GetRemainingBytes() const { return input_.size(); }

private:
    void CountDecodedBytes(uint64_t byte_count);
    ValueTransform ReadTransform(size_t width);
    void DecodeStream(char* output, size_t byte_count);

    std::string_view input_;
    uint64_t decoded_bytes_ = 0;
};

}  // namespace splitplan
