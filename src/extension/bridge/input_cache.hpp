// Reuses the encoded form of a local input, so that a repeated query neither scans nor encodes an unchanged file.
#pragma once

#include "extension/bridge/local_input.hpp"
#include "extension/file_cache/file_cache.hpp"

namespace splitplan {

/// Finds and stores the encoded output of one plan: in the memory of the DuckDB instance and, for a large file, in the
/// directory of the file cache. It must not outlive the physical plan.
class InputCacheSlot {
public:
    /// Returns nullopt unless `plan`, whose column bindings have been resolved, only filters and projects a cacheable
    /// CSV file with built-in functions.
    static std::optional<InputCacheSlot> TryCreate(duckdb::ClientContext& context, duckdb::LogicalOperator& plan,
                                                   const std::vector<UploadColumn>& columns, bool is_sorted);

    /// Returns nullptr on a miss.
    SharedInput FindInput(duckdb::ClientContext& context) const;
    /// Requires that the scan has ended.
    void StoreInput(duckdb::ClientContext& context, const SharedInput& input) const;

private:
    InputCacheSlot(CacheableScan scan, std::string plan_digest)
        : scan_(std::move(scan)), plan_digest_(std::move(plan_digest)) {}

    /// The name is a digest of everything that determines the encoding. Returns nullopt unless the scanned rows are
    /// known to come from one version of the file.
    [[nodiscard]] std::optional<std::filesystem::path> ComputeEntryPath() const;
    [[nodiscard]] bool IsPersistent() const;

    CacheableScan scan_;
    std::string plan_digest_;
};

}  // namespace splitplan
