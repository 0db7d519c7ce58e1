// Finds the downloads whose size is not related to that of the statement's result.
#pragma once

#include <unordered_map>

#include "planner/placement/remote_fragment.hpp"
#include "planner/placement/site_assignment.hpp"
#include "planner/plan_builder.hpp"

namespace splitplan {

using RawDownloads = std::unordered_map<const duckdb::LogicalOperator*, RawDownload>;

/// Returns the remote operators of `plan` that yield raw rows of a table, and that have an ancestor which filters or
/// aggregates those rows.
RawDownloads FindRawDownloads(duckdb::Binder& binder, duckdb::LogicalOperator& plan, const SiteAssignment& sites);

}  // namespace splitplan
