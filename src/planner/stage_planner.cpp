#include "planner/stage_planner.hpp"

#include <duckdb/common/error_data.hpp>

#include "base/error.hpp"
#include "planner/staging/operator_distribution.hpp"
#include "planner/staging/plan_normalization.hpp"
#include "planner/staging/scan_constraints.hpp"

namespace splitplan {

proto::StagePlan PlanStages(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator> plan,
                            const StagePlannerOptions& options) {
    try {
        staging::StageBuilder builder(context, options, *plan);
        staging::NormalizePlan(builder, plan);
        staging::DeriveColumnRanges(*plan);
        builder.SetLeafRowCounts(*plan);
        staging::DeriveKeyFilters(*plan);
        const auto result_columns = plan->GetColumnBindings();
        return builder.FinishPlan(staging::DistributeOperator(builder, std::move(plan), result_columns));
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "cannot divide the plan into stages: {}",
                    duckdb::ErrorData(exception).RawMessage());
    }
}

}  // namespace splitplan
