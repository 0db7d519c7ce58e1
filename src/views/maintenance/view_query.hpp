// Computes segments of a materialized view as a query, so that all workers share the work and read cached columns.
#pragma once

#include "storage/database.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

/// A query whose only source is `segments`.
struct SegmentQuery {
    proto::TableSchema schema;
    std::vector<uint32_t> column_ids;
    SegmentCover segments;
    /// Returns the query, given one for the live rows of `segments`.
    std::function<std::string(duckdb::ClientContext& context, const std::string& rows_sql)> make_sql;
};

/// Plans `query` in UTC, within the planning limits. The caller sets the query_id and the user.
StagedQuery PlanSegmentQuery(const QueryResources& resources, const SegmentQuery& query,
                             const std::function<void()>& check_cancellation);

/// Returns a plan that is run again if it has lost the output of a stage.
QueryPlan MakeRestartablePlan(StagedQuery staged);

enum class ViewPriority : uint8_t {
    kQuery,       ///< That of a user's query of the same size.
    kBackground,  ///< The workers' share for maintenance.
    kUrgent,      ///< See RunTasksRequest.is_urgent.
};

struct ViewQuery {
    proto::TableSchema input_schema;  ///< Of the base table or of a view.
    std::vector<uint32_t> input_column_ids;
    SegmentGroup input_segments;
    /// Returns a query with the columns of `view_schema`, given one for the live rows of `input_segments`.
    std::function<std::string(const std::string& rows_sql)> make_sql;
    proto::TableSchema view_schema;
    ViewPriority priority = ViewPriority::kQuery;
    /// Optional. Is called periodically while the query runs, and cancels it by throwing.
    std::function<void()> check_cancellation;
};

/// Stores the result under `lease_id`. Commits nothing.
SegmentGroup RunViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query, LeaseId lease_id);

/// Throws if `view_query` cannot be planned. It runs no task.
void CheckViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query);

}  // namespace splitplan
