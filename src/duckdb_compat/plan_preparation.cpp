#include "duckdb_compat/plan_preparation.hpp"

#include <duckdb/common/error_data.hpp>

#include <array>
#include <span>

#include "base/error.hpp"
#include "duckdb_compat/argument_orders.hpp"
#include "duckdb_compat/asof_predicates.hpp"
#include "duckdb_compat/buffered_limits.hpp"
#include "duckdb_compat/collations.hpp"
#include "duckdb_compat/constant_groups.hpp"
#include "duckdb_compat/correlated_asof_joins.hpp"
#include "duckdb_compat/correlated_ctes.hpp"
#include "duckdb_compat/date_truncation.hpp"
#include "duckdb_compat/dynamic_filters.hpp"
#include "duckdb_compat/empty_grouping_sets.hpp"
#include "duckdb_compat/expressions.hpp"
#include "duckdb_compat/function_calls.hpp"
#include "duckdb_compat/joins.hpp"
#include "duckdb_compat/late_projections.hpp"
#include "duckdb_compat/list_membership.hpp"
#include "duckdb_compat/nested_unions.hpp"
#include "duckdb_compat/one_sided_predicates.hpp"
#include "duckdb_compat/optimizer_guards.hpp"
#include "duckdb_compat/repeated_expressions.hpp"
#include "duckdb_compat/repeated_group_keys.hpp"
#include "duckdb_compat/row_membership.hpp"
#include "duckdb_compat/scalar_calls.hpp"
#include "duckdb_compat/sort_keys.hpp"
#include "duckdb_compat/struct_updates.hpp"
#include "duckdb_compat/subqueries.hpp"
#include "duckdb_compat/subquery_operands.hpp"
#include "duckdb_compat/volatile_operands.hpp"
#include "duckdb_compat/window_frames.hpp"
#include "duckdb_compat/window_strings.hpp"
#include "plan/pass_runner.hpp"
#include "plan/plan_codec.hpp"

namespace splitplan {
namespace {

using Workaround = Pass<const PassContext>;

constexpr auto kBoundPasses = std::to_array<Workaround>({
    {"reject_repeated_group_keys", RejectRepeatedGroupKeys},
    {"share_subquery_operands", ShareSubqueryOperands},
    {"rebind_time_zone_casts", RebindTimeZoneCasts},
    {"check_float_casts", CheckFloatCasts},
    {"rejoin_correlated_ctes", RejoinCorrelatedCtes},
    {"correlate_asof_joins", CorrelateAsofJoins},
    {"rewrite_list_membership", RewriteListMembership},
    {"rewrite_asof_predicates", RewriteAsofPredicates},
    {"rewrite_struct_updates", RewriteStructUpdates},
    {"restore_empty_aggregates", RestoreEmptyAggregates},
    {"count_empty_grouping_sets", CountEmptyGroupingSets},
    {"rewrite_scalar_calls", RewriteScalarCalls},
    {"correct_text_casts", CorrectTextCasts},
    {"complete_union_casts", CompleteUnionCasts},
    {"rewrite_date_trunc_comparisons", RewriteDateTruncComparisons},
    {"complete_to_base_signatures", CompleteToBaseSignatures},
    {"compute_bitstring_ranges", ComputeBitstringRanges},
    {"apply_collations", ApplyCollations},
    {"project_volatile_operands", ProjectVolatileOperands},
    {"empty_inverted_range_frames", EmptyInvertedRangeFrames},
    {"complete_nth_values", CompleteNthValues},
    {"correct_fill_calls", CorrectFillCalls},
    {"share_volatile_operands", ShareVolatileOperands},
    {"keep_lossy_casts", KeepLossyCasts},
    {"keep_negating_products", KeepNegatingProducts},
    {"restrict_equal_or_null_rule", RestrictEqualOrNullRule},
    {"isolate_join_inputs", IsolateJoinInputs},
    {"add_optimizer_guards", AddOptimizerGuards},
    {"add_placeholders", AddPlaceholders},
});

constexpr auto kOptimizedPasses = std::to_array<Workaround>({
    {"remove_placeholders", RemovePlaceholders},
    {"remove_optimizer_guards", RemoveOptimizerGuards},
    {"remove_unsafe_dynamic_filters", RemoveUnsafeDynamicFilters},
    {"split_nested_betweens", SplitNestedBetweens},
    {"correct_argument_orders", CorrectArgumentOrders},
    {"move_one_sided_predicates", MoveOneSidedPredicates},
    {"defer_fallible_projections", DeferFallibleProjections},
    {"pin_collated_keys", PinCollatedKeys},
});

constexpr auto kExecutablePasses = std::to_array<Workaround>({
    {"mirror_right_semi_joins", MirrorRightSemiJoins},
    {"extend_asof_null_checks", ExtendAsofNullChecks},
    {"compare_mark_join_sort_keys", CompareMarkJoinSortKeys},
    {"correct_window_frames", CorrectWindowFrames},
    {"isolate_dependent_rows", IsolateDependentRows},
    {"buffer_try_operands", BufferTryOperands},
    {"complete_union_casts", CompleteUnionCasts},
    {"check_float_casts", CheckFloatCasts},
    {"correct_text_casts", CorrectTextCasts},
    {"isolate_slow_calendar_rows", IsolateSlowCalendarRows},
});

constexpr auto kFinalPasses = std::to_array<Workaround>({
    {"flatten_single_row_groups", FlattenSingleRowGroups},
    {"flatten_nested_join_keys", FlattenNestedJoinKeys},
    {"protect_window_strings", ProtectWindowStrings},
    {"disable_restarted_streaming", DisableRestartedStreaming},
    {"resolve_row_marks", ResolveRowMarks},
    {"separate_windows", SeparateWindows},
    {"preserve_sorted_values", PreserveSortedValues},
    {"materialize_inner_limits", MaterializeInnerLimits},
    {"order_nested_union_batches", OrderNestedUnionBatches},
});

/// By PlanPhase.
constexpr auto kPassesByPhase =
    std::to_array<std::span<const Workaround>>({kBoundPasses, kOptimizedPasses, kExecutablePasses, kFinalPasses});

}  // namespace

void PreparePlan(PlanPhase phase, const PassContext& context, OperatorPointer& plan) {
    RunPasses(context.client, kPassesByPhase.at(static_cast<size_t>(phase)), context, plan);
}

OperatorPointer DeserializeExecutablePlan(duckdb::ClientContext& context, std::string_view bytes) {
    OperatorPointer plan = DeserializePlan(context, bytes);
    try {
        PreparePlan(PlanPhase::kExecutable, {.client = context}, plan);
    } catch (const duckdb::Exception& exception) {
        throw Error(ErrorCode::kInvalidPlan, "cannot prepare the plan: {}", duckdb::ErrorData(exception).RawMessage());
    }
    return plan;
}

}  // namespace splitplan
