// Sorts buffered rows by packing each key into as few bits as its values need.
#pragma once

#include "scan/preemptible_sort.hpp"
#include "worker/operators/column_buffer.hpp"

namespace splitplan {

struct SortKey {
    ColumnBuffer* values = nullptr;
    bool needs_order = true;  ///< If false, rows with equal values need only be adjacent.
    bool is_descending = false;
    bool has_nulls_first = false;
};

struct SortedRows {
    std::vector<uint32_t> rows;
    /// For each of `rows`, the number of leading keys in which it equals the preceding row. It is 0 for the first.
    std::vector<uint8_t> equal_key_counts;
};

inline constexpr size_t kMaxSortKeyCount = 64;

/// Returns true if SortRows orders values of `type` as DuckDB does.
bool IsSortableType(duckdb::ClientContext& context, const duckdb::LogicalType& type);

/// The sort is stable. Requires from 1 to kMaxSortKeyCount `keys`.
SortedRows SortRows(std::span<const SortKey> keys, const BuildScheduler& scheduler);

}  // namespace splitplan
