#include "scan/eviction_policy.hpp"

#include <algorithm>
#include <cmath>

namespace splitplan {
namespace {

/// An access count halves after this number of accesses per resident entry.
constexpr double kHalfLifeAccessesPerEntry = 64;
constexpr size_t kAbsentEntriesPerResidentEntry = 4;
constexpr size_t kMinAbsentEntryCount = 1024;
/// The fixed cost of a load, in bytes.
constexpr double kLoadOverheadBytes = 1 << 20;
/// An entry must rank this much above those that it displaces: a factor of 1.5.
constexpr double kAdmissionMargin = 0.585;
/// An entry that has had no access, such as a prefetched one, counts as a quarter of one.
constexpr double kUnaccessedScore = -2;
/// An entry is worth loading after 2 whole accesses, or a quarter of one if it displaces nothing.
constexpr double kMinLoadScore = 1;
constexpr double kMinFreeLoadScore = -2;

}  // namespace

void EvictionPolicy::RecordAccess(CacheKey key, double weight) {
    while (absent_entries_.size() >
           kMinAbsentEntryCount + (kAbsentEntriesPerResidentEntry * resident_entries_.size())) {
        const auto lowest = FindLowestEntry(absent_entries_, absent_entries_.begin());
        entries_.erase(entries_.find(absent_entries_.extract(lowest).value().second));
    }
    clock_ += 1 / (kHalfLifeAccessesPerEntry * static_cast<double>(resident_entries_.size() + 1));
    const auto [entry, is_new] = entries_.try_emplace(key);
    if (is_new) {
        UpdateEntry(*entry, {.score = clock_ + std::log2(weight)});
    } else if (order_ == EvictionOrder::kLeastRecent) {
        entry->second.score = clock_;
    } else {
        entry->second.score = clock_ + std::log2(std::exp2(entry->second.score - clock_) + weight);
    }
}

std::vector<CacheKey> EvictionPolicy::AdmitEntry(CacheKey key, uint64_t byte_count) {
    if (byte_count > capacity_bytes_) {
        return {key};
    }
    auto& entry = *entries_.try_emplace(key, Entry{.score = clock_ + kUnaccessedScore}).first;
    const Entry candidate{.score = entry.second.score, .byte_count = std::max<uint64_t>(byte_count, 1)};
    UpdateEntry(entry, {.score = candidate.score});
    if (!CanMakeRoom(candidate)) {
        return {key};
    }
    auto evicted_keys = EvictEntries(capacity_bytes_ - candidate.byte_count);
    UpdateEntry(entry, candidate);
    return evicted_keys;
}

bool EvictionPolicy::IsWorthLoading(CacheKey key, uint64_t byte_count) {
    const auto entry = entries_.find(key);
    if (entry == entries_.end() || entry->second.byte_count > 0 || byte_count > capacity_bytes_) {
        return false;
    }
    const double min_score = resident_bytes_ + byte_count <= capacity_bytes_ ? kMinFreeLoadScore : kMinLoadScore;
    return entry->second.score - clock_ >= min_score &&
           CanMakeRoom({.score = entry->second.score, .byte_count = byte_count});
}

bool EvictionPolicy::CanAdmitUnaccessedEntry(uint64_t byte_count) {
    return CanMakeRoom({.score = clock_ + kUnaccessedScore, .byte_count = byte_count});
}

void EvictionPolicy::RemoveEntry(CacheKey key) {
    if (const auto entry = entries_.find(key); entry != entries_.end()) {
        UpdateEntry(*entry, {.score = entry->second.score});
    }
}

std::vector<CacheKey> EvictionPolicy::SetCapacity(uint64_t capacity_bytes) {
    capacity_bytes_ = capacity_bytes;
    return EvictEntries(capacity_bytes);
}

std::vector<CacheKey> EvictionPolicy::EvictEntries(uint64_t max_resident_bytes) {
    std::vector<CacheKey> evicted_keys;
    while (resident_bytes_ > max_resident_bytes) {
        const auto lowest = FindLowestEntry(resident_entries_, resident_entries_.begin());
        auto& victim = *entries_.find(evicted_keys.emplace_back(lowest->second));
        UpdateEntry(victim, {.score = victim.second.score, .byte_count = 0});
    }
    return evicted_keys;
}

uint64_t EvictionPolicy::GetEntryBytes(CacheKey key) const {
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? 0 : entry->second.byte_count;
}

double EvictionPolicy::GetRank(Entry entry) const {
    if (entry.byte_count == 0 || order_ == EvictionOrder::kLeastRecent) {
        return entry.score;
    }
    return entry.score + std::log2(1 + (kLoadOverheadBytes / static_cast<double>(entry.byte_count)));
}

EvictionPolicy::ScoreOrder::iterator EvictionPolicy::FindLowestEntry(ScoreOrder& order, ScoreOrder::iterator position) {
    while (position != order.end()) {
        Entry& entry = entries_.at(position->second);
        const double rank = GetRank(entry);
        if (rank <= entry.ordered_rank) {
            break;
        }
        const auto old_key = *position;
        auto node = order.extract(position);
        node.value().first = entry.ordered_rank = rank;
        order.insert(std::move(node));
        position = order.lower_bound(old_key);
    }
    return position;
}

bool EvictionPolicy::CanMakeRoom(Entry candidate) {
    const double max_rank = order_ == EvictionOrder::kLeastRecent ? clock_ : GetRank(candidate) - kAdmissionMargin;
    uint64_t free_bytes = capacity_bytes_ - resident_bytes_;
    for (auto position = resident_entries_.begin(); free_bytes < candidate.byte_count; ++position) {
        position = FindLowestEntry(resident_entries_, position);
        if (position == resident_entries_.end() || position->first > max_rank) {
            break;
        }
        free_bytes += entries_.at(position->second).byte_count;
    }
    return free_bytes >= candidate.byte_count;
}

void EvictionPolicy::UpdateEntry(EntryMap::value_type& entry, Entry new_state) {
    auto& [key, state] = entry;
    (state.byte_count > 0 ? resident_entries_ : absent_entries_).erase({state.ordered_rank, key});
    resident_bytes_ += new_state.byte_count - state.byte_count;
    state = new_state;
    state.ordered_rank = GetRank(state);
    (state.byte_count > 0 ? resident_entries_ : absent_entries_).emplace(state.ordered_rank, key);
}

}  // namespace splitplan
