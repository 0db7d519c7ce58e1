#include "planner/plan_preparation.hpp"

#include <array>

#include "planner/corrections/argument_orders.hpp"
#include "planner/corrections/asof_predicates.hpp"
#include "planner/corrections/buffered_limits.hpp"
#include "planner/corrections/collations.hpp"
#include "planner/corrections/constant_groups.hpp"
#include "planner/corrections/correlated_asof_joins.hpp"
#include "planner/corrections/correlated_ctes.hpp"
#include "planner/corrections/date_truncation.hpp"
#include "planner/corrections/dynamic_filters.hpp"
#include "planner/corrections/empty_grouping_sets.hpp"
#include "planner/corrections/expressions.hpp"
#include "planner/corrections/function_calls.hpp"
#include "planner/corrections/joins.hpp"
#include "planner/corrections/late_projections.hpp"
#include "planner/corrections/nested_unions.hpp"
#include "planner/corrections/optimizer_guards.hpp"
#include "planner/corrections/repeated_expressions.hpp"
#include "planner/corrections/repeated_group_keys.hpp"
#include "planner/corrections/row_membership.hpp"
#include "planner/corrections/scalar_calls.hpp"
#include "planner/corrections/sort_keys.hpp"
#include "planner/corrections/struct_updates.hpp"
#include "planner/corrections/subqueries.hpp"
#include "planner/corrections/subquery_operands.hpp"
#include "planner/corrections/volatile_operands.hpp"
#include "planner/corrections/window_frames.hpp"
#include "planner/corrections/window_strings.hpp"
#include "planner/joins/one_sided_predicates.hpp"
#include "planner/pruning/list_membership.hpp"

namespace splitplan {
namespace {

struct Pass {
    PlanPhase phase;
    void (*run)(const PassContext& context, OperatorPointer& plan);
};

constexpr auto kPasses = std::to_array<Pass>({
    {.phase = PlanPhase::kBound, .run = RejectRepeatedGroupKeys},
    {.phase = PlanPhase::kBound, .run = ShareSubqueryOperands},
    {.phase = PlanPhase::kBound, .run = RebindTimeZoneCasts},
    {.phase = PlanPhase::kBound, .run = CheckFloatCasts},
    {.phase = PlanPhase::kBound, .run = RejoinCorrelatedCtes},
    {.phase = PlanPhase::kBound, .run = CorrelateAsofJoins},
    {.phase = PlanPhase::kBound, .run = RewriteListMembership},
    {.phase = PlanPhase::kBound, .run = RewriteAsofPredicates},
    {.phase = PlanPhase::kBound, .run = RewriteStructUpdates},
    {.phase = PlanPhase::kBound, .run = RestoreEmptyAggregates},
    {.phase = PlanPhase::kBound, .run = CountEmptyGroupingSets},
    {.phase = PlanPhase::kBound, .run = RewriteScalarCalls},
    {.phase = PlanPhase::kBound, .run = CorrectTextCasts},
    {.phase = PlanPhase::kBound, .run = CompleteUnionCasts},
    {.phase = PlanPhase::kBound, .run = RewriteDateTruncComparisons},
    {.phase = PlanPhase::kBound, .run = CompleteToBaseSignatures},
    {.phase = PlanPhase::kBound, .run = ComputeBitstringRanges},
    {.phase = PlanPhase::kBound, .run = ApplyCollations},
    {.phase = PlanPhase::kBound, .run = ProjectVolatileOperands},
    {.phase = PlanPhase::kBound, .run = EmptyInvertedRangeFrames},
    {.phase = PlanPhase::kBound, .run = CompleteNthValues},
    {.phase = PlanPhase::kBound, .run = CorrectFillCalls},
    {.phase = PlanPhase::kBound, .run = ShareVolatileOperands},
    {.phase = PlanPhase::kBound, .run = KeepLossyCasts},
    {.phase = PlanPhase::kBound, .run = KeepNegatingProducts},
    {.phase = PlanPhase::kBound, .run = RestrictEqualOrNullRule},
    {.phase = PlanPhase::kBound, .run = IsolateJoinInputs},
    {.phase = PlanPhase::kBound, .run = AddOptimizerGuards},
    {.phase = PlanPhase::kBound, .run = AddPlaceholders},
    {.phase = PlanPhase::kOptimized, .run = RemovePlaceholders},
    {.phase = PlanPhase::kOptimized, .run = RemoveOptimizerGuards},
    {.phase = PlanPhase::kOptimized, .run = RemoveUnsafeDynamicFilters},
    {.phase = PlanPhase::kOptimized, .run = SplitNestedBetweens},
    {.phase = PlanPhase::kOptimized, .run = CorrectArgumentOrders},
    {.phase = PlanPhase::kOptimized, .run = MoveOneSidedPredicates},
    {.phase = PlanPhase::kOptimized, .run = DeferFallibleProjections},
    {.phase = PlanPhase::kOptimized, .run = PinCollatedKeys},
    {.phase = PlanPhase::kExecutable, .run = MirrorRightSemiJoins},
    {.phase = PlanPhase::kExecutable, .run = ExtendAsofNullChecks},
    {.phase = PlanPhase::kExecutable, .run = CompareMarkJoinSortKeys},
    {.phase = PlanPhase::kExecutable, .run = CorrectWindowFrames},
    {.phase = PlanPhase::kExecutable, .run = IsolateDependentRows},
    {.phase = PlanPhase::kExecutable, .run = BufferTryOperands},
    {.phase = PlanPhase::kExecutable, .run = CompleteUnionCasts},
    {.phase = PlanPhase::kExecutable, .run = CheckFloatCasts},
    {.phase = PlanPhase::kExecutable, .run = CorrectTextCasts},
    {.phase = PlanPhase::kExecutable, .run = IsolateSlowCalendarRows},
    {.phase = PlanPhase::kFinal, .run = FlattenSingleRowGroups},
    {.phase = PlanPhase::kFinal, .run = FlattenNestedJoinKeys},
    {.phase = PlanPhase::kFinal, .run = ProtectWindowStrings},
    {.phase = PlanPhase::kFinal, .run = DisableRestartedStreaming},
    {.phase = PlanPhase::kFinal, .run = ResolveRowMarks},
    {.phase = PlanPhase::kFinal, .run = SeparateWindows},
    {.phase = PlanPhase::kFinal, .run = PreserveSortedValues},
    {.phase = PlanPhase::kFinal, .run = MaterializeInnerLimits},
    {.phase = PlanPhase::kFinal, .run = OrderNestedUnionBatches},
});

}  // namespace

void PreparePlan(PlanPhase phase, const PassContext& context, OperatorPointer& plan) {
    for (const Pass& pass : kPasses) {
        if (pass.phase == phase) {
            pass.run(context, plan);
        }
    }
}

}  // namespace splitplan
