// Derives the schema of a new table from its first files and the user's options.
#pragma once

#include <map>

#include "ingest/input_query.hpp"
#include "proto/table.pb.h"

namespace splitplan {

struct TableOptions {
    std::string name;
    std::string partition_by;
    std::vector<std::string> cluster_by;
    DeclaredTypes column_types;  ///< Other types are detected.
};

proto::TableSchema InferTableSchema(IngestSession& session, const TableOptions& options,
                                    const std::vector<InputFile>& files, const CsvOptions& csv_options);

/// Throws SCHEMA_MISMATCH if an option that is set differs from the existing `table`.
void RequireMatchingOptions(IngestSession& session, const TableOptions& options, const proto::TableSchema& table);

}  // namespace splitplan
