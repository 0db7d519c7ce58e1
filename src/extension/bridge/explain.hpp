// How EXPLAIN and EXPLAIN ANALYZE show sites, bridges and remote operators.
#pragma once

#include <duckdb/execution/physical_plan_generator.hpp>

#include "extension/client/query_statistics.hpp"
#include "placement/remote_fragment.hpp"

namespace splitplan {

using ExplainParameters = duckdb::InsertionOrderPreservingMap<std::string>;

/// Returns one line for each distinct decision.
std::string DescribeViewDecisions(const std::vector<proto::ViewDecision>& decisions);

/// Lists the columns that leave the client, and in which form.
ExplainParameters DescribeUpload(const std::vector<UploadColumn>& columns);

ExplainParameters DescribeDownload(const RemoteFragment& fragment);

ExplainParameters DescribeStatistics(const QueryStatistics& statistics);

/// Returns operators that show `remote_plan`, which must outlive their use, and that never run. The elements of
/// `uploads` stand for its inputs.
duckdb::PhysicalOperator& DescribeRemotePlan(duckdb::PhysicalPlanGenerator& planner,
                                             const duckdb::LogicalOperator& remote_plan,
                                             const std::vector<duckdb::PhysicalOperator*>& uploads);

/// Corrects the profile below a download, whose child is `remote_description`. DuckDB would report 0 rows for uploads,
/// and for the operators that it did not run: remote ones, and those below a cached upload.
void CorrectProfile(duckdb::ClientContext& context, const duckdb::PhysicalOperator& remote_description);

/// Returns true for an EXPLAIN statement without ANALYZE.
bool IsPlainExplain(const duckdb::LogicalOperator& plan);

/// If `plan` is an EXPLAIN statement, makes it show the site of its local operators too.
void AnnotateExplain(duckdb::LogicalOperator& plan);

}  // namespace splitplan
