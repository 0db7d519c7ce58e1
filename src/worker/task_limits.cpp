#include "worker/task_limits.hpp"

#include "base/thread.hpp"
#include "scan/page_buffer.hpp"

namespace splitplan {
namespace {

/// Covers the vectors and I/O buffers of an ordinary task.
constexpr uint64_t kVectorBytes = 16 << 20;

}  // namespace

TaskLimits::TaskLimits(const StageContext& stage, ScheduledTask& scheduled_task,
                       std::function<TaskFootprint()> get_footprint)
    : stage_(stage),
      scheduled_task_(scheduled_task),
      stop_token_(scheduled_task.GetStopToken()),
      get_footprint_(std::move(get_footprint)),
      memory_(stage.worker.operator_memory, &stage.outputs->GetUsage(),
              [&scheduled_task] { scheduled_task.PromoteTask(); }),
      disk_(stage.worker, stage.outputs->GetUsage()),
      charged_cpu_time_(GetThreadCpuTime()) {
    const proto::QueryPriority& priority = stage.request.priority();
    stage.outputs->GetUsage().expected_microseconds =
        priority.expected_service_microseconds() * (priority.is_deferred() ? RunQueue::kDeferralFactor : 1);
    ResetThreadPageBytes();
}

TaskLimits::~TaskLimits() {
    ChargeCpuTime();
    ReportExpectedPageBytes(0);
}

void TaskLimits::ReportExpectedPageBytes(uint64_t byte_count) {
    stage_.worker.resident_memory.UpdateExpectedBytes(std::exchange(expected_page_bytes_, byte_count), byte_count);
}

void TaskLimits::CheckLimits(uint64_t memory_bytes) {
    // A task that must exit keeps its slot, which it may have received only for that purpose.
    CheckCancellation();
    const uint64_t total_bytes = memory_bytes + GetThreadPageBytes();
    checked_memory_bytes_ = std::min(checked_memory_bytes_, total_bytes);
    const uint64_t added_bytes = total_bytes - checked_memory_bytes_;
    if (scheduled_task_.YieldCpu() || added_bytes >= ExecutionGuard::kMemoryStepBytes) {
        checked_memory_bytes_ = total_bytes;
        ChargeCpuTime();
        const TaskFootprint footprint = get_footprint_();
        disk_.UpdateUsage(footprint.disk_bytes);
        ReserveMemory(memory_bytes - std::min(memory_bytes, footprint.output_memory_bytes), footprint.spillable_bytes,
                      added_bytes);
        CheckCancellation();
    }
}

void TaskLimits::YieldCpuWhileBuilding() {
    scheduled_task_.YieldCpu();
    CheckCancellation();
}

void TaskLimits::CheckCancellation() const {
    if (stop_token_.stop_requested() || memory_.IsRevoked()) {
        throw Error(ErrorCode::kCancelled, "query_id={} was cancelled", stage_.request.query_id());
    }
}

bool TaskLimits::TryReacquireMemory() {
    if (!memory_.IsRevoked()) {
        return false;
    }
    RecordEvictedCpuTime("memory", memory_.GetCpuTime());
    checked_memory_bytes_ = 0;
    disk_.UpdateUsage(0);
    memory_.ReleaseRevokedMemory();
    WaitForMemory();
    return true;
}

void TaskLimits::WaitForMemory() {
    ReportExpectedPageBytes(0);
    scheduled_task_.RunMemoryWait([this] { memory_.WaitForMemory(stop_token_); });
}

void TaskLimits::ChargeCpuTime() {
    const auto cpu_time = GetThreadCpuTime();
    const auto added_time =
        std::chrono::duration_cast<std::chrono::microseconds>(cpu_time - std::exchange(charged_cpu_time_, cpu_time));
    stage_.outputs->GetUsage().cpu_microseconds += added_time.count();
    memory_.AddCpuTime(added_time);
}

void TaskLimits::ReserveMemory(uint64_t heap_bytes, uint64_t spillable_bytes, uint64_t added_bytes) {
    // A task can hold a grant's worth of state that cannot spill. Beyond that it borrows memory that the process is
    // not using. It must leave as much free as it borrows, for the grants of other tasks.
    const uint64_t unspillable_bytes = heap_bytes - std::min(heap_bytes, spillable_bytes);
    const uint64_t limit_bytes = stage_.worker.config.worker().memory_limit_bytes();
    const uint64_t guaranteed_bytes = stage_.worker.operator_memory.GetTaskLimitBytes() + kVectorBytes;
    ResidentMemory& resident_memory = stage_.worker.resident_memory;
    if (unspillable_bytes > guaranteed_bytes &&
        !resident_memory.TryMakeRoom(std::max(added_bytes, unspillable_bytes - guaranteed_bytes))) {
        throw Error(ErrorCode::kLimitExceeded,
                    "a task needs byte_count={} that cannot spill (as for large strings or lists, mode, quantile or "
                    "windows) and cannot grow within the worker's memory_limit_bytes={}; use smaller values or groups, "
                    "or raise that limit",
                    unspillable_bytes, limit_bytes);
    }
    // `heap_bytes` is too low after the task has freed the blocks of other threads, such as evicted columns.
    const uint64_t page_bytes = GetThreadPageBytes();
    if (!memory_.UpdateUsage(std::max(heap_bytes, spillable_bytes) + page_bytes)) {
        WaitForMemory();
        CheckCancellation();
    }
    ReportExpectedPageBytes(GetThreadExpectedPageBytes());
    if (expected_page_bytes_ > 0 && added_bytes >= ExecutionGuard::kMemoryStepBytes) {
        resident_memory.WaitForDecoders([this] { CheckCancellation(); });
    }
    if (added_bytes >= ExecutionGuard::kMemoryStepBytes && !resident_memory.WaitForRoom(added_bytes) &&
        page_bytes > guaranteed_bytes) {
        throw Error(page_bytes > limit_bytes / 2 ? ErrorCode::kLimitExceeded : ErrorCode::kOverloaded,
                    "reading one row group needs byte_count={} or more, which is not free within a worker's "
                    "memory_limit_bytes={}; select fewer or smaller columns, or raise that limit",
                    page_bytes, limit_bytes);
    }
}

}  // namespace splitplan
