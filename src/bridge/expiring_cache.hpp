// A cache of shared values that bounds both their total size and the time since their last use.
#pragma once

#include <chrono>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/periodic_task.hpp"

namespace splitplan {

/// A map from `Key` to a shared `Value`, which provides a thread-safe GetByteCount().
///
/// An entry is in use while a caller holds its pointer, and is never evicted then. Other entries are evicted when they
/// have been unused for `ttl`, and in LRU order while the total size exceeds `capacity_bytes`. Thread-safe.
template <typename Key, typename Value>
class ExpiringCache {
public:
    ExpiringCache(uint64_t capacity_bytes, std::chrono::milliseconds ttl)
        : capacity_bytes_(capacity_bytes),
          ttl_(ttl),
          eviction_task_("cache eviction", std::min(ttl, std::chrono::milliseconds(1000)), [this] { EvictValues(); }) {}

    /// Returns nullptr if `key` has no entry.
    std::shared_ptr<Value> FindValue(const Key& key) {
        const std::scoped_lock lock(mutex_);
        const auto position = index_.find(key);
        return position == index_.end() ? nullptr : MarkUsed(position->second);
    }

    /// Stores `value` unless the entry exists. Returns the stored value.
    std::shared_ptr<Value> InsertValue(const Key& key, std::shared_ptr<Value> value) {
        const std::scoped_lock lock(mutex_);
        const auto [position, is_new] = index_.try_emplace(key);
        if (is_new) {
            position->second = entries_.insert(entries_.end(), {.key = position->first, .value = std::move(value)});
        }
        return MarkUsed(position->second);
    }

    /// Removes the entry, even if it is in use, and returns its value or nullptr.
    std::shared_ptr<Value> RemoveValue(const Key& key) {
        const std::scoped_lock lock(mutex_);
        const auto node = index_.extract(key);
        if (!node) {
            return nullptr;
        }
        auto value = std::move(node.mapped()->value);
        entries_.erase(node.mapped());
        return value;
    }

    /// Applies the TTL and the capacity, which also happens every second. Returns the size of the remaining entries.
    uint64_t EvictValues() {
        std::list<Entry> evicted_entries;  // Destroyed after the mutex is released.
        const std::scoped_lock lock(mutex_);
        uint64_t total_bytes = 0;
        for (const Entry& entry : entries_) {
            total_bytes += entry.value->GetByteCount();
        }
        const auto now = Clock::now();
        for (auto next = entries_.begin(); next != entries_.end();) {
            const auto entry = next++;
            if (entry->value.use_count() > 1) {
                entry->last_use_time = now;
            } else if (total_bytes > capacity_bytes_ || now - entry->last_use_time >= ttl_) {
                total_bytes -= std::min<uint64_t>(total_bytes, entry->value->GetByteCount());
                index_.erase(entry->key);
                evicted_entries.splice(evicted_entries.end(), entries_, entry);
            }
        }
        return total_bytes;
    }

private:
    using Clock = std::chrono::steady_clock;

    struct Entry {
        Key key;
        std::shared_ptr<Value> value;
        Clock::time_point last_use_time;
    };
    using EntryIterator = typename std::list<Entry>::iterator;

    std::shared_ptr<Value> MarkUsed(EntryIterator entry) {
        entry->last_use_time = Clock::now();
        entries_.splice(entries_.end(), entries_, entry);
        return entry->value;
    }

    uint64_t capacity_bytes_;
    std::chrono::milliseconds ttl_;
    std::mutex mutex_;
    std::list<Entry> entries_;  ///< Least recently used first.
    std::map<Key, EntryIterator> index_;
    PeriodicTask eviction_task_;
};

}  // namespace splitplan
