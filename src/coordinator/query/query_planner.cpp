#include "coordinator/query/query_planner.hpp"

#include <duckdb/common/error_data.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/valid_checker.hpp>

#include "base/error.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kPlanningMemoryBytes = 1ULL << 30U;

}  // namespace

QueryPlanner::QueryPlanner(StagePlannerOptions options) : options_(std::move(options)) { GetValidInstance(); }

PlannedQuery QueryPlanner::PlanQuery(const proto::StartQuery& start, ScanResolver& scans, uint32_t worker_count) {
    StagePlannerOptions options = options_;
    options.uploads.assign(start.uploads().begin(), start.uploads().end());
    options.count_scan_rows = [&](const proto::StageScan& scan) { return scans.ResolveScan(scan).row_count; };
    options.worker_count = std::max(worker_count, 1U);
    try {
        duckdb::Connection connection(*GetValidInstance());
        ApplyPlanSettings(*connection.context, start.settings());
        connection.context->transaction.BeginTransaction();
        auto plan = DeserializeClientPlan(*connection.context, start.plan());
        PlannedQuery planned{.result_types = plan->types};
        planned.plan = PlanStages(*connection.context, std::move(plan), options);
        // The client receives every task of the last stage, so a row limit cannot end it early.
        planned.plan.mutable_stages()->rbegin()->clear_row_limit();
        return planned;
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "{}", duckdb::ErrorData(exception).Message());
    }
}

std::shared_ptr<duckdb::DuckDB> QueryPlanner::GetValidInstance() {
    const std::scoped_lock lock(mutex_);
    if (!instance_ || duckdb::ValidChecker::IsInvalidated(*instance_->instance)) {
        instance_ = CreatePlanDatabase(kPlanningMemoryBytes, /*spill_directory=*/"");
    }
    return instance_;
}

}  // namespace splitplan
