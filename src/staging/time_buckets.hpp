// Estimates the distinct values of an expression that truncates a date or timestamp, or extracts a part of it.
#pragma once

#include <duckdb/planner/expression.hpp>

namespace splitplan::staging {

/// `range_size` counts the integers in the value range of the column that `key` reads. It is also the result if `key`
/// is not such an expression.
double EstimateTimeBucketCount(const duckdb::Expression& key, double range_size);

}  // namespace splitplan::staging
