// Shares one invocation of a function between concurrent callers.
#pragma once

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

    Result GetResult() {
        std::unique_lock lock(mutex_);
        std::packaged_task<Result()> task;
        if (!next_result_.valid()) {
            task = std::packaged_task<Result()>(function_);
            next_result_ = task.get_future();
        }
        const std::shared_future<Result> result = next_result_;
        lock.unlock();
        if (task.valid()) {
            const std::scoped_lock invocation_lock(invocation_mutex_);
            lock.lock();
            next_result_ = {};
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
};

}  // namespace splitplan
