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
    std::string batch_id;
    std::optional<std::string> replace_where;
};

/// Commits every row of the files or none. Calls `report_segment`, from any thread, for each stored segment.
proto::CommitResponse LoadFiles(ClusterConnection& connection, const LoadOptions& options,
                                const IngestResources& resources,
                                const std::function<void(const proto::Segment&)>& report_segment);

}  // namespace splitplan
