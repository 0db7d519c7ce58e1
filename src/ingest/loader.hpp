// Loads CSV and Parquet files into a table as one layer.
#pragma once

#include <functional>

#include "ingest/schema_inference.hpp"
#include "proto/write.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

struct LoadOptions {
    TableOptions table;
    std::vector<std::string> file_patterns;
    CsvOptions csv;
    bool creates_table = false;  ///< If it does not exist.
    bool allows_missing_columns = false;
    bool uses_hive_partitioning = true;
    std::string batch_id;
    std::optional<std::string> replace_where;
    std::vector<std::string> merge_on;  ///< Column names. Excludes `replace_where`.
};

struct LoadObserver {
    std::function<void(const proto::TableSchema&)> report_new_table;
    /// Called periodically from another thread. `read_percent` covers reading and sorting.
    std::function<void(double read_percent, uint64_t stored_bytes)> report_progress;
};

/// Commits every row of the files or none.
proto::CommitResponse LoadFiles(ClusterConnection& connection, const LoadOptions& options,
                                const IngestResources& resources, const LoadObserver& observer);

}  // namespace splitplan
