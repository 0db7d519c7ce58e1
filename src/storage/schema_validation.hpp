// Checks on the schemas and segment descriptions that a writer supplies, before they become permanent.
#pragma once

#include <span>

#include "proto/table.pb.h"

namespace splitplan {

/// Throws INVALID_ARGUMENT or LIMIT_EXCEEDED. Does not interpret column types or the partition_by expression.
void ValidateSchema(const proto::TableSchema& schema);

/// Throws unless segments written for `writer_schema` are valid in a table that now has `table_schema`.
void CheckSchemaCompatibility(const proto::TableSchema& table_schema, const proto::TableSchema& writer_schema);

/// Throws INVALID_ARGUMENT if a segment's fields contradict each other or `schema`.
void ValidateSegments(const proto::TableSchema& schema, std::span<const proto::Segment> segments);

}  // namespace splitplan
