// Bounds the total memory of the operators of concurrent tasks, each of which has its own DuckDB memory limit.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <stop_token>

#include "worker/query_usage.hpp"

namespace splitplan {

/// Divides a capacity into a shared pool and a few grants, each as large as a task's memory limit. Tasks grow in the
/// pool. One that outgrows it pauses until it holds a grant, and spills beyond that. A grant's holder never waits for
/// memory, so some task always makes progress.
///
/// A query is short unless it has used, or is expected to use, one quantum of CPU time per thread. Its tasks can use
/// the whole pool, and revoke the pool memory of long queries and of far longer paused ones. One that still cannot
/// continue while long queries hold the grants is confined: it starts again with a limit that fits in the pool. Any
/// task revokes the grant of a far longer query after waiting for half a quantum. A revoked task starts again, so a
/// budget bounds the work that short queries lose in this way. See journal/isolation.md. Thread-safe.
class OperatorMemory {
    using Clock = std::chrono::steady_clock;

public:
    static constexpr std::chrono::milliseconds kDefaultQuantum{2000};

    /// The memory of one task. Not thread-safe.
    class Reservation {
    public:
        /// Without `query`, the reservation neither revokes nor is revoked. `on_revoked` must not block.
        explicit Reservation(OperatorMemory& memory, const QueryUsage* query = nullptr,
                             std::function<void()> on_revoked = {})
            : memory_(memory), query_(query), on_revoked_(std::move(on_revoked)) {}
        Reservation(const Reservation&) = delete;
        Reservation& operator=(const Reservation&) = delete;
        ~Reservation();

        /// Requests a total of `required_bytes`. Returns false if the task must call WaitForMemory before it continues.
        [[nodiscard]] bool UpdateUsage(uint64_t required_bytes);
        /// Records the work that a revocation would discard.
        void AddCpuTime(std::chrono::microseconds cpu_time) { cpu_microseconds_ += cpu_time.count(); }
        /// Returns the work since the task started or was last revoked.
        [[nodiscard]] std::chrono::microseconds GetCpuTime() const {
            return std::chrono::microseconds(cpu_microseconds_);
        }
        /// Returns when the task can continue, the reservation is revoked or `stop_token` is set.
        void WaitForMemory(const std::stop_token& stop_token);
        /// If true, the task must free its memory, then call ReleaseRevokedMemory and WaitForMemory.
        [[nodiscard]] bool IsRevoked() const { return is_revoked_; }
        void ReleaseRevokedMemory();
        /// Returns the size at which the task's operators must spill.
        [[nodiscard]] uint64_t GetSpillLimitBytes() const;
        /// For a task that has exceeded that size. Returns true if it was confined, and now can wait for a grant.
        bool TryEndConfinement();

    private:
        friend class OperatorMemory;

        // These require the mutex.
        bool TryAdmit();
        void ReleaseMemory();
        void RevokePoolMemory();
        void RevokeGrant(Clock::time_point now);
        void Revoke();
        [[nodiscard]] bool IsRevocable(Clock::time_point now) const;
        [[nodiscard]] bool ShouldConfine() const;
        [[nodiscard]] bool IsShort() const;
        [[nodiscard]] bool IsFarShorterThan(const Reservation& other) const;
        [[nodiscard]] bool IsPaused() const;
        [[nodiscard]] uint64_t GetUsablePoolBytes() const;
        [[nodiscard]] bool CanUsePool() const;
        [[nodiscard]] uint64_t GetCpuMicroseconds() const;
        [[nodiscard]] bool IsNextForGrant() const;

        OperatorMemory& memory_;
        const QueryUsage* query_;
        std::function<void()> on_revoked_;
        uint64_t required_bytes_ = 0;
        uint64_t pool_bytes_ = 0;
        std::optional<Clock::time_point> grant_time_;  ///< Set while it holds a grant.
        std::optional<Clock::time_point> wait_start_time_;
        uint32_t revocation_count_ = 0;
        const QueryUsage* last_revoker_ = nullptr;  ///< Only compared.
        bool is_listed_ = false;
        bool is_confined_ = false;
        std::atomic<int64_t> cpu_microseconds_ = 0;
        std::atomic<bool> is_revoked_ = false;
    };

    OperatorMemory(uint64_t capacity_bytes, uint32_t thread_count, std::chrono::milliseconds quantum = kDefaultQuantum);

    [[nodiscard]] uint64_t GetTaskLimitBytes() const { return grant_bytes_; }
    [[nodiscard]] bool HasWaitingTasks();

private:
    uint64_t pool_capacity_bytes_;
    uint64_t free_grant_count_;
    uint64_t grant_bytes_;
    std::chrono::microseconds quantum_;
    uint64_t max_short_cpu_microseconds_;
    uint32_t thread_count_;
    uint64_t pool_used_bytes_ = 0;
    /// A leaky bucket of the work that short queries have lost: the time at which it is empty.
    Clock::time_point lost_work_end_time_;
    std::list<Reservation*> large_reservations_;  ///< Those that have required more than a small task does.
    std::mutex mutex_;
    std::condition_variable_any memory_released_;
};

}  // namespace splitplan
