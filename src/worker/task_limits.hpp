// Enforces a task's share of the worker's CPU, memory and disk, and its cancellation.
#pragma once

#include "containment/execution_guard.hpp"
#include "worker/disk_reservation.hpp"
#include "worker/stage_context.hpp"

namespace splitplan {

/// The sizes of a task's data, beside the total that ExecutionGuard reports.
struct TaskFootprint {
    uint64_t output_memory_bytes = 0;  ///< BatchStorage has its own budget for them.
    uint64_t spillable_bytes = 0;      ///< Within DuckDB's own memory limit.
    uint64_t disk_bytes = 0;
};

/// Only the task's own thread can call it.
class TaskLimits {
public:
    /// `get_footprint` can be called from a signal handler.
    TaskLimits(const StageContext& stage, ScheduledTask& scheduled_task, std::function<TaskFootprint()> get_footprint);
    TaskLimits(const TaskLimits&) = delete;
    TaskLimits& operator=(const TaskLimits&) = delete;
    ~TaskLimits();

    /// An ExecutionGuard::LimitCheck. Blocks while other tasks run or hold the memory. Throws CANCELLED, also if the
    /// task's memory is revoked, and LIMIT_EXCEEDED.
    void CheckLimits(uint64_t memory_bytes);
    /// Never waits for memory, whose holder can be waiting for the shared structure that the task is building.
    void YieldCpuWhileBuilding();
    void CheckCancellation() const;
    /// Call it when a failed run has freed its memory. If that was revoked, waits for new memory and returns true.
    bool TryReacquireMemory();

    OperatorMemory::Reservation& GetMemory() { return memory_; }
    DiskReservation& GetDisk() { return disk_; }

private:
    void WaitForMemory();
    void ChargeCpuTime();
    void ReportExpectedPageBytes(uint64_t byte_count);
    void ReserveMemory(uint64_t heap_bytes, uint64_t spillable_bytes, uint64_t added_bytes);

    const StageContext& stage_;
    ScheduledTask& scheduled_task_;
    std::stop_token stop_token_;
    std::function<TaskFootprint()> get_footprint_;
    OperatorMemory::Reservation memory_;
    DiskReservation disk_;
    uint64_t checked_memory_bytes_ = 0;
    uint64_t expected_page_bytes_ = 0;  ///< As reported to ResidentMemory.
    std::chrono::nanoseconds charged_cpu_time_;
};

}  // namespace splitplan
