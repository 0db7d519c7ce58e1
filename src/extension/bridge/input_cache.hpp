// Reuses the encoded form of a local input, so that a repeated query neither scans nor encodes an unchanged file.
#pragma once

#include "bridge/expiring_cache.hpp"
#include "extension/bridge/local_input.hpp"

namespace splitplan {

using InputCache = ExpiringCache<std::string, const EncodedInput>;

/// Returns the cache of the DuckDB instance of `context`.
InputCache& GetInputCache(duckdb::ClientContext& context);

/// Returns a digest of everything that determines the encoding of the output of `plan`, whose column bindings have been
/// resolved. Returns nullopt unless `plan` only filters and projects, with built-in functions, an entry of the file
/// cache.
std::optional<std::string> ComputeInputKey(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                           const std::vector<UploadColumn>& columns, bool is_sorted);

}  // namespace splitplan
