// Measures how much of a download the client's filters keep.
#pragma once

#include <atomic>
#include <memory>

#include "plan/plan_builder.hpp"

namespace splitplan {

/// Totals over all executions of a plan.
struct KeptRows {
    std::atomic<uint64_t> row_count = 0;
    std::atomic<uint64_t> byte_count = 0;  ///< Of the uncompressed values.
};

/// Adds a COUNT_KEPT_ROWS operator above the filters that read a download of raw rows in that download's pipeline.
/// The pipeline has one thread, and DuckDB's operators cache no rows behind a source of fixed order. So whenever the
/// download is asked for a chunk, the counts cover all its earlier chunks.
void AddKeptRowCounters(OperatorPointer& plan);

}  // namespace splitplan
