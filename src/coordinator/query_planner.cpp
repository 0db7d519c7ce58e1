#include "coordinator/query_planner.hpp"

#include <duckdb/common/error_data.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/valid_checker.hpp>

#include "base/error.hpp"
#include "containment/execution_guard.hpp"
#include "plan/plan_codec.hpp"
#include "plan/plan_leaves.hpp"
#include "query/run_query.hpp"
#include "query/scan_statistics.hpp"
#include "views/definition_cache.hpp"
#include "views/view_passes.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kPlanningMemoryBytes = 1ULL << 30U;

bool ReturnsWholeTable(const duckdb::LogicalOperator& plan) {
    return plan.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION
               ? ReturnsWholeTable(*plan.children[0])
               : dynamic_cast<const LogicalRemoteScan*>(&plan) != nullptr;
}

std::vector<views::AvailableView> ListAvailableViews(ScanResolver& scans, const proto::StageScan& scan) {
    std::vector<views::AvailableView> views;
    for (const proto::ViewState& view : scans.ListViews(scan)) {
        // The scan's column names come from the client.
        ExecutionGuard::RunExempt([&] { views.push_back(ResolveView(view, scans.GetSchema(scan))); });
    }
    return views;
}

}  // namespace

QueryPlanner::QueryPlanner(StagePlannerOptions options, uint64_t row_cost_factor)
    : options_(std::move(options)), row_cost_factor_(row_cost_factor) {
    GetValidInstance(IcuLibrary::kShared);
}

PlannedQuery QueryPlanner::PlanQuery(const proto::StartQuery& start, const QueryUploads& uploads, ScanResolver& scans,
                                     uint32_t worker_count, const ObservedRowCounts& observed_row_counts) {
    StagePlannerOptions options = options_;
    options.observed_row_counts = observed_row_counts;
    options.read_upload = [&](const LogicalInput& input, duckdb::DataChunk& rows) {
        return uploads.TryReadRows(input.input_id, rows);
    };
    const auto measure_upload = [&](const LogicalInput& input, size_t column_index) {
        const auto upload = std::ranges::find(start.uploads(), input.input_id, &proto::Upload::input_id);
        return upload_magnitudes_.MeasureColumn(uploads, *upload, input, column_index);
    };
    if (!IsPassDisabled(start.settings(), "replica_groups")) {
        options.estimate_fan_out = [&](const proto::StageScan& scan) {
            return EstimateFanOut(scans.ResolveScan(scan).segments, row_cost_factor_);
        };
    }
    options.worker_count = std::max(worker_count, 1U);
    return PlanWithOptions(start, scans, std::move(options), {.measure_upload = measure_upload});
}

views::ViewDecisions QueryPlanner::ExplainViews(const proto::StartQuery& start, ScanResolver& scans) {
    return PlanWithOptions(start, scans, options_, {.measure_upload = [](const LogicalInput&, size_t) { return 0; }})
        .view_decisions;
}

PlannedQuery QueryPlanner::PlanWithOptions(const proto::StartQuery& start, ScanResolver& scans,
                                           StagePlannerOptions options, views::ViewOptions view_options) {
    options.uploads.assign(start.uploads().begin(), start.uploads().end());
    ProvideScanStatistics(scans, options);
    if (!start.skips_views()) {
        view_options.list_views = std::bind_front(ListAvailableViews, std::ref(scans));
    }
    try {
        duckdb::Connection connection(*GetValidInstance(SelectIcuLibrary(start.icu_version())));
        ApplyPlanSettings(*connection.context, start.settings());
        connection.context->transaction.BeginTransaction();
        auto plan = DeserializeClientPlan(*connection.context, start.plan());
        PlannedQuery planned{.result_types = plan->types,
                             .returns_whole_table = ReturnsWholeTable(*plan),
                             .redacted_plan = RedactedPlan(*plan)};
        if (start.uses_result_cache()) {
            options.output_mergers = &planned.output_mergers;
        }
        view_options.shapes = &planned.redacted_plan.scan_shapes;
        view_options.decisions = &planned.view_decisions;
        options.rewrite_scans = std::bind_front(views::RunViewPasses, std::cref(view_options));
        RestartPassTrace(*connection.context);
        planned.plan = PlanStages(*connection.context, std::move(plan), options);
        planned.pass_trace = GetPassTrace(*connection.context);
        // The client receives every task of the last stage, so a row limit cannot end it early.
        planned.plan.mutable_stages()->rbegin()->clear_row_limit();
        return planned;
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "{}", duckdb::ErrorData(exception).Message());
    }
}

std::shared_ptr<duckdb::DuckDB> QueryPlanner::GetValidInstance(IcuLibrary icu_library) {
    const std::scoped_lock lock(mutex_);
    auto& instance = instances_[icu_library];
    if (!instance || duckdb::ValidChecker::IsInvalidated(*instance->instance)) {
        instance = CreatePlanDatabase(kPlanningMemoryBytes, /*spill_directory=*/"", icu_library);
    }
    return instance;
}

}  // namespace splitplan
