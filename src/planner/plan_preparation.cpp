#include "planner/plan_preparation.hpp"

#include <array>

#include "planner/corrections/expressions.hpp"
#include "planner/corrections/joins.hpp"
#include "planner/corrections/struct_updates.hpp"

namespace splitplan {
namespace {

struct Pass {
    PlanPhase phase;
    void (*run)(const PassContext& context, OperatorPointer& plan);
};

constexpr auto kPasses = std::to_array<Pass>({
    {.phase = PlanPhase::kBound, .run = RewriteStructUpdates},
    {.phase = PlanPhase::kBound, .run = PreserveUtcCasts},
    {.phase = PlanPhase::kBound, .run = CompleteUnionCasts},
    {.phase = PlanPhase::kOptimized, .run = SplitNestedBetweens},
    {.phase = PlanPhase::kExecutable, .run = MirrorRightSemiJoins},
    {.phase = PlanPhase::kExecutable, .run = ExtendAsofNullChecks},
    {.phase = PlanPhase::kExecutable, .run = CompareMarkJoinSortKeys},
    {.phase = PlanPhase::kExecutable, .run = BufferTryOperands},
    {.phase = PlanPhase::kExecutable, .run = CompleteUnionCasts},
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
