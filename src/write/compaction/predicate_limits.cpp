#include "write/compaction/predicate_limits.hpp"

#include "base/thread.hpp"
#include "worker/heap_usage.hpp"

namespace splitplan {
namespace {

/// DuckDB's Parquet reader holds a row group both compressed and decoded, whatever the predicate is.
constexpr uint64_t kMinLimitBytes = 256 << 20;

/// Beyond its grant, a predicate borrows memory that the process is not using, as a task does.
void CheckMemoryLimit(const OperatorMemory& memory, uint64_t worker_limit_bytes, uint64_t memory_bytes) {
    if (memory_bytes > std::max(memory.GetTaskLimitBytes(), kMinLimitBytes) &&
        !TryShrinkResidentMemory(worker_limit_bytes - std::min(memory_bytes, worker_limit_bytes))) {
        throw Error(ErrorCode::kLimitExceeded,
                    "replace_where needs byte_count={} and cannot grow within the worker's memory_limit_bytes={}; "
                    "compute smaller values, or raise that limit",
                    memory_bytes, worker_limit_bytes);
    }
}

}  // namespace

void RunWithPredicateLimits(OperatorMemory& memory, uint64_t worker_limit_bytes, const std::stop_token& stop_token,
                            const GuardedEvaluation& evaluate) {
    QueryUsage usage;
    OperatorMemory::Reservation reservation(memory, &usage);
    auto charged_cpu_time = GetThreadCpuTime();
    uint64_t checked_memory_bytes = 0;
    const auto check_limits = [&](uint64_t memory_bytes) {
        const auto added_time = std::chrono::floor<std::chrono::microseconds>(GetThreadCpuTime() - charged_cpu_time);
        charged_cpu_time += added_time;
        usage.cpu_microseconds += added_time.count();
        reservation.AddCpuTime(added_time);
        if (memory_bytes >= checked_memory_bytes + ExecutionGuard::kMemoryStepBytes) {
            checked_memory_bytes = memory_bytes;
            CheckMemoryLimit(memory, worker_limit_bytes, memory_bytes);
            if (!reservation.UpdateUsage(memory_bytes)) {
                reservation.WaitForMemory(stop_token);
            }
        }
        if (stop_token.stop_requested() || reservation.IsRevoked()) {
            throw Error(ErrorCode::kCancelled, "the deletion was cancelled");
        }
    };
    while (true) {
        try {
            ExecutionGuard guard(check_limits);
            evaluate(guard);
            return;
        } catch (const Error&) {
            if (stop_token.stop_requested() || !reservation.IsRevoked()) {
                throw;
            }
        }
        checked_memory_bytes = 0;
        reservation.ReleaseRevokedMemory();
        reservation.WaitForMemory(stop_token);
    }
}

}  // namespace splitplan
