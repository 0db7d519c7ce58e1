// The columns by which the plan of a DELETE, UPDATE or MERGE tells its write stage what to do with each row.
#pragma once

#include <duckdb/common/types.hpp>

#include <algorithm>

namespace splitplan {

/// The column_id under which a scan yields row ids: the segment_id, followed by the row's index within the file.
inline constexpr uint32_t kRowIdColumnId = uint32_t{1} << 31U;
inline constexpr uint64_t kRowIndexBitCount = 32;

/// Returns true if the LogicalRemoteScan or StageScan with `column_ids` finds the rows that its statement changes.
bool ReadsRowIds(const auto& column_ids) { return std::ranges::count(column_ids, kRowIdColumnId) > 0; }

/// A deletion of a row overrides its updates.
enum class RowAction : int8_t {
    kDelete,
    kUpdate,  ///< Deletes the row, and stores the values.
    kInsert,  ///< Stores the values, and keeps the row, if there is one.
    kKeep,    ///< The row matched, and stays.
};

/// The indexes within ListRowChangeTypes. The checksum is of the values of the table's row.
enum RowChangeColumn : uint8_t { kRowIdIndex, kRowChecksumIndex, kRowActionIndex, kRowChangeColumnCount };

inline duckdb::vector<duckdb::LogicalType> ListRowChangeTypes() {
    return {duckdb::LogicalTypeId::BIGINT, duckdb::LogicalTypeId::UBIGINT, duckdb::LogicalTypeId::TINYINT};
}

}  // namespace splitplan
