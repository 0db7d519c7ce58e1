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

/// Gives memory to tasks as they grow, in rank order: the holders of grants, then short queries, then the others.
///
/// A query is short unless it has used or is expected to use one quantum of CPU time per thread. A task
/// of a long query needs one of a few grants to grow large. The grants cover two thirds of the capacity, so the rest is
/// a reserve for short queries, which also use whatever the holders do not.
///
/// A task that does not fit waits, and revokes the memory of lower-ranked tasks, which start again. So the first task
/// in rank order always makes progress. A short query's task that outgrows the reserve is confined: it starts
/// again and spills within the reserve. See journal/memory-in-rank-order.md. Thread-safe.
class OperatorMemory {
    using Clock = std::chrono::steady_clock;

public:
    static constexpr std::chrono::milliseconds kDefaultQuantum{2000};

    /// The memory of one task. Not thread-safe.
    class Reservation {
    public:
        /// Without `query`, the reservation is never revoked. `on_revoked` must not block.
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
        /// For a task that has exceeded that size. Returns true if it was confined, and now can use a grant.
        bool TryEndConfinement();

    private:
        friend class OperatorMemory;

        // These require the mutex.
        bool TryAdmit();
        void ReleaseMemory();
        /// Returns the memory that all tasks hold, plus what this one and the waiting ones that precede it require.
        [[nodiscard]] uint64_t CountClaimedBytes() const;
        /// Revokes the lowest-ranked tasks, if that makes this one fit.
        void RevokeBytes(Clock::time_point now);
        /// A holder that can be slow to finish is worth it once this task has waited as long as the holder has run.
        [[nodiscard]] bool IsWorthRevoking(const Reservation& holder, Clock::time_point now) const;
        void RevokeGrant(Clock::time_point now);
        void Revoke();
        /// Returns true if it cannot have `required_bytes_` before it gets a grant.
        [[nodiscard]] bool LacksGrant() const;
        [[nodiscard]] bool CompetesForGrant() const;
        [[nodiscard]] bool ShouldConfine(Clock::time_point now) const;
        [[nodiscard]] bool IsWaiting() const { return wait_start_time_ && !is_revoked_; }
        [[nodiscard]] bool IsShort() const;
        [[nodiscard]] bool IsFarShorterThan(const Reservation& other) const;
        [[nodiscard]] bool Precedes(const Reservation& other) const;
        /// Returns the CPU time per thread that the query has used or is expected to use.
        [[nodiscard]] std::chrono::microseconds GetQueryService() const;
        [[nodiscard]] bool IsNextForGrant() const;

        OperatorMemory& memory_;
        const QueryUsage* query_;
        std::function<void()> on_revoked_;
        uint64_t required_bytes_ = 0;  ///< With a grant, at most `grant_bytes_`.
        uint64_t held_bytes_ = 0;
        std::optional<Clock::time_point> arrival_time_;  ///< Set once it is in `large_reservations_`.
        std::optional<Clock::time_point> grant_time_;    ///< Set while it holds a grant.
        std::optional<Clock::time_point> wait_start_time_;
        uint32_t revocation_count_ = 0;
        uint32_t grant_revocation_count_ = 0;
        const QueryUsage* last_revoker_ = nullptr;  ///< Only compared.
        bool is_confined_ = false;
        bool was_confined_ = false;
        std::atomic<int64_t> cpu_microseconds_ = 0;
        std::atomic<bool> is_revoked_ = false;
    };

    OperatorMemory(uint64_t capacity_bytes, uint32_t thread_count, std::chrono::milliseconds quantum = kDefaultQuantum);

    [[nodiscard]] uint64_t GetTaskLimitBytes() const { return grant_bytes_; }
    [[nodiscard]] bool HasWaitingTasks();

private:
    uint64_t capacity_bytes_;
    uint64_t reserve_bytes_;
    uint64_t free_grant_count_;
    uint64_t grant_bytes_;
    std::chrono::microseconds quantum_;
    uint32_t thread_count_;
    std::list<Reservation*> large_reservations_;  ///< Those that have required more than a small task does.
    std::mutex mutex_;
    std::condition_variable_any memory_released_;
};

}  // namespace splitplan
