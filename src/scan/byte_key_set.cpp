#include "scan/byte_key_set.hpp"

#include <hwy/cache_control.h>

#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

constexpr size_t kBitmapBitsPerKey = 32;
constexpr size_t kMinBitmapBits = 1 << 14;
constexpr size_t kSlotsPerKey = 2;
constexpr size_t kPrefetchKeyCount = 32;

size_t ChooseBitmapWordCount(size_t key_count) {
    return std::clamp<size_t>(std::bit_ceil(key_count * kBitmapBitsPerKey), kMinBitmapBits, kMaxFingerprint + 1) / 32;
}

}  // namespace

ByteKeySet::ByteKeySet(std::shared_ptr<const EncodedColumn> column, const BuildScheduler& scheduler)
    : column_(std::move(column)),
      slots_((GetEntryCount() * kSlotsPerKey) + 1),
      entry_numbers_(GetEntryCount() + 1, kNoMatch),
      fingerprint_bitmap_(ChooseBitmapWordCount(GetEntryCount())) {
    for (size_t first_code = 0; first_code < GetEntryCount(); first_code += kVectorSize) {
        scheduler.yield_cpu();
        InsertEntries(first_code, std::min(kVectorSize, GetEntryCount() - first_code));
    }
}

template <typename Predicate>
size_t ByteKeySet::FindSlot(uint32_t hash, const Predicate& is_match) const {
    size_t index = GetFirstSlot(hash);
    while (slots_[index].number != kNoMatch && (slots_[index].hash != hash || !is_match(slots_[index].number))) {
        index = index + 1 == slots_.size() ? 0 : index + 1;
    }
    return index;
}

size_t ByteKeySet::FindKeySlot(uint32_t hash, std::string_view key) const {
    return FindSlot(hash, [&](uint32_t number) { return column_->GetHeapEntry(number) == key; });
}

void ByteKeySet::PrefetchKeys(std::span<const std::string_view> keys, uint32_t* hashes) const {
    std::ranges::transform(keys, hashes, StringTable::HashBytes);
    VectorArray<uint32_t> candidates;
    size_t candidate_count = 0;
    for (size_t index = 0; index < keys.size(); ++index) {
        hwy::Prefetch(&slots_[GetFirstSlot(hashes[std::min(index + kPrefetchKeyCount, keys.size() - 1)])]);
        const uint32_t number = slots_[FindSlot(hashes[index], [](uint32_t /*number*/) { return true; })].number;
        candidates[candidate_count] = number;
        candidate_count += number == kNoMatch ? 0 : 1;
    }
    for (const uint32_t number : std::span(candidates).first(candidate_count)) {
        hwy::Prefetch(std::to_address(column_->GetHeapEntry(number).begin()));
    }
}

void ByteKeySet::InsertEntries(uint32_t first_code, size_t count) {
    std::vector<std::string_view> keys(count);
    for (size_t index = 0; index < count; ++index) {
        keys[index] = column_->GetHeapEntry(first_code + index);
    }
    VectorArray<uint32_t> hashes;
    PrefetchKeys(keys, hashes.data());
    for (uint32_t index = 0; index < count; ++index) {
        Slot& slot = slots_[FindKeySlot(hashes[index], keys[index])];
        if (slot.number == kNoMatch) {
            slot = {.hash = hashes[index], .number = first_code + index};
            ++key_count_;
        }
        entry_numbers_[first_code + index] = slot.number;
    }
    for (const uint32_t hash : std::span(hashes).first(count)) {
        SetBit(fingerprint_bitmap_, hash & ((fingerprint_bitmap_.size() * 32) - 1));
    }
}

void ByteKeySet::LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const {
    VectorArray<uint32_t> hashes;
    PrefetchKeys(keys, hashes.data());
    for (size_t index = 0; index < keys.size(); ++index) {
        numbers[indexes[index]] = slots_[FindKeySlot(hashes[index], keys[index])].number;
    }
}

void ByteKeySet::ReadNumbers(RowSelection selection, uint32_t* numbers) const {
    UnpackCodes(column_->GetCodes(), selection, numbers);
    for (uint32_t& code : std::span(numbers, selection.count)) {
        code = entry_numbers_[code];
    }
}

size_t ByteKeySet::SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const {
    const uint32_t mask = (fingerprint_bitmap_.size() * 32) - 1;
    for (uint32_t& fingerprint : fingerprints) {
        fingerprint &= mask;
    }
    return SelectCodesInBitmap(fingerprints, kNoMatch, fingerprint_bitmap_, 0, indexes);
}

}  // namespace splitplan
