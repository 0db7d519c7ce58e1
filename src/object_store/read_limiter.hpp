// Congestion control for one process's reads from the object store. See journal/object-store-overload.md.
#pragma once

#include <chrono>
#include <exception>
#include <future>
#include <map>
#include <mutex>

namespace splitplan {

/// Adapts the number of concurrent reads to their latency, so that an overload queues in the clients, where nothing
/// times out. The limit doubles with each round of fast reads until one is slow. It then halves with each slow round
/// and grows by 1 with each fast one. Callers pass the current time. Thread-safe.
class ReadLimiter {
public:
    using Clock = std::chrono::steady_clock;

    /// The result is ready once the read can start. The caller must then call FinishRead, unless the result throws.
    /// A read overtakes larger ones that arrived a few seconds earlier, such as those of compaction.
    [[nodiscard]] std::future<void> EnqueueRead(uint64_t byte_count, Clock::time_point now);
    void FinishRead(uint64_t byte_count, Clock::time_point start_time, Clock::time_point now);
    /// Without this, each queued read would wait for an unavailable store in turn.
    void FailQueuedReads(const std::exception_ptr& error);

private:
    using Seconds = std::chrono::duration<double>;
    static constexpr double kInitialLimit = 2;

    // The caller of these methods holds `mutex_`.
    void UpdateLimit(uint64_t byte_count, Clock::time_point start_time, Clock::time_point now);
    void StartQueuedReads();

    std::mutex mutex_;
    std::multimap<Clock::time_point, std::promise<void>> queue_;
    double limit_ = kInitialLimit;
    int running_count_ = 0;
    bool is_slow_start_ = true;
    Seconds min_latency_ = Seconds::max();
    Clock::time_point decrease_time_;
    Clock::time_point last_busy_time_;  ///< When the reads last used half of the limit.
};

}  // namespace splitplan
