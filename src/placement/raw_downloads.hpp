// Finds the downloads whose size is not related to that of the statement's result.
#pragma once

#include <unordered_map>

#include "placement/remote_fragment.hpp"
#include "placement/site_assignment.hpp"
#include "plan/plan_builder.hpp"

namespace splitplan {

using RawDownloads = std::unordered_map<const duckdb::LogicalOperator*, std::optional<RawDownload>>;

/// Returns true if `node` yields all its output for one chunk of its first child before it reads the next.
bool IsUnbufferedOperator(const duckdb::LogicalOperator& node);

/// Returns true for an aggregate, DISTINCT or LIMIT, whose output no longer counts as the rows of a table.
bool EndsRawRows(const duckdb::LogicalOperator& node);

/// Returns true for the mark join to which DuckDB rewrites a long IN list.
bool IsInListJoin(const duckdb::LogicalOperator& node);

/// Returns the remote operators of `plan` that yield raw rows of a table. The value is set for those with an ancestor
/// that is expected to reduce those rows. `has_label_constants` is that of ReduceDownloads.
RawDownloads FindRawDownloads(duckdb::Binder& binder, duckdb::LogicalOperator& plan, const SiteAssignment& sites,
                              bool has_label_constants);

}  // namespace splitplan
