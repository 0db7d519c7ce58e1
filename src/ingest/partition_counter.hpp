// Enforces the partition limit while the rows are read, before any of them is sorted or stored.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "ingest/ingest_session.hpp"

namespace splitplan {

/// Must outlive the queries that use the result of WrapExpression. Thread-safe.
class PartitionCounter {
public:
    PartitionCounter(std::string partition_by, uint64_t max_partition_count)
        : partition_by_(std::move(partition_by)), max_partition_count_(max_partition_count) {}

    /// Returns SQL for `session` that has the value of `expression_sql` and fails once the limit is exceeded.
    std::string WrapExpression(IngestSession& session, const std::string& expression_sql);
    void AddValues(duckdb::DataChunk& values);
    /// Throws LIMIT_EXCEEDED if there have been more than `max_partition_count` distinct values.
    void CheckLimit();

private:
    std::string partition_by_;
    uint64_t max_partition_count_;
    std::mutex mutex_;
    absl::flat_hash_set<duckdb::hash_t> value_hashes_;
};

}  // namespace splitplan
