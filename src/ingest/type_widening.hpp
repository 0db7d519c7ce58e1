// Corrects the types that were detected in a sample of a new table's rows.
#pragma once

#include "ingest/input_query.hpp"

namespace splitplan {

/// Reads all rows of `files`, and gives each column of `table` that is not in `declared_types` the narrowest type that
/// holds most of its values exactly. Returns false if no type has changed.
bool WidenColumnTypes(IngestSession& session, const std::vector<InputFile>& files, const CsvOptions& options,
                      const DeclaredTypes& declared_types, proto::TableSchema& table);

}  // namespace splitplan
