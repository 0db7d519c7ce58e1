// Constructs DuckDB strings without the memcpy call of variable length that dominates the cost of short ones.
#pragma once

#include <duckdb/common/types/string_type.hpp>

#include <array>
#include <bit>

namespace splitplan {

/// Returns `string_t(bytes, length)`. It can read all bytes before `buffer_end`.
inline duckdb::string_t MakeString(const char* bytes, uint32_t length, const char* buffer_end) {
    constexpr uint32_t kInlineLength = duckdb::string_t::INLINE_LENGTH;
    if (length > kInlineLength || buffer_end - bytes < kInlineLength) {
        return {bytes, length};
    }
    // The layout is the length, then the bytes, padded with zeros.
    static constexpr std::array<uint32_t, 6> kMasks = {UINT32_MAX, UINT32_MAX, UINT32_MAX};
    const auto* mask = duckdb::const_data_ptr_cast(kMasks.data()) + (kInlineLength - length);
    const auto* source = duckdb::const_data_ptr_cast(bytes);
    const uint64_t prefix = duckdb::Load<uint32_t>(source) & duckdb::Load<uint32_t>(mask);
    const uint64_t suffix = duckdb::Load<uint64_t>(source + 4) & duckdb::Load<uint64_t>(mask + 4);
    return std::bit_cast<duckdb::string_t>(std::array{length | (prefix << 32), suffix});
}

}  // namespace splitplan
