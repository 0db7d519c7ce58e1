#include "scan/byte_key_set.hpp"

#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

constexpr size_t kBitmapBitsPerKey = 32;
constexpr size_t kMinBitmapBits = 1 << 14;
constexpr size_t kPrefetchKeyCount = 16;

/// Calls `visit(index, hash)` for each key, after prefetching its slot.
template <typename Function>
void VisitHashes(const StringTable& table, std::span<const std::string_view> keys, const Function& visit) {
    VectorArray<uint32_t> hashes;
    std::ranges::transform(keys, hashes.begin(), StringTable::HashBytes);
    for (size_t index = 0; index < keys.size(); ++index) {
        table.PrefetchSlot(hashes[std::min(index + kPrefetchKeyCount, keys.size() - 1)]);
        visit(index, hashes[index]);
    }
}

}  // namespace

ByteKeySet::ByteKeySet(size_t max_key_count)
    : fingerprint_bitmap_(
          std::clamp<size_t>(std::bit_ceil(max_key_count * kBitmapBitsPerKey), kMinBitmapBits, kMaxFingerprint + 1) /
          32) {}

void ByteKeySet::InsertKeys(std::span<const std::string_view> keys) {
    VisitHashes(keys_, keys, [&](size_t index, uint32_t hash) {
        keys_.InsertEntry(keys[index], hash);
        SetBit(fingerprint_bitmap_, hash & ((fingerprint_bitmap_.size() * 32) - 1));
    });
}

void ByteKeySet::LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const {
    VisitHashes(keys_, keys,
                [&](size_t index, uint32_t hash) { numbers[indexes[index]] = keys_.FindEntry(keys[index], hash); });
}

size_t ByteKeySet::SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const {
    const uint32_t mask = (fingerprint_bitmap_.size() * 32) - 1;
    for (uint32_t& fingerprint : fingerprints) {
        fingerprint &= mask;
    }
    return SelectCodesInBitmap(fingerprints, kNoMatch, fingerprint_bitmap_, 0, indexes);
}

}  // namespace splitplan
