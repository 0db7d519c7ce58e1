// A hash index from the values of a column to its rows, encoded as a column so that the column cache can hold it and
// read it by page. See journal/secondary-index.md.
#pragma once

#include "scan/encoded_column.hpp"

namespace splitplan {

/// Each value is one bucket.
inline constexpr auto kSecondaryIndexType = duckdb::LogicalTypeId::BLOB;
/// Looking up one key costs about as much as reading and testing this number of rows.
inline constexpr uint64_t kRowsPerIndexLookup = 8192;

/// The counterpart of ComputeFingerprint for a column with the encoding kFrameOfReference.
uint32_t ComputeIntegerFingerprint(int64_t value);

/// `column` must not have the encoding kBatches.
ColumnImage BuildSecondaryIndex(const EncodedColumn& column);

/// Returns ascending rows that include all whose value has one of `fingerprints`. `row_count` is that of the column.
std::vector<uint32_t> LookUpRows(const EncodedColumn& index, uint32_t row_count,
                                 std::span<const uint32_t> fingerprints);

}  // namespace splitplan
