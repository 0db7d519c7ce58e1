// One-byte codes for a column with few distinct short strings, such as a status or a category.
#pragma once

#include <duckdb/common/types/string_type.hpp>

#include <array>
#include <bit>
#include <span>
#include <string>
#include <vector>

namespace splitplan {

/// Holds only strings that DuckDB stores inline, which it hashes and compares as two words. Not thread-safe.
class ShortStringDictionary {
public:
    /// Appends the code of `strings[index]` for each of `indexes`. Returns false, and appends none, if a string is too
    /// long or the dictionary is full.
    bool TryAppendStrings(const duckdb::string_t* strings, std::span<const uint32_t> indexes) {
        const size_t code_count = codes_.size();
        codes_.resize(code_count + indexes.size());
        for (char* output = codes_.data() + code_count; const uint32_t index : indexes) {
            if (!TryEncodeString(strings[index], *output++)) {
                codes_.resize(code_count);
                return false;
            }
        }
        return true;
    }

    /// Writes the code of each string to `codes` instead of appending it, and 0 where `null_flags`, if set, has a 1.
    /// Returns false if a string is too long or the dictionary is full.
    bool TryEncodeStrings(std::span<const duckdb::string_t> strings, const uint8_t* null_flags, int64_t* codes) {
        for (size_t index = 0; index < strings.size(); ++index) {
            if (null_flags != nullptr && null_flags[index] != 0) {
                codes[index] = 0;
            } else if (!TryEncodeString(strings[index], codes[index])) {
                return false;
            }
        }
        return true;
    }

    /// By code.
    [[nodiscard]] const std::vector<duckdb::string_t>& GetEntries() const { return entries_; }
    [[nodiscard]] const std::string& GetCodes() const { return codes_; }

private:
    using Words = std::array<uint64_t, 2>;
    static constexpr int kSlotBitCount = 10;

    template <typename Code>
    bool TryEncodeString(duckdb::string_t text, Code& code) {
        uint8_t& slot = FindSlot(text);
        if (slot == 0) [[unlikely]] {
            if (!text.IsInlined() || entries_.size() == UINT8_MAX) {
                return false;
            }
            entries_.push_back(text);
            slot = entries_.size();
        }
        code = static_cast<Code>(slot - 1);
        return true;
    }

    /// Returns the slot that holds `text`, or the empty slot for it.
    uint8_t& FindSlot(duckdb::string_t text) {
        constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
        const auto [first, second] = std::bit_cast<Words>(text);
        size_t index = (((std::rotl(first, 32) * kGoldenRatio) ^ second) * kGoldenRatio) >> (64 - kSlotBitCount);
        for (; slots_[index] != 0; index = (index + 1) % slots_.size()) {
            if (const auto entry = std::bit_cast<Words>(entries_[slots_[index] - 1]);
                entry[0] == first && entry[1] == second) {
                break;
            }
        }
        return slots_[index];
    }

    std::array<uint8_t, 1 << kSlotBitCount> slots_{};  ///< A code plus 1, or 0. Linear probing.
    std::vector<duckdb::string_t> entries_;
    std::string codes_;
};

}  // namespace splitplan
