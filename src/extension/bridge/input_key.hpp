// Describes everything that determines the rows of a local plan.
#pragma once

#include <chrono>
#include <span>

#include "extension/file_cache/file_cache.hpp"
#include "extension/file_cache/parquet_files.hpp"
#include "placement/remote_fragment.hpp"

namespace splitplan {

/// Built-ins such as age(timestamp) read the current date or UTC offset, which change only at multiples of this period.
inline constexpr std::chrono::minutes kClockPeriod{15};

/// Two groups of inputs have the same encoding if their `plan_digest` and the versions of their files are equal.
struct InputKey {
    std::string plan_digest;
    std::vector<CacheableScan> csv_scans;
    std::vector<ParquetFiles> parquet_scans;
    uint64_t scanned_row_count = 0;  ///< An estimate.
};

struct InputPlan {
    duckdb::LogicalOperator* plan;  ///< Its column bindings have been resolved.
    const std::vector<UploadColumn>* columns;
    std::optional<size_t> sort_column;
};

/// Returns nullopt unless each plan is a deterministic function of cacheable CSV files and local Parquet files.
/// `inputs` must hold every column of their id spaces.
std::optional<InputKey> TryComputeInputKey(duckdb::ClientContext& context, std::span<const InputPlan> inputs);

}  // namespace splitplan
