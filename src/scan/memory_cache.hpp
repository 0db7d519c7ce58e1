// A size-bounded cache of immutable values in which concurrent requests for one key share one load.
#pragma once

#include <functional>
#include <future>
#include <memory>
#include <mutex>

#include "scan/eviction_policy.hpp"

namespace splitplan {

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

    Lookup LookUpValue(const std::string& key) {
        const std::scoped_lock lock(mutex_);
        policy_.RecordAccess(key);
        const auto [entry, is_new] = entries_.try_emplace(key);
        return {.value = entry->second.future, .is_miss = is_new};
    }

    void LoadValue(const std::string& key, const std::function<Pointer()>& load) {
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
        entries_.at(key).promise.set_value(value);
        for (const auto& evicted_key : policy_.AdmitEntry(key, value->GetMemoryBytes() + kEntryOverheadBytes)) {
            evicted_values.push_back(entries_.extract(evicted_key).mapped().future);
        }
    }

    /// Runs `load` on the calling thread after a miss.
    Pointer GetValue(const std::string& key, const std::function<Pointer()>& load) {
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
    };

    mutable std::mutex mutex_;
    EvictionPolicy policy_;
    std::unordered_map<std::string, Entry> entries_;
};

}  // namespace splitplan
