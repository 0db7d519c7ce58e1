// Estimates the output of the operators that reduce a table's rows, from the distinct counts of its columns.
#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <cstdint>
#include <optional>

namespace splitplan {

/// Returns an upper estimate of the row count of an aggregate, DISTINCT or LIMIT, which is UINT64_MAX if a key has no
/// distinct count. Returns nullopt if `node` is another operator.
std::optional<uint64_t> EstimateReducedRowCount(duckdb::ClientContext& context, duckdb::LogicalOperator& node);

}  // namespace splitplan
