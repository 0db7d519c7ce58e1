#include "scan/dictionary_builder.hpp"

#include <algorithm>

namespace splitplan {
namespace {

/// A dictionary of this size stops using its hash table if it has had more than kMaxMissesPerHit misses per hit.
constexpr size_t kLargeEntryCount = 1 << 16;
constexpr size_t kMaxMissesPerHit = 8;

}  // namespace

uint32_t DictionaryBuilder::AssignCode(std::string_view bytes) {
    if (GetEntryCount() > 0 && GetEntry(last_code_) == bytes) {
        return last_code_;
    }
    if (codes_.size() >= std::max(kLargeEntryCount, hit_count_ * kMaxMissesPerHit)) {
        last_code_ = AppendEntry(bytes);
    } else {
        const auto [entry, is_new] = codes_.try_emplace(bytes, GetEntryCount());
        hit_count_ += is_new ? 0 : 1;
        last_code_ = is_new ? AppendEntry(bytes) : entry->second;
    }
    return last_code_;
}

uint32_t DictionaryBuilder::AppendEntry(std::string_view bytes) {
    heap_.append(bytes);
    offsets_.push_back(heap_.size());
    return GetEntryCount() - 1;
}

}  // namespace splitplan
