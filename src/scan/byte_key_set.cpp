#include "scan/byte_key_set.hpp"

#include <hwy/cache_control.h>

#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

constexpr size_t kBitmapBitsPerKey = 32;
constexpr size_t kMinBitmapBits = 1 << 14;
/// With more keys, most pages of a dictionary hold an entry whose whole fingerprint matches by chance.
constexpr size_t kMaxListedFingerprintCount = 1 << 16;

size_t ChooseBitmapWordCount(size_t key_count) {
    return std::clamp<size_t>(std::bit_ceil(key_count * kBitmapBitsPerKey), kMinBitmapBits, kMaxFingerprint + 1) / 32;
}

auto MakeKeyMatcher(const EncodedColumn& column, std::string_view key) {
    return [&column, key](uint32_t number) { return column.GetHeapEntry(number) == key; };
}

}  // namespace

ByteKeySet::ByteKeySet(std::shared_ptr<const EncodedColumn> column, const BuildScheduler& scheduler)
    : column_(std::move(column)),
      numbers_(GetEntryCount(), scheduler),
      entry_numbers_(MakeFilledVector(GetEntryCount() + 1, kNoMatch, scheduler)),
      fingerprint_bitmap_(ChooseBitmapWordCount(GetEntryCount())) {
    for (size_t first_code = 0; first_code < GetEntryCount(); first_code += kVectorSize) {
        scheduler.yield_cpu();
        InsertEntries(first_code, std::min(kVectorSize, GetEntryCount() - first_code));
    }
}

void ByteKeySet::PrefetchKeys(std::span<const std::string_view> keys, uint32_t* hashes) const {
    std::ranges::transform(keys, hashes, StringTable::HashBytes);
    VectorArray<uint32_t> candidates;
    VectorArray<uint32_t> indexes;
    numbers_.FindCandidates({hashes, keys.size()}, candidates.data());
    for (const uint32_t index :
         std::span(indexes).first(SelectMatches({candidates.data(), keys.size()}, indexes.data()))) {
        const std::string_view entry = column_->GetHeapEntry(candidates[index]);
        hwy::Prefetch(std::to_address(entry.begin()));
        hwy::Prefetch(std::to_address(entry.end()));
    }
}

void ByteKeySet::InsertEntries(uint32_t first_code, size_t count) {
    std::vector<std::string_view> keys(count);
    for (size_t index = 0; index < count; ++index) {
        keys[index] = column_->GetHeapEntry(first_code + index);
    }
    VectorArray<uint32_t> hashes;
    PrefetchKeys(keys, hashes.data());
    const uint32_t fingerprint_mask = (fingerprint_bitmap_.size() * 32) - 1;
    for (uint32_t index = 0; index < count; ++index) {
        hwy::Prefetch(&fingerprint_bitmap_[(hashes[index] & fingerprint_mask) / 32]);
        const uint32_t code = first_code + index;
        entry_numbers_[code] = numbers_.InsertNumber(hashes[index], code, MakeKeyMatcher(*column_, keys[index]));
        key_count_ += entry_numbers_[code] == code ? 1 : 0;
    }
    for (const uint32_t hash : std::span(hashes).first(count)) {
        SetBit(fingerprint_bitmap_, hash & fingerprint_mask);
    }
}

void ByteKeySet::LookUpKeys(std::span<const std::string_view> keys, const uint32_t* indexes, uint32_t* numbers) const {
    VectorArray<uint32_t> hashes;
    PrefetchKeys(keys, hashes.data());
    for (size_t index = 0; index < keys.size(); ++index) {
        numbers[indexes[index]] = numbers_.FindNumber(hashes[index], MakeKeyMatcher(*column_, keys[index]));
    }
}

void ByteKeySet::ReadNumbers(RowSelection selection, uint32_t* numbers) const {
    UnpackCodes(column_->GetCodes(selection), selection, numbers);
    for (uint32_t& code : std::span(numbers, selection.count)) {
        code = entry_numbers_[code];
    }
}

size_t ByteKeySet::SelectFingerprints(std::span<uint32_t> fingerprints, uint32_t* indexes) const {
    if (GetEntryCount() == 1) {  // A point lookup needs no gather.
        const uint32_t fingerprint = ComputeFingerprint(column_->GetHeapEntry(0));
        return SelectValuesInRange(fingerprints, fingerprint, fingerprint, indexes);
    }
    const uint32_t mask = (fingerprint_bitmap_.size() * 32) - 1;
    for (uint32_t& fingerprint : fingerprints) {
        fingerprint &= mask;
    }
    return SelectCodesInBitmap(fingerprints, kNoMatch, fingerprint_bitmap_, 0, indexes);
}

bool ByteKeySet::CanContainFingerprint(uint32_t fingerprint) const {
    if (GetEntryCount() > kMaxListedFingerprintCount) {
        return true;
    }
    std::call_once(fingerprints_listed_, [&] {
        absl::flat_hash_set<uint32_t> fingerprints(2 * size_t{GetEntryCount()});
        for (uint32_t code = 0; code < GetEntryCount(); ++code) {
            fingerprints.insert(GetFingerprints().GetValue(code));
        }
        fingerprints_.swap(fingerprints);
    });
    return fingerprints_.contains(fingerprint);
}

}  // namespace splitplan
