#include "views/maintenance/view_query.hpp"

#include <duckdb/main/connection.hpp>

#include "base/digest.hpp"
#include "ingest/sort_key.hpp"
#include "plan/plan_codec.hpp"
#include "query/planning_limits.hpp"
#include "query/run_query.hpp"
#include "staging/stage_planner.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "views/definition_cache.hpp"
#include "views/view_plan.hpp"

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
    request.set_is_background(view_query.is_background);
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

/// Leaves the result on the workers, and has them store ranges of its consecutive rows as segments.
class ViewSegmentSink final : public QuerySink {
public:
    ViewSegmentSink(const RewriteClient& rewrites, const ViewQuery& view_query, LeaseId lease_id, size_t worker_index)
        : rewrites_(rewrites), view_query_(view_query), lease_id_(lease_id), worker_index_(worker_index) {}

    [[nodiscard]] SegmentGroup TakeSegments() { return std::move(segments_); }

    bool TryTakeUnits(const proto::FetchBatchesRequest& units) override {
        if (ranges_.empty() || ranges_.back().row_count > kViewSegmentRowCount * 3 / 2) {
            ranges_.emplace_back();
        }
        ranges_.back().units.MergeFrom(units);
        for (const proto::Unit& unit : units.units()) {
            ranges_.back().row_count += unit.row_count();
        }
        return true;
    }

    void FinishResult(const proto::QuerySummary& summary) override {
        std::vector<Rewrite> writes(ranges_.size());
        rewrites_.DistributeTasks(writes.size(), [&](size_t index, size_t /*worker_index*/) {
            if (const Range& range = ranges_[index]; range.row_count > 0) {
                proto::RewriteSegmentsRequest request;
                request.set_lease_id(lease_id_);
                request.set_is_background(view_query_.is_background);
                *request.mutable_table() = view_query_.view_schema;
                *request.mutable_view_rows() = range.units;
                rewrites_.RunRewrite(std::move(request), worker_index_ + index, writes[index]);
            }
        });
        for (Rewrite& write : writes) {
            if (write.error) {
                std::rethrow_exception(write.error);
            }
            std::ranges::move(write.output_segments, std::back_inserter(segments_));
        }
        if (SumRowCounts(segments_) != summary.row_count()) {
            throw Error(ErrorCode::kVersionMismatch,
                        "the workers stored {} of a view's row_count={}; upgrade every worker", SumRowCounts(segments_),
                        summary.row_count());
        }
    }

    void OpenResult(const StagedQuery& /*staged*/) override { ranges_.clear(); }
    void ReportProgress(const QueryProgress& /*progress*/) override { CheckNotCancelled(rewrites_, view_query_); }
    void CheckResultSize(uint64_t /*byte_count*/) override {}
    void AppendResult(const BatchBuffer& /*batches*/) override {}
    void RestartResult() override { ranges_.clear(); }

private:
    struct Range {
        proto::FetchBatchesRequest units;
        uint64_t row_count = 0;
    };

    const RewriteClient& rewrites_;
    const ViewQuery& view_query_;
    LeaseId lease_id_;
    size_t worker_index_;
    std::vector<Range> ranges_;
    SegmentGroup segments_;
};

SegmentGroup RunAttempt(const RewriteClient& rewrites, const ViewQuery& view_query, LeaseId lease_id,
                        size_t worker_index) {
    const StagedQuery staged{.query = PlanViewQuery(rewrites, view_query)};
    ViewSegmentSink sink(rewrites, view_query, lease_id, worker_index);
    RunQuery(rewrites.GetWorkers().queries, {.plan_stages = [&](const ObservedRowCounts&) { return staged; }}, sink);
    return sink.TakeSegments();
}

}  // namespace

void CheckViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query) { PlanViewQuery(rewrites, view_query); }

SegmentGroup RunViewQuery(const RewriteClient& rewrites, const ViewQuery& view_query, LeaseId lease_id,
                          size_t worker_index) {
    for (int attempt_count = 1;; ++attempt_count) {
        CheckNotCancelled(rewrites, view_query);
        try {
            return RunAttempt(rewrites, view_query, lease_id, worker_index);
        } catch (const Error& error) {
            if (error.GetCode() != ErrorCode::kUnitLost || attempt_count == kMaxAttemptCount) {
                throw;
            }
        }
    }
}

}  // namespace splitplan
