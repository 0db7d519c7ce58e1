#include "storage/metadata_cache.hpp"

namespace splitplan {

MetadataCache::MessagePointer MetadataCache::FindMessage(const std::string& digest) {
    const std::scoped_lock lock(mutex_);
    const auto found = index_.find(digest);
    if (found == index_.end()) {
        return nullptr;
    }
    entries_.splice(entries_.begin(), entries_, found->second);
    return found->second->message;
}

void MetadataCache::InsertMessage(const std::string& digest, MessagePointer message) {
    const uint64_t byte_count =
        message->GetArena() != nullptr ? message->GetArena()->SpaceAllocated() : message->SpaceUsedLong();
    std::list<Entry> evicted_entries;  // Destroyed after the mutex is released.
    const std::scoped_lock lock(mutex_);
    if (index_.contains(digest)) {
        return;
    }
    entries_.emplace_front(digest, std::move(message), byte_count);
    index_.emplace(entries_.front().digest, entries_.begin());
    byte_count_ += byte_count;
    while (byte_count_ > capacity_bytes_) {
        byte_count_ -= entries_.back().byte_count;
        index_.erase(entries_.back().digest);
        evicted_entries.splice(evicted_entries.end(), entries_, std::prev(entries_.end()));
    }
}

}  // namespace splitplan
