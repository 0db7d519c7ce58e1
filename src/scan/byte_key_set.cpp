#include "scan/byte_key_set.hpp"

#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

constexpr size_t kBitmapBitsPerKey = 32;
constexpr size_t kMinBitmapBits = 1 << 14;
constexpr size_t kPrefetchKeyCount = 16;

}  // namespace

void ByteKeySet::InsertKey(std::string_view key) { numbers_.try_emplace(key, numbers_.size()); }

void ByteKeySet::FinishKeys() {
    const size_t bit_count =
        std::clamp<size_t>(std::bit_ceil(numbers_.size() * kBitmapBitsPerKey), kMinBitmapBits, kMaxFingerprint + 1);
    fingerprint_bitmap_.resize(bit_count / 32);
    memory_bytes_ =
        std::span(fingerprint_bitmap_).size_bytes() + (numbers_.capacity() * (sizeof(*numbers_.begin()) + 1));
    for (const auto& [key, number] : numbers_) {
        SetBit(fingerprint_bitmap_, ComputeFingerprint(key) % bit_count);
        memory_bytes_ += key.size();
    }
}

void ByteKeySet::LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const {
    for (size_t index = 0; index < keys.size(); ++index) {
        if (index + kPrefetchKeyCount < keys.size()) {
            numbers_.prefetch(keys[index + kPrefetchKeyCount]);
        }
        const auto entry = numbers_.find(keys[index]);
        numbers[indexes[index]] = entry == numbers_.end() ? kNoMatch : entry->second;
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
