// Treats a constant that holds the labels of an ENUM, such as typeof(tier) or enum_range(NULL::tier), as local data.
#pragma once

#include <duckdb/planner/binder.hpp>

namespace splitplan {

/// Replaces each such constant above a remote table with the column of a one-row local input, which is then uploaded
/// as an opaque id unless the cluster computes on it. Must run before DuckDB's optimizer folds the calls.
void LocalizeLabelConstants(duckdb::Binder& binder, duckdb::LogicalOperator& plan);

/// Returns true for the UNNEST of a SUMMARIZE statement on an ENUM column. LocalizeLabelConstants leaves its constants,
/// because it can run on the client.
bool UnnestsEnumTypeName(duckdb::LogicalOperator& node);

}  // namespace splitplan
