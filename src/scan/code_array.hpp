// A column of a small dimension as an array by the dimension's key.
#pragma once

#include "scan/build_scheduler.hpp"
#include "scan/encoded_column.hpp"

namespace splitplan {

/// Maps each value of a unique integer key to the code of another column of its row. Immutable. Thread-safe.
class CodeArray {
public:
    /// Returns true if the range of `keys` is so narrow that an array costs about as much as their index.
    static bool SupportsKeys(const EncodedColumn& keys);

    /// `keys` must be unique and supported, and `column` must have narrow codes.
    CodeArray(const EncodedColumn& keys, const EncodedColumn& column, const BuildScheduler& scheduler);

    /// `key_codes` belong to `keys`, which has the encoding kFrameOfReference. Writes the column's null_code for a key
    /// that is NULL or has no row.
    void LookUpCodes(std::span<const uint32_t> key_codes, const EncodedColumn& keys, uint32_t* codes) const;
    /// Bit i of `words` stands for the key `64 * first_word + i`. Clears the bits of the keys that have another code
    /// than `code`. A key without a row has the null_code.
    void KeepKeysWithCode(uint32_t code, int64_t first_word, std::span<uint64_t> words) const;
    [[nodiscard]] uint64_t GetMemoryBytes() const { return bytes_.size() + std::span(words_).size_bytes(); }

private:
    ValueRange key_range_;
    // One of these has an element for each value of `key_range_`, and then the null_code.
    HugePageVector<uint8_t> bytes_;
    HugePageVector<uint32_t> words_;
};

}  // namespace splitplan
