// Runs a cache's loads on its own threads, in the order in which the CPU scheduler runs their queries.
#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <thread>
#include <vector>

#include "scan/cache_key.hpp"

namespace splitplan {

/// The priority of a load is its query's age divided by `delay_factor`.
struct LoadPriority {
    std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
    double delay_factor = 1;
};

/// Loads of equal priority start in submission order. Destruction drops those that have not started. Thread-safe.
class LoadQueue {
public:
    explicit LoadQueue(uint32_t thread_count);

    /// `function` must not throw.
    void SubmitLoad(CacheKey key, LoadPriority priority, std::function<void(LoadPriority)> function);
    /// Applies `priority` to the queued load of `key`, if there is one and its delay factor is larger.
    void RaisePriority(CacheKey key, LoadPriority priority);
    /// Returns the number of loads that have not started.
    size_t GetQueuedCount();

private:
    struct Load {
        CacheKey key;
        LoadPriority priority;
        std::function<void(LoadPriority)> function;
    };

    void RunLoads(const std::stop_token& stop_token);

    std::mutex mutex_;
    std::condition_variable_any load_queued_;
    std::list<Load> loads_;
    std::vector<std::jthread> threads_;
};

}  // namespace splitplan
