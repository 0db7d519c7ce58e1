#include "planner/stage_planner.hpp"

#include <duckdb/common/error_data.hpp>

#include <array>

#include "base/error.hpp"
#include "planner/pruning/metadata_answers.hpp"
#include "planner/pruning/scan_ranges.hpp"
#include "planner/staging/operator_distribution.hpp"
#include "planner/staging/plan_normalization.hpp"
#include "planner/staging/scan_constraints.hpp"
#include "planner/views/scan_shapes.hpp"
#include "planner/views/view_matching.hpp"

namespace splitplan {
namespace {

using staging::StageBuilder;

void DeriveScanRanges(StageBuilder& builder, OperatorPointer& plan) {
    constexpr size_t kMaxSeparateRowCount = 256;
    const StagePlannerOptions& options = builder.GetOptions();
    pruning::RangeSources sources{
        .inputs = {.read_rows = options.read_upload, .max_separate_row_count = kMaxSeparateRowCount}};
    if (options.find_column_range) {
        sources.find_column_range = [&](const LogicalRemoteScan& scan, uint32_t column_id) {
            return options.find_column_range(staging::DescribeScan(scan), column_id);
        };
    }
    pruning::DeriveColumnRanges(builder.GetContext(), *plan, sources);
}

void CountLeafRows(StageBuilder& builder, OperatorPointer& plan) { builder.SetLeafRowCounts(*plan); }

void DeriveScanKeyFilters(StageBuilder& /*builder*/, OperatorPointer& plan) { staging::DeriveKeyFilters(*plan); }

struct Pass {
    const char* name;
    void (*run)(StageBuilder& builder, OperatorPointer& plan);
};

/// The passes that precede the distribution of operators, in order.
constexpr auto kPasses = std::to_array<Pass>({
    {.name = "correlated_exists", .run = staging::DecorrelateExists},
    {.name = "join_predicates", .run = staging::NormalizeJoinPredicates},
    {.name = "operators", .run = staging::NormalizeOperators},
    {.name = "distinct_key_joins", .run = staging::JoinDistinctKeys},
    {.name = "metadata_answers", .run = pruning::AnswerAggregatesFromMetadata},
    {.name = "top_n_scans", .run = pruning::RestrictTopNScans},
    {.name = "scan_ranges", .run = DeriveScanRanges},
    {.name = "row_counts", .run = CountLeafRows},
    {.name = "key_filters", .run = DeriveScanKeyFilters},
    {.name = "scan_shapes", .run = views::RecordScanShapes},
    {.name = "materialized_views", .run = views::UseMaterializedViews},
});

}  // namespace

proto::StagePlan PlanStages(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator> plan,
                            const StagePlannerOptions& options) {
    const char* pass_name = "inputs";
    try {
        StageBuilder builder(context, options, *plan);
        for (const Pass& pass : kPasses) {
            pass_name = pass.name;
            pass.run(builder, plan);
        }
        pass_name = "distribution";
        const auto result_columns = plan->GetColumnBindings();
        return builder.FinishPlan(staging::DistributeResult(builder, std::move(plan), result_columns));
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "cannot divide the plan into stages in pass={}: {}", pass_name,
                    duckdb::ErrorData(exception).RawMessage());
    }
}

}  // namespace splitplan
