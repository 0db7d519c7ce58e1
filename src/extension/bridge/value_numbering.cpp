#include "extension/bridge/value_numbering.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "plan/expression_identity.hpp"
#include "scan/value_bytes.hpp"

namespace splitplan {
namespace {

using duckdb::FlatVector;

constexpr size_t kMaxThreadCacheBytes = 8 << 20;
constexpr int32_t kMaxDeduplicatedCarriedCount = 1 << 20;
constexpr int32_t kMaxNumberCount = INT32_MAX - STANDARD_VECTOR_SIZE;

}  // namespace

ValueNumbering::ValueNumbering(const UploadColumn& column)
    : exposure_(column.exposure),
      values_(std::make_shared<ValueStore>(column.type)),
      is_deduplicating_(!column.type.IsNested() || HasBinaryEquality(column.type)) {
    ThreadCache cache;
    duckdb::Vector number(kOpaqueIdType);
    for (const auto& constant : column.id_space->constants) {
        duckdb::Vector value(constant.value);
        AssignNumbers(value, 1, cache, number);
        constant_numbers_.push_back(*FlatVector::GetData<int32_t>(number));
    }
}

void ValueNumbering::AssignNumbers(duckdb::Vector& values, uint64_t row_count, ThreadCache& cache,
                                   duckdb::Vector& numbers) {
    values.Flatten(row_count);
    const bool has_keys = is_deduplicating_;
    auto key_vector =
        has_keys && values.GetType().IsNested() ? MakeSortKeys(values, row_count) : duckdb::Vector(values);
    const ValueBytes keys(key_vector);
    const auto& validity = FlatVector::Validity(values);
    auto* output = FlatVector::GetData<int32_t>(numbers);
    FlatVector::SetValidity(numbers, validity);
    const bool uses_cache = has_keys && !cache.is_bypassed;
    std::vector<UncachedValue> uncached_values;
    for (uint32_t row = 0; row < row_count; ++row) {
        if (!validity.RowIsValid(row)) {
            continue;
        }
        const std::string_view key = has_keys ? keys[row] : std::string_view();
        const uint32_t hash = StringTable::HashBytes(key);
        if (const uint32_t entry = uses_cache ? cache.keys.FindEntry(key, hash) : kNoMatch; entry != kNoMatch) {
            output[row] = cache.numbers[entry];
        } else {
            uncached_values.push_back({.key = key, .hash = hash, .row = row});
        }
    }
    if (uncached_values.empty()) {
        return;
    }
    cache.is_bypassed = NumberUncachedValues(values, uncached_values, output) > row_count / 8 * 7;
    if (uses_cache && cache.keys.GetMemoryBytes() < kMaxThreadCacheBytes) {
        for (const auto& [key, hash, row] : uncached_values) {
            if (cache.keys.InsertEntry(key, hash) == cache.numbers.size()) {
                cache.numbers.push_back(output[row]);
            }
        }
    }
}

uint64_t ValueNumbering::NumberUncachedValues(duckdb::Vector& values, std::span<const UncachedValue> uncached_values,
                                              int32_t* numbers) {
    duckdb::SelectionVector new_rows(uncached_values.size());
    std::vector<uint32_t> hashes(uncached_values.size());
    std::ranges::transform(uncached_values, hashes.begin(), &UncachedValue::hash);
    std::unique_lock lock(mutex_);
    if (number_count_ > kMaxNumberCount) {
        throw Error(ErrorCode::kLimitExceeded,
                    "a local column has more than {} values; filter it, or load it as a table", kMaxNumberCount);
    }
    if (exposure_ == ColumnExposure::kCarried && number_count_ > kMaxDeduplicatedCarriedCount) {
        is_deduplicating_ = false;
    }
    keys_.PrefetchEntries(hashes);
    const int32_t first_number = number_count_;
    for (const auto& [key, hash, row] : uncached_values) {
        numbers[row] = is_deduplicating_ ? static_cast<int32_t>(keys_.InsertEntry(key, hash)) : number_count_;
        if (numbers[row] == number_count_) {
            new_rows.set_index(number_count_++ - first_number, row);
        }
    }
    const uint64_t new_row_count = number_count_ - first_number;
    lock.unlock();
    if (new_row_count > 0) {
        duckdb::Vector new_values(values, new_rows, new_row_count);
        values_->AddValues(first_number, new_values, new_row_count);
    }
    return new_row_count;
}

}  // namespace splitplan
