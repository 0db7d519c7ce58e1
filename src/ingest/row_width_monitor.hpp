// DuckDB's queue of result rows does not count the text of strings, and its capacity is fixed when the query starts.
#pragma once

#include <mutex>

#include "ingest/ingest_session.hpp"

namespace splitplan {

/// Fails a query once its rows are much wider than the queue's capacity assumes. Must outlive the queries that use the
/// result of WrapQuery. Thread-safe.
class RowWidthMonitor {
public:
    /// The query fails once chunks with a fixed-size share below half of `assumed_share` have exceeded that width by
    /// `max_excess_bytes` in all.
    RowWidthMonitor(double assumed_share, uint64_t max_excess_bytes)
        : assumed_share_(assumed_share), max_excess_bytes_(static_cast<double>(max_excess_bytes)) {}

    /// Returns SQL for `session` that has the rows of `source_sql`, in their order.
    std::string WrapQuery(IngestSession& session, const std::string& source_sql);
    /// Returns the smallest fixed-size share of a chunk if the monitor has failed the query.
    std::optional<double> FindRequiredShare();

private:
    void MeasureChunk(duckdb::DataChunk& chunk);

    double assumed_share_;
    double max_excess_bytes_;
    std::mutex mutex_;
    double excess_bytes_ = 0;
    double min_share_ = 1;
};

}  // namespace splitplan
