// Bounds the total memory of the operators of concurrent tasks, each of which has its own DuckDB memory limit.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <list>
#include <mutex>
#include <stop_token>

namespace splitplan {

/// Divides a capacity into a shared pool and a few grants, each as large as a task's memory limit. Tasks grow in the
/// shared pool. One that outgrows it pauses until it holds a grant, and spills beyond that. A grant's holder never
/// waits for memory, so some task always makes progress. Thread-safe.
class OperatorMemory {
public:
    /// The memory of one task. Not thread-safe.
    class Reservation {
    public:
        explicit Reservation(OperatorMemory& memory) : memory_(memory) {}
        Reservation(const Reservation&) = delete;
        Reservation& operator=(const Reservation&) = delete;
        ~Reservation();

        /// Records the task's current usage. Returns false if it must call WaitForMemory before it continues.
        [[nodiscard]] bool UpdateUsage(uint64_t used_bytes);
        /// Returns when the task can continue or `stop_token` is set.
        void WaitForMemory(const std::stop_token& stop_token);

    private:
        bool TryAdmit();

        OperatorMemory& memory_;
        uint64_t shared_bytes_ = 0;
        bool has_grant_ = false;
    };

    OperatorMemory(uint64_t capacity_bytes, uint32_t thread_count);

    [[nodiscard]] uint64_t GetTaskLimitBytes() const { return grant_bytes_; }
    [[nodiscard]] bool HasWaitingTasks() {
        const std::scoped_lock lock(mutex_);
        return !waiters_.empty();
    }

private:
    uint64_t shared_capacity_bytes_;
    uint64_t free_grant_count_;
    uint64_t grant_bytes_;
    uint64_t shared_used_bytes_ = 0;
    std::list<const Reservation*> waiters_;  ///< They receive grants in this order.
    std::mutex mutex_;
    std::condition_variable_any memory_released_;
};

}  // namespace splitplan
