#include "scan/string_table.hpp"

#include <utility>

namespace splitplan {
namespace {

template <typename Array>
void GrowIfAlmostFull(Array& elements, const BuildScheduler& scheduler) {
    if (elements.size() <= elements.capacity() / 8 * 7) {
        return;
    }
    Array copy;
    copy.reserve(2 * elements.capacity());
    VisitBlocks(elements.size(), scheduler, [&](size_t first_index, size_t count) {
        copy.insert(copy.end(), elements.data() + first_index, elements.data() + first_index + count);
    });
    elements.swap(copy);
}

}  // namespace

void StringTable::GrowCapacity(const BuildScheduler& scheduler) {
    GrowIfAlmostFull(heap_, scheduler);
    GrowIfAlmostFull(offsets_, scheduler);
}

void StringTable::ReserveHeap(uint64_t byte_count) {
    const uint64_t used_bytes = heap_.size();
    heap_.reserve(byte_count + (byte_count / 6));
    heap_.resize(std::max(used_bytes, byte_count));
    heap_.resize(used_bytes);
}

uint32_t StringTable::AppendEntry(std::string_view bytes) {
    heap_.append(bytes);
    offsets_.push_back(heap_.size());
    return GetEntryCount() - 1;
}

uint32_t StringTable::InsertEntry(std::string_view bytes, uint32_t hash) {
    if (GetEntryCount() >= slots_.size() / 8 * 5) {
        GrowIndex();
    }
    Slot& slot = slots_[FindSlot(bytes, hash)];
    if (slot.number == kNoMatch) {
        slot = {.hash = hash, .number = AppendEntry(bytes)};
    }
    return slot.number;
}

void StringTable::PrefetchEntries(std::span<const uint32_t> hashes) const {
    constexpr size_t kMaxCachedSlotCount = 1 << 13;
    if (slots_.size() <= kMaxCachedSlotCount) {
        return;
    }
    const auto get_slot = [&](uint32_t hash) { return &slots_[hash & (slots_.size() - 1)]; };
    const auto get_offset = [&](uint32_t hash) { return &offsets_[std::min(get_slot(hash)->number, GetEntryCount())]; };
    for (const uint32_t hash : hashes) {
        __builtin_prefetch(get_slot(hash));
    }
    for (const uint32_t hash : hashes) {
        __builtin_prefetch(get_offset(hash));
    }
    for (const uint32_t hash : hashes) {
        __builtin_prefetch(heap_.data() + *get_offset(hash));
    }
}

size_t StringTable::FindSlot(std::string_view bytes, uint32_t hash) const {
    const size_t mask = slots_.size() - 1;
    size_t index = hash & mask;
    while (slots_[index].number != kNoMatch &&
           (slots_[index].hash != hash || GetEntry(slots_[index].number) != bytes)) {
        index = (index + 1) & mask;
    }
    return index;
}

void StringTable::GrowIndex() {
    const auto old_slots = std::exchange(slots_, std::vector<Slot>(slots_.size() * 2));
    const size_t mask = slots_.size() - 1;
    for (const Slot& slot : old_slots) {
        if (slot.number != kNoMatch) {
            size_t index = slot.hash & mask;
            while (slots_[index].number != kNoMatch) {
                index = (index + 1) & mask;
            }
            slots_[index] = slot;
        }
    }
}

}  // namespace splitplan
