// Keeps queued operations from repeating the retries of an outage in turn.
#pragma once

#include <chrono>
#include <exception>
#include <mutex>

#include "base/error.hpp"

namespace splitplan {

/// Holds the last slow UNAVAILABLE failure, which the operations that were waiting at that time share. Thread-safe.
class SharedOutage {
public:
    using Clock = std::chrono::steady_clock;

    void ThrowFailureSince(Clock::time_point arrival_time) {
        const std::scoped_lock lock(mutex_);
        if (error_time_ > arrival_time) {
            std::rethrow_exception(error_);
        }
    }

    template <typename Operation>
    void RunOperation(const Operation& operation) {
        const auto start_time = Clock::now();
        try {
            operation();
        } catch (const Error& error) {
            if (error.GetCode() == ErrorCode::kUnavailable && Clock::now() - start_time >= kMinOutageTime) {
                const std::scoped_lock lock(mutex_);
                error_ = std::current_exception();
                error_time_ = Clock::now();
            }
            throw;
        }
    }

private:
    /// Less than the time for which a request to the object store is retried.
    static constexpr std::chrono::seconds kMinOutageTime{14};

    std::mutex mutex_;
    std::exception_ptr error_;
    Clock::time_point error_time_;
};

}  // namespace splitplan
