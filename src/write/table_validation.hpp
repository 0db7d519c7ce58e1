// Checks on what a writer adds to a table, beyond those of storage/schema_validation.hpp.
#pragma once

#include <vector>

#include "proto/table.pb.h"

namespace splitplan {

/// Throws unless each type is storable and spelled as DuckDB prints it. A type that clients cannot parse would break
/// their view of every table.
void ValidateColumnTypes(const std::vector<proto::ColumnSchema>& columns);

/// Throws LIMIT_EXCEEDED for a long value. Compaction is exempt, because an earlier release can have stored one.
void ValidatePartitionValue(const proto::TableSchema& table, const proto::Segment& segment);

}  // namespace splitplan
