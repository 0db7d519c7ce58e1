// The query that reads the files of a load as rows of a table.
#pragma once

#include "ingest/input_file.hpp"
#include "proto/table.pb.h"

namespace splitplan {

/// Returns a query with the columns of `table`. It fails, naming the file, column and value, on a value that the
/// column's type cannot hold exactly. Throws SCHEMA_MISMATCH unless each file has the table's columns, in any order.
std::string BuildInputQuery(IngestSession& session, const proto::TableSchema& table,
                            const std::vector<InputFile>& files, const CsvOptions& options,
                            bool allows_missing_columns);

}  // namespace splitplan
