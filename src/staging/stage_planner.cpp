#include "staging/stage_planner.hpp"

#include <duckdb/common/error_data.hpp>

#include <array>

#include "base/error.hpp"
#include "duckdb_compat/sort_keys.hpp"
#include "plan/plan_shape.hpp"
#include "pruning/scan_constraints.hpp"
#include "pruning/scan_ranges.hpp"
#include "staging/cte_key_filters.hpp"
#include "staging/disjunction_factors.hpp"
#include "staging/metadata_answers.hpp"
#include "staging/nearest_row_join.hpp"
#include "staging/operator_distribution.hpp"
#include "staging/plan_normalization.hpp"
#include "staging/text_keys.hpp"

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
            return options.find_column_range(pruning::DescribeScan(scan), column_id);
        };
    }
    pruning::DeriveColumnRanges(builder.GetContext(), *plan, sources);
}

void CountLeafRows(StageBuilder& builder, OperatorPointer& plan) { builder.SetLeafRowCounts(*plan); }

void DeriveScanKeyFilters(StageBuilder& /*builder*/, OperatorPointer& plan) { pruning::DeriveKeyFilters(*plan); }

/// Placement can have replaced a pinned key by a column.
void PinKeysAgain(StageBuilder& builder, OperatorPointer& plan) {
    PinCollatedKeys({.client = builder.GetContext()}, plan);
}

/// The passes that precede the distribution of operators, in order.
constexpr auto kStagingPasses = std::to_array<Pass<StageBuilder>>({
    {"pin_collated_keys", PinKeysAgain},
    {"decorrelate_exists", staging::DecorrelateExists},
    {"normalize_join_predicates", staging::NormalizeJoinPredicates},
    {"bound_prefix_joins", staging::BoundPrefixJoins},
    {"normalize_operators", staging::NormalizeOperators},
    {"join_distinct_keys", staging::JoinDistinctKeys},
    {"answer_from_metadata", staging::AnswerAggregatesFromMetadata},
    {"restrict_top_n_scans", staging::RestrictTopNScans},
    {"derive_scan_ranges", DeriveScanRanges},
    {"count_leaf_rows", CountLeafRows},
    {"join_nearest_rows", staging::JoinNearestRows},
    {"parse_text_keys", staging::ParseTextKeys},
    {"derive_key_filters", DeriveScanKeyFilters},
    {"filter_shared_ctes", staging::FilterSharedCtes},
});

}  // namespace

proto::StagePlan PlanStages(duckdb::ClientContext& context, duckdb::unique_ptr<duckdb::LogicalOperator> plan,
                            const StagePlannerOptions& options) {
    try {
        StageBuilder builder(context, options, *plan);
        RunPasses(context, kStagingPasses, builder, plan);
        if (options.rewrite_scans) {
            options.rewrite_scans(builder, plan);
        }
        builder.ChooseRelays(*plan);
        // A view that has the disjunction need not have its columns, so this follows the matching of views.
        PassRunner(context).RunPass("factor_disjunctions", plan, [&] { staging::FactorDisjunctions(*plan); });
        const auto result_columns = plan->GetColumnBindings();
        const PlanHashes hashes = HashPlanShape(*plan);
        proto::StagePlan stages =
            builder.FinishPlan(staging::DistributeResult(builder, std::move(plan), result_columns));
        // Without the hash, the query has no cost history, and workers order it by its attained service alone.
        if (!PassRunner(context).IsDisabled("hash_plan_shape")) {
            stages.set_shape_hash(hashes.shape_hash);
            stages.set_constants_hash(hashes.constants_hash);
        }
        return stages;
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "cannot divide the plan into stages: {}",
                    duckdb::ErrorData(exception).RawMessage());
    }
}

}  // namespace splitplan
