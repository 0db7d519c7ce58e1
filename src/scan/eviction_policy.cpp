#include "scan/eviction_policy.hpp"

#include <algorithm>
#include <cmath>

namespace splitplan {
namespace {

/// An access count halves after this number of accesses per resident entry.
constexpr double kHalfLifeAccessesPerEntry = 64;
constexpr size_t kAbsentEntriesPerResidentEntry = 4;
constexpr size_t kMinAbsentEntryCount = 1024;

}  // namespace

void EvictionPolicy::RecordAccess(const std::string& key) {
    while (absent_entries_.size() >
           kMinAbsentEntryCount + (kAbsentEntriesPerResidentEntry * resident_entries_.size())) {
        const std::string absent_key(absent_entries_.begin()->second);
        absent_entries_.erase(absent_entries_.begin());
        entries_.erase(absent_key);
    }
    clock_ += 1 / (kHalfLifeAccessesPerEntry * static_cast<double>(resident_entries_.size() + 1));
    const auto [entry, is_new] = entries_.try_emplace(key);
    const double decayed_count = is_new ? 0 : std::exp2(entry->second.score - clock_);
    UpdateEntry(*entry, {.score = clock_ + std::log2(decayed_count + 1), .byte_count = entry->second.byte_count});
}

std::vector<std::string> EvictionPolicy::AdmitEntry(const std::string& key, uint64_t byte_count) {
    if (byte_count > capacity_bytes_) {
        return {key};
    }
    auto& entry = *entries_.try_emplace(key, Entry{.score = clock_}).first;
    UpdateEntry(entry, {.score = entry.second.score, .byte_count = std::max<uint64_t>(byte_count, 1)});
    std::vector<std::string> evicted_keys;
    while (resident_bytes_ > capacity_bytes_) {
        auto& victim = *entries_.find(evicted_keys.emplace_back(resident_entries_.begin()->second));
        UpdateEntry(victim, {.score = victim.second.score, .byte_count = 0});
    }
    return evicted_keys;
}

void EvictionPolicy::UpdateEntry(EntryMap::value_type& entry, Entry new_state) {
    auto& [key, state] = entry;
    (state.byte_count > 0 ? resident_entries_ : absent_entries_).erase({state.score, key});
    resident_bytes_ += new_state.byte_count - state.byte_count;
    state = new_state;
    (state.byte_count > 0 ? resident_entries_ : absent_entries_).emplace(state.score, key);
}

}  // namespace splitplan
