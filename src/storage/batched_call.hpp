// Shares one invocation of a function between concurrent callers.
#pragma once

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>

namespace splitplan {

/// Each caller receives the result or exception of an invocation that started after the caller arrived. Invocations
/// never overlap. Thread-safe.
template <typename Result>
class BatchedCall {
public:
    explicit BatchedCall(std::function<Result()> function) : function_(std::move(function)) {}

    /// Lets more callers share the invocation, by delaying it until `batching_interval` after the previous one started.
    /// The shortest interval among the callers applies.
    Result GetResult(std::chrono::nanoseconds batching_interval = {}) {
        std::unique_lock lock(mutex_);
        std::packaged_task<Result()> task;
        if (!next_result_.valid()) {
            task = std::packaged_task<Result()>(function_);
            next_result_ = task.get_future();
        }
        const std::shared_future<Result> result = next_result_;
        if (batching_interval < batching_interval_) {
            batching_interval_ = batching_interval;
            interval_shortened_.notify_one();
        }
        while (task.valid() && std::chrono::steady_clock::now() < last_start_time_ + batching_interval_) {
            interval_shortened_.wait_until(lock, last_start_time_ + batching_interval_);
        }
        lock.unlock();
        if (task.valid()) {
            const std::scoped_lock invocation_lock(invocation_mutex_);
            lock.lock();
            next_result_ = {};
            batching_interval_ = std::chrono::nanoseconds::max();
            last_start_time_ = std::chrono::steady_clock::now();
            lock.unlock();
            task();
        }
        return result.get();
    }

private:
    std::function<Result()> function_;
    std::mutex invocation_mutex_;
    std::mutex mutex_;
    std::shared_future<Result> next_result_;  ///< Of the invocation that has not started yet.
    std::chrono::nanoseconds batching_interval_ = std::chrono::nanoseconds::max();  ///< Of the same invocation.
    std::condition_variable interval_shortened_;
    std::chrono::steady_clock::time_point last_start_time_ = std::chrono::steady_clock::time_point::min();
};

}  // namespace splitplan
