// Runs a cache's loads on its own threads, in the order in which the CPU scheduler runs their queries.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "scan/cache_key.hpp"
#include "scan/load_account.hpp"

namespace splitplan {

struct LoadQueueOptions {
    uint32_t thread_count = 1;
    /// A load that occupies all threads costs as much as one that occupies this many CPU slots.
    uint32_t slot_count = 1;
    std::atomic<uint64_t> LoadAccount::* unreported_cost = &LoadAccount::unreported_disk_microseconds;
    /// A query is charged this fraction of a load's cost, if later queries share the result.
    uint32_t charge_divisor = 1;
    /// One in this many loads is the oldest, whatever its rank, so that none starves.
    uint32_t oldest_load_interval = 4;
};

/// Starts loads by the current rank of their queries, and those of equal rank in submission order. Charges each to its
/// query: its CPU time or its share of the queue's threads, whichever is larger. Destruction drops the loads that have
/// not started. Thread-safe.
class LoadQueue {
public:
    using LoadFunction = std::function<void(const LoadPriority& priority)>;

    explicit LoadQueue(const LoadQueueOptions& options);

    /// `function` must not throw.
    void SubmitLoad(CacheKey key, LoadPriority priority, LoadFunction function);
    /// Transfers the queued or running load of `key` to `priority`, if there is one and that has a lower rank.
    void RaisePriority(CacheKey key, const LoadPriority& priority);
    /// Returns the number of loads that have not started.
    size_t GetQueuedCount();
    /// Returns true once no load is queued or running, or false if some have been for `timeout`, which can have begun
    /// before the call.
    bool WaitUntilIdle(std::chrono::nanoseconds timeout);
    /// Returns a thread-safe function that yields the current rank of the calling thread's load, until that ends. It
    /// yields 0 if the thread runs no load.
    static std::function<uint64_t()> GetRankSource();

private:
    struct Load {
        CacheKey key;
        LoadPriority priority;
        LoadFunction function;
    };

    void RunLoads(const std::stop_token& stop_token);
    void ChargeLoad(LoadAccount& account, std::chrono::nanoseconds duration, std::chrono::nanoseconds cpu_time) const;

    const LoadQueueOptions options_;
    std::mutex mutex_;
    std::condition_variable_any load_queued_;
    std::condition_variable idled_;
    std::list<Load> loads_;
    std::list<Load> running_loads_;
    std::chrono::steady_clock::time_point last_idle_time_;
    uint64_t started_load_count_ = 0;
    std::vector<std::jthread> threads_;
};

}  // namespace splitplan
