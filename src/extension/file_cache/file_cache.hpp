// A client-side cache of parsed CSV files, so that repeated queries neither sniff nor parse an unchanged file.
#pragma once

#include <duckdb/main/database.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <optional>
#include <string>

namespace splitplan {

/// Makes read_csv and read_csv_auto consult the cache when they are bound, and adds the cache's settings.
void RegisterFileCache(duckdb::DatabaseInstance& database);

/// Lets the CSV scans in `plan` add to the cache. Other scans only read it, so local-only queries never pay for it.
void EnableFileCacheRecording(duckdb::LogicalOperator& plan);

/// Returns the bind data of DuckDB's CSV reader if `get` will parse a file. Otherwise, as for a cache hit, nullptr.
const duckdb::FunctionData* FindCsvReaderData(duckdb::ClientContext& context, duckdb::LogicalGet& get);

/// If `node` reads only a cache entry, returns a value that is equal only for scans that yield the same rows.
std::optional<std::string> IdentifyCachedScan(const duckdb::LogicalOperator& node);

}  // namespace splitplan
