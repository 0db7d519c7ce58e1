// A client-side cache of parsed CSV files, so that repeated queries neither sniff nor parse an unchanged file.
#pragma once

#include <duckdb/main/database.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>

namespace splitplan {

/// Registers the CSV reader. Makes read_csv and read_csv_auto consult the cache when they are bound, and adds the
/// cache's settings.
void RegisterFileCache(duckdb::DatabaseInstance& database);

/// Lets the CSV scans in `plan` add to the cache. Other scans only read it, so local-only queries never pay for it.
void EnableFileCacheRecording(duckdb::LogicalOperator& plan);

/// Returns the bind data of the CSV reader of `get`, or nullptr if it has none, as for a cache hit.
const duckdb::FunctionData* FindCsvReaderData(duckdb::ClientContext& context, duckdb::LogicalGet& get);

struct CsvBindData;

struct CacheableScan {
    const CsvBindData* data;  ///< Owned by the logical operator, and then by the physical one.
    duckdb::vector<duckdb::column_t> column_ids;
    bool reads_entry = false;  ///< If false, the scan parses the file.
};

/// Returns nullopt unless `node` scans a CSV file through the cache.
std::optional<CacheableScan> FindCacheableScan(const duckdb::LogicalOperator& node);

}  // namespace splitplan
