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

std::string MakeSortedSql(const ViewQuery& view_query, duckdb::ClientContext& context, const std::string& rows_sql) {
    std::string sql = std::format("FROM ({})", view_query.make_sql(rows_sql));
    const proto::TableSchema& schema = view_query.view_schema;
    for (const char* separator = " ORDER BY "; const uint32_t column_id : schema.cluster_column_ids()) {
        const std::string& type_name = schema.columns(static_cast<int>(column_id) - 1).type();
        sql += std::exchange(separator, ", ") +
               FormatSortKey(duckdb::TransformStringToLogicalType(type_name, context), column_id);
    }
    return sql;
}

StagedQuery BuildSegmentPlan(const QueryResources& resources, const SegmentQuery& query) try {
    StagedQuery staged;
    auto& settings = *staged.query.request_prototype.mutable_settings();
    settings.insert({{"TimeZone", "UTC"}, {"Calendar", "gregorian"}});
    StagePlannerOptions options = resources.limits.planner_options;
    options.count_scan_rows = [&](const proto::StageScan& /*scan*/) { return query.segments.GetRowCount(); };
    options.worker_count = std::max<size_t>(resources.worker_pool.ListRegisteredWorkers()->size(), 1);

    duckdb::Connection connection(*GetViewDatabase());
    duckdb::ClientContext& context = *connection.context;
    ApplyPlanSettings(context, settings);
    context.transaction.BeginTransaction();
    const auto plan = views::BindViewPlan(context, query.schema, query.column_ids,
                                          std::bind_front(query.make_sql, std::ref(context)));
    auto client_plan = DeserializeClientPlan(context, SerializePlan(*plan));
    staged.result_types = client_plan->types;
    staged.query.plan = PlanStages(context, std::move(client_plan), options);
    staged.query.plan.mutable_stages()->rbegin()->clear_row_limit();  // The sink receives every task of that stage.
    for (const proto::Stage& stage : staged.query.plan.stages()) {
        staged.query.stage_segments.push_back(stage.has_scan() ? query.segments : SegmentCover());
    }
    return staged;
} catch (const duckdb::Exception& exception) {
    throw Error(ErrorCode::kInvalidPlan, "{}", duckdb::ErrorData(exception).Message());
}

StagedQuery PlanViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query) {
    SegmentQuery query{.schema = view_query.input_schema,
                       .column_ids = view_query.input_column_ids,
                       .make_sql = std::bind_front(MakeSortedSql, std::cref(view_query))};
    for (const proto::Segment& segment : view_query.input_segments) {
        query.segments.AddSegment(segment, /*owner=*/nullptr);
    }
    StagedQuery staged = PlanSegmentQuery(rewrites.GetWorkers().queries, query, [&] { rewrites.CheckNotCancelled(); });
    proto::RunTasksRequest& request = staged.query.request_prototype;
    request.set_query_id("view." + GenerateRandomId(8));
    request.set_user(kUserName);
    request.set_is_background(view_query.priority != ViewPriority::kQuery);
    request.set_is_urgent(view_query.priority == ViewPriority::kUrgent);
    return staged;
}

}  // namespace

StagedQuery PlanSegmentQuery(const QueryResources& resources, const SegmentQuery& query,
                             const std::function<void()>& check_cancellation) {
    StagedQuery staged;
    RunWithPlanningLimits(check_cancellation, [&] { staged = BuildSegmentPlan(resources, query); });
    return staged;
}

QueryPlan MakeRestartablePlan(StagedQuery staged) {
    return {.plan_stages = [staged = std::move(staged)](const ObservedRowCounts&) { return staged; },
            .can_restart =
                [attempt_count = std::make_shared<int>(1)](const Error& error) {
                    return error.GetCode() == ErrorCode::kUnitLost && (*attempt_count)++ < kMaxAttemptCount;
                }};
}

void CheckViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query) { PlanViewQuery(rewrites, view_query); }

SegmentGroup RunViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query, LeaseId lease_id) {
    CheckNotCancelled(rewrites, view_query);
    const QueryPlan plan = MakeRestartablePlan(PlanViewQuery(rewrites, view_query));
    proto::SegmentOutput output;
    *output.mutable_table() = view_query.view_schema;
    output.set_lease_id(lease_id);
    output.set_segment_row_count(kViewSegmentRowCount);
    return RunWriteQuery(rewrites.GetWorkers().queries, plan, output,
                         [&](const QueryProgress&) { CheckNotCancelled(rewrites, view_query); });
}

}  // namespace splitplan
