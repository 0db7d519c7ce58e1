#include "views/maintenance/view_query.hpp"

#include <duckdb/main/connection.hpp>

#include "base/digest.hpp"
#include "ingest/sort_key.hpp"
#include "plan/plan_codec.hpp"
#include "query/planning_limits.hpp"
#include "staging/stage_planner.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "views/definition_cache.hpp"
#include "views/view_plan.hpp"
#include "write/write_stage.hpp"

namespace splitplan {
namespace {

/// Workers share their CPU time between users, so all view queries together get the share of one.
constexpr const char* kUserName = "(materialized views)";
constexpr int kMaxAttemptCount = 3;

void CheckNotCancelled(const RewriteClient& rewrites, const ViewQuery& view_query) {
    rewrites.CheckNotCancelled();
    if (view_query.check_cancellation) {
        view_query.check_cancellation();
    }
}

std::string MakeSortedSql(duckdb::ClientContext& context, const ViewQuery& view_query, const std::string& rows_sql) {
    std::string sql = std::format("FROM ({})", view_query.make_sql(rows_sql));
    const proto::TableSchema& schema = view_query.view_schema;
    for (const char* separator = " ORDER BY "; const uint32_t column_id : schema.cluster_column_ids()) {
        const std::string& type_name = schema.columns(static_cast<int>(column_id) - 1).type();
        sql += std::exchange(separator, ", ") +
               FormatSortKey(duckdb::TransformStringToLogicalType(type_name, context), column_id);
    }
    return sql;
}

ExecutableQuery BuildViewPlan(const RewriteClient& rewrites, const ViewQuery& view_query) try {
    ExecutableQuery query;
    proto::RunTasksRequest& request = query.request_prototype;
    request.set_query_id("view." + GenerateRandomId(8));
    request.set_user(kUserName);
    request.set_is_background(view_query.priority != ViewPriority::kQuery);
    request.set_is_urgent(view_query.priority == ViewPriority::kUrgent);
    request.mutable_settings()->insert({{"TimeZone", "UTC"}, {"Calendar", "gregorian"}});

    SegmentCover segments;
    for (const proto::Segment& segment : view_query.input_segments) {
        segments.AddSegment(segment, /*owner=*/nullptr);
    }
    StagePlannerOptions options = rewrites.GetWorkers().queries.limits.planner_options;
    options.count_scan_rows = [&](const proto::StageScan& /*scan*/) { return segments.GetRowCount(); };
    options.worker_count = rewrites.CountWorkers();

    duckdb::Connection connection(*GetViewDatabase());
    duckdb::ClientContext& context = *connection.context;
    ApplyPlanSettings(context, request.settings());
    context.transaction.BeginTransaction();
    const auto plan = views::BindViewPlan(context, view_query.input_schema, view_query.input_column_ids,
                                          std::bind_front(MakeSortedSql, std::ref(context), std::cref(view_query)));
    query.plan = PlanStages(context, DeserializeClientPlan(context, SerializePlan(*plan)), options);
    for (const proto::Stage& stage : query.plan.stages()) {
        query.stage_segments.push_back(stage.has_scan() ? segments : SegmentCover());
    }
    return query;
} catch (const duckdb::Exception& exception) {
    throw Error(ErrorCode::kInvalidPlan, "{}", duckdb::ErrorData(exception).Message());
}

ExecutableQuery PlanViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query) {
    ExecutableQuery query;
    RunWithPlanningLimits([&] { rewrites.CheckNotCancelled(); }, [&] { query = BuildViewPlan(rewrites, view_query); });
    return query;
}

}  // namespace

void CheckViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query) { PlanViewQuery(rewrites, view_query); }

SegmentGroup RunViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query, LeaseId lease_id) {
    CheckNotCancelled(rewrites, view_query);
    StagedQuery staged{.query = PlanViewQuery(rewrites, view_query)};
    int attempt_count = 1;
    const QueryPlan plan{.plan_stages = [&](const ObservedRowCounts&) { return staged; },
                         .can_restart =
                             [&](const Error& error) {
                                 return error.GetCode() == ErrorCode::kUnitLost && attempt_count++ < kMaxAttemptCount;
                             }};
    proto::SegmentOutput output;
    *output.mutable_table() = view_query.view_schema;
    output.set_lease_id(lease_id);
    output.set_segment_row_count(kViewSegmentRowCount);
    return RunWriteQuery(rewrites.GetWorkers().queries, plan, output,
                         [&](const QueryProgress&) { CheckNotCancelled(rewrites, view_query); });
}

}  // namespace splitplan
