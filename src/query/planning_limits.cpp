#include "query/planning_limits.hpp"

#include "base/thread.hpp"
#include "containment/execution_guard.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kMaxPlanningCpuTime{10};
constexpr uint64_t kMaxPlanningBytes = 512 << 20;

}  // namespace

void RunWithPlanningLimits(const std::function<void()>& check_cancellation, const std::function<void()>& plan_query) {
    ExecutionGuard guard([&, start_cpu_time = GetThreadCpuTime()](uint64_t memory_bytes) {
        check_cancellation();
        if (memory_bytes > kMaxPlanningBytes || GetThreadCpuTime() - start_cpu_time > kMaxPlanningCpuTime) {
            throw Error(ErrorCode::kLimitExceeded,
                        "planning exceeds cpu_seconds={} or byte_count={} on the coordinator; simplify the query's "
                        "constant expressions, or compute them in a local table",
                        kMaxPlanningCpuTime.count(), kMaxPlanningBytes);
        }
    });
    guard.RunGuarded(plan_query);
}

}  // namespace splitplan
