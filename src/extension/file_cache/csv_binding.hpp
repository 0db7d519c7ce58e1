// Decides whether a call of DuckDB's CSV reader is cacheable, and finds its cache entry.
#pragma once

#include <duckdb/main/config.hpp>

#include "extension/file_cache/csv_scan.hpp"

namespace splitplan {

void RegisterFileCacheSettings(duckdb::DBConfig& config);
/// Returns 0 if the cache is disabled.
uint64_t GetFileCacheCapacity(duckdb::ClientContext& context);
std::filesystem::path GetFileCacheDirectory(duckdb::ClientContext& context);

/// Returns the bound call, taking its schema from the cache if possible. Returns nullptr if the call is not cacheable.
duckdb::unique_ptr<CsvBindData> TryBindCacheableCsv(duckdb::ClientContext& context,
                                                    const duckdb::TableFunctionBindInput& input);

}  // namespace splitplan
