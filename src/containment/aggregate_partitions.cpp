#include "containment/aggregate_partitions.hpp"

#include <algorithm>
#include <cstdint>

#include "containment/duckdb_hooks.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kReducedRadixBitCount = 4;
constinit thread_local uint64_t max_radix_bit_count = UINT64_MAX;

}  // namespace

void SetUsesFewAggregatePartitions(bool uses_few_partitions) {
    max_radix_bit_count = uses_few_partitions ? kReducedRadixBitCount : UINT64_MAX;
}

}  // namespace splitplan

namespace duckdb {

/// DuckDB defines it in a source file.
struct RadixHTConfig {
    void SetRadixBitsInternal(uint64_t radix_bit_count, bool is_external);
};

void RadixHTConfig::SetRadixBitsInternal(uint64_t radix_bit_count, bool is_external) {
    static const auto kOriginal = splitplan::FindOriginal<void(RadixHTConfig*, uint64_t, bool)>(
        "_ZN6duckdb13RadixHTConfig20SetRadixBitsInternalEmb");
    kOriginal(this, std::min(radix_bit_count, splitplan::max_radix_bit_count), is_external);
}

}  // namespace duckdb
