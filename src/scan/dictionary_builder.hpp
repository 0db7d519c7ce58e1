// Assigns codes to the byte strings of a column.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

namespace splitplan {

/// Codes are assigned in order of first occurrence. Not thread-safe.
class DictionaryBuilder {
public:
    /// Returns the code of an entry that equals `bytes`. Once most values have proved unique, it reuses only the code
    /// of the preceding call.
    uint32_t AssignCode(std::string_view bytes);
    /// Returns the code of a new entry.
    uint32_t AppendEntry(std::string_view bytes);

    [[nodiscard]] uint32_t GetEntryCount() const { return offsets_.size() - 1; }
    [[nodiscard]] std::string_view GetEntry(uint32_t code) const {
        return {heap_.data() + offsets_[code], offsets_[code + 1] - offsets_[code]};
    }
    /// Returns the concatenated entries.
    [[nodiscard]] const std::string& GetHeap() const { return heap_; }
    /// Returns the boundaries of the entries in the heap.
    [[nodiscard]] const std::vector<uint64_t>& GetOffsets() const { return offsets_; }

private:
    std::string heap_;
    std::vector<uint64_t> offsets_{0};
    absl::flat_hash_map<std::string, uint32_t> codes_;
    size_t hit_count_ = 0;
    uint32_t last_code_ = 0;
};

}  // namespace splitplan
