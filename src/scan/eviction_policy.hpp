// Chooses which entries of a size-bounded cache to evict.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <set>
#include <vector>

#include "scan/cache_key.hpp"

namespace splitplan {

enum class EvictionOrder : uint8_t {
    /// Evicts the entry with the lowest exponentially decayed access count, weighted by its load cost per byte. The
    /// counts of a bounded number of absent entries are retained too, and an entry displaces only those that rank
    /// clearly lower. So a large scan displaces neither frequent entries nor those that its next pass needs.
    kLeastFrequent,
    kLeastRecent,
};

/// Not thread-safe.
class EvictionPolicy {
public:
    explicit EvictionPolicy(uint64_t capacity_bytes, EvictionOrder order = EvictionOrder::kLeastFrequent)
        : capacity_bytes_(capacity_bytes), order_(order) {}

    /// Counts a hit or a miss. `weight`, above 0, is the share of the entry that the access needs.
    void RecordAccess(CacheKey key, double weight = 1);
    /// Starts to load the state of `key` into the CPU cache.
    void PrefetchEntry(CacheKey key) const { entries_.prefetch(key); }
    /// Returns true if partial accesses to the absent `key` have cost about as much as loading it would, and AdmitEntry
    /// would accept it.
    [[nodiscard]] bool IsWorthLoading(CacheKey key, uint64_t byte_count);
    /// Returns true if AdmitEntry would accept an entry that has had no access.
    [[nodiscard]] bool CanAdmitUnaccessedEntry(uint64_t byte_count);
    /// Marks `key` as absent.
    void RemoveEntry(CacheKey key);
    /// Marks `key` as resident. Returns the keys that the caller must evict, which can include `key`.
    [[nodiscard]] std::vector<CacheKey> AdmitEntry(CacheKey key, uint64_t byte_count);
    /// Returns the keys that the caller must evict.
    [[nodiscard]] std::vector<CacheKey> SetCapacity(uint64_t capacity_bytes);
    /// Returns 0 if the entry is absent.
    [[nodiscard]] uint64_t GetEntryBytes(CacheKey key) const;
    [[nodiscard]] bool IsResident(CacheKey key) const { return GetEntryBytes(key) > 0; }
    [[nodiscard]] uint64_t GetResidentBytes() const { return resident_bytes_; }
    [[nodiscard]] uint64_t GetCapacityBytes() const { return capacity_bytes_; }

private:
    struct Entry {
        double score = 0;         ///< log2 of the sum of 2^clock_ over all accesses.
        uint64_t byte_count = 0;  ///< 0 if the entry is absent.
        double ordered_rank = 0;  ///< Its key in a ScoreOrder. An access raises only `score`, which keeps a hit cheap.
    };
    using EntryMap = absl::flat_hash_map<CacheKey, Entry>;
    using ScoreOrder = std::set<std::pair<double, CacheKey>>;

    [[nodiscard]] double GetRank(Entry entry) const;
    [[nodiscard]] bool CanMakeRoom(Entry candidate);
    /// Returns the entry with the lowest rank from `position`. Moves those that have been accessed to their positions.
    ScoreOrder::iterator FindLowestEntry(ScoreOrder& order, ScoreOrder::iterator position);
    std::vector<CacheKey> EvictEntries(uint64_t max_resident_bytes);
    void UpdateEntry(EntryMap::value_type& entry, Entry new_state);

    uint64_t capacity_bytes_;
    EvictionOrder order_;
    uint64_t resident_bytes_ = 0;
    double clock_ = 0;  ///< In half-lives.
    EntryMap entries_;
    ScoreOrder resident_entries_;
    ScoreOrder absent_entries_;
};

}  // namespace splitplan
