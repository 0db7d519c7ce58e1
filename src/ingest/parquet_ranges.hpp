// DuckDB converts a physical Parquet value to its logical type without a check, so a value that the type does not hold
// wraps around or becomes one that its functions cannot process.
#pragma once

namespace duckdb {
class ClientContext;
class ParquetReader;
}  // namespace duckdb

namespace splitplan {

/// Reads each leaf of `reader` whose logical type has fewer values than its physical type. Throws INVALID_INPUT for a
/// value outside the logical type.
void VerifyValueRanges(duckdb::ClientContext& context, duckdb::ParquetReader& reader);

}  // namespace splitplan
