// Recognizes the functions of a TIMESTAMP that are constant within aligned intervals, the *buckets*.
#pragma once

#include <duckdb/planner/expression.hpp>

#include "scan/row_group_statistics.hpp"

namespace splitplan {

/// Returns the length of the buckets of a TIMESTAMP argument within which the root of `expression` is constant, or 0.
int64_t GetBucketMicroseconds(const duckdb::Expression& expression);

/// Returns the frame whose codes are the buckets of `range`, or nullopt if AssignBuckets cannot compute them.
std::optional<FrameOfReference> MakeBucketFrame(ValueRange range, int64_t bucket_microseconds);

/// Returns true if `bounds` prove that all rows have a timestamp in one bucket.
bool HasOneBucket(const std::optional<ColumnBounds>& bounds, int64_t bucket_microseconds);

}  // namespace splitplan
