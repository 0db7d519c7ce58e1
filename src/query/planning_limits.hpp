// Planning evaluates a plan's constant expressions, which a client can make as expensive as any query.
#pragma once

#include <functional>

namespace splitplan {

/// Runs `plan_query` on the calling thread. Throws LIMIT_EXCEEDED if it uses too much CPU time or memory, and the error
/// of `check_cancellation`, which is called every few milliseconds of CPU time.
void RunWithPlanningLimits(const std::function<void()>& check_cancellation, const std::function<void()>& plan_query);

}  // namespace splitplan
