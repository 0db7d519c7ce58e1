// A size-bounded cache of immutable values in which concurrent requests for one key share one load.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>

#include "scan/eviction_policy.hpp"

namespace splitplan {

template <typename Future>
bool IsReady(const Future& future) {
    return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

/// `Value` must have a GetMemoryBytes method. An evicted value lives until its last reader releases it. A failed load
/// is reported to the requests that share it and is not cached. Thread-safe.
template <typename Value>
class MemoryCache {
public:
    using Pointer = std::shared_ptr<const Value>;
    using Future = std::shared_future<Pointer>;

    struct Lookup {
        Future value;
        bool is_miss = false;  ///< If true, the caller must call LoadValue.
    };

    explicit MemoryCache(uint64_t capacity_bytes, EvictionOrder order = EvictionOrder::kLeastFrequent)
        : policy_(capacity_bytes, order) {}

    /// See EvictionPolicy::RecordAccess for `weight`.
    Lookup LookUpValue(CacheKey key, double weight = 1) {
        const std::scoped_lock lock(mutex_);
        policy_.RecordAccess(key, weight);
        const auto [entry, is_new] = entries_.try_emplace(key);
        return {.value = entry->second.future, .is_miss = is_new};
    }

    /// Returns nullptr unless the value is resident. Counts an access only for a hit with `counts_hit`.
    Pointer FindValue(CacheKey key, bool counts_hit = false) {
        const std::scoped_lock lock(mutex_);
        policy_.PrefetchEntry(key);
        const auto entry = entries_.find(key);
        Pointer value = entry != entries_.end() ? entry->second.value : nullptr;
        if (value && counts_hit) {
            policy_.RecordAccess(key);
        }
        return value;
    }

    void RecordAccess(CacheKey key, double weight) {
        const std::scoped_lock lock(mutex_);
        policy_.RecordAccess(key, weight);
    }

    /// See EvictionPolicy::IsWorthLoading.
    [[nodiscard]] bool IsWorthLoading(CacheKey key, uint64_t byte_count) {
        const std::scoped_lock lock(mutex_);
        return !entries_.contains(key) && policy_.IsWorthLoading(key, byte_count + (2 * kEntryOverheadBytes));
    }

    /// Has no effect on a value that is being loaded.
    void RemoveValue(CacheKey key) {
        const std::scoped_lock lock(mutex_);
        if (policy_.IsResident(key)) {
            policy_.RemoveEntry(key);
            entries_.erase(key);
        }
    }

    void SetCapacity(uint64_t capacity_bytes) {
        std::vector<Future> evicted_values;  // Destroyed after the mutex is released.
        const std::scoped_lock lock(mutex_);
        for (const auto& evicted_key : policy_.SetCapacity(capacity_bytes)) {
            evicted_values.push_back(entries_.extract(evicted_key).mapped().future);
        }
    }

    /// If `is_retained` returns false, only the requests that share the load receive the value.
    void LoadValue(CacheKey key, const std::function<Pointer()>& load,
                   const std::function<bool(const Value&)>& is_retained = {}) {
        Pointer value;
        try {
            value = load();
        } catch (...) {
            const std::scoped_lock lock(mutex_);
            entries_.extract(key).mapped().promise.set_exception(std::current_exception());
            return;
        }
        std::vector<Future> evicted_values;  // Destroyed after the mutex is released.
        const std::scoped_lock lock(mutex_);
        Entry& entry = entries_.at(key);
        entry.value = value;
        entry.promise.set_value(value);
        if (is_retained && !is_retained(*value)) {
            entries_.erase(key);
            return;
        }
        for (const auto& evicted_key : policy_.AdmitEntry(key, value->GetMemoryBytes() + kEntryOverheadBytes)) {
            evicted_values.push_back(entries_.extract(evicted_key).mapped().future);
        }
    }

    /// Runs `load` on the calling thread after a miss.
    Pointer GetValue(CacheKey key, const std::function<Pointer()>& load) {
        const Lookup lookup = LookUpValue(key);
        if (lookup.is_miss) {
            LoadValue(key, load);
        }
        return lookup.value.get();
    }

    [[nodiscard]] uint64_t GetResidentBytes() const {
        const std::scoped_lock lock(mutex_);
        return policy_.GetResidentBytes();
    }

private:
    static constexpr uint64_t kEntryOverheadBytes = 1024;

    struct Entry {
        std::promise<Pointer> promise;
        Future future = promise.get_future();
        Pointer value;  ///< Of `future`, once it is ready.
    };

    mutable std::mutex mutex_;
    EvictionPolicy policy_;
    absl::flat_hash_map<CacheKey, Entry> entries_;
};

}  // namespace splitplan
