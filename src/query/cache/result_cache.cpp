#include "query/cache/result_cache.hpp"

namespace splitplan {
namespace {

/// An entry's units are sent to their consumer in one message.
constexpr uint64_t kMaxEntryBytes = 32 << 20;
constexpr uint64_t kEntryOverheadBytes = 512;
constexpr uint64_t kUnitOverheadBytes = 256;

/// Eviction runs every second and leaves this much free for the entries that arrive until its next run.
uint64_t GetHeadroomBytes(uint64_t capacity_bytes) { return capacity_bytes / 4; }

uint64_t CountTaskBytes(const CachedTask& task) {
    uint64_t byte_count = sizeof(task) + (task.row_group_ids.capacity() * sizeof(RowGroupId));
    for (const auto& units : task.part_units) {
        for (const proto::Unit& unit : units) {
            byte_count += kUnitOverheadBytes + unit.byte_count();
        }
    }
    return byte_count;
}

}  // namespace

ResultCache::ResultCache(uint64_t capacity_bytes, std::chrono::milliseconds ttl)
    : capacity_bytes_(capacity_bytes), entries_(capacity_bytes - GetHeadroomBytes(capacity_bytes), ttl) {}

std::shared_ptr<const std::vector<CachedTask>> ResultCache::FindTasks(const std::string& fingerprint) {
    const auto entry = entries_.FindValue(fingerprint);
    return {entry, entry ? &entry->tasks : nullptr};
}

void ResultCache::StoreTasks(const std::string& fingerprint, std::vector<CachedTask> tasks) {
    Entry entry{.byte_count = kEntryOverheadBytes};
    for (CachedTask& task : tasks) {
        const uint64_t byte_count = entry.byte_count + CountTaskBytes(task);
        if (byte_count > std::min(kMaxEntryBytes, GetHeadroomBytes(capacity_bytes_))) {
            break;
        }
        entry.byte_count = byte_count;
        entry.tasks.push_back(std::move(task));
    }
    entries_.RemoveValue(fingerprint);
    const bool has_space = (byte_count_ += entry.byte_count) <= capacity_bytes_;
    const std::shared_ptr<const Entry> shared_entry(new Entry(std::move(entry)), [this](const Entry* deleted_entry) {
        byte_count_ -= deleted_entry->byte_count;
        std::default_delete<const Entry>()(deleted_entry);
    });
    if (has_space && !shared_entry->tasks.empty()) {
        entries_.InsertValue(fingerprint, shared_entry);
    }
}

}  // namespace splitplan
