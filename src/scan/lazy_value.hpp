// A value that the first task to need it builds for all others.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include "scan/build_scheduler.hpp"

namespace splitplan {

/// If a build throws, as it does when its query is cancelled, the next caller builds the value. Thread-safe.
template <typename Value>
class LazyValue {
public:
    const Value& GetValue(const BuildScheduler& scheduler, const std::function<std::unique_ptr<Value>()>& build) {
        while (!is_ready_) {
            if (!TryStartBuild(scheduler)) {
                scheduler.run_blocking([&] { WaitForBuilder(scheduler); });
                scheduler.yield_cpu();
                continue;
            }
            const absl::Cleanup finish_build = [this] { FinishBuild(); };
            value_ = build();
        }
        return *value_;
    }

    /// Returns 0 until the value is built.
    [[nodiscard]] uint64_t GetMemoryBytes() const { return is_ready_ ? value_->GetMemoryBytes() : 0; }

private:
    bool TryStartBuild(const BuildScheduler& scheduler) {
        const std::scoped_lock lock(mutex_);
        if (is_ready_ || builder_ != nullptr) {
            return false;
        }
        builder_ = &scheduler;
        return true;
    }

    void FinishBuild() {
        const std::scoped_lock lock(mutex_);
        builder_ = nullptr;
        is_ready_ = value_ != nullptr;
        build_finished_.notify_all();
    }

    /// A builder in another query inherits the caller's priority: it gets one time slice whenever the caller gets one.
    void WaitForBuilder(const BuildScheduler& scheduler) {
        std::unique_lock lock(mutex_);
        if (builder_ == nullptr) {
            return;
        }
        if (builder_->query_id == scheduler.query_id) {
            // The caller can be evicted or cancelled without the builder.
            constexpr std::chrono::milliseconds kStopPollInterval{50};
            build_finished_.wait_for(lock, kStopPollInterval);
        } else {
            builder_->promote_task();
            build_finished_.wait_for(lock, scheduler.time_slice);
        }
    }

    std::mutex mutex_;
    std::condition_variable build_finished_;
    const BuildScheduler* builder_ = nullptr;
    std::atomic<bool> is_ready_ = false;
    std::unique_ptr<const Value> value_;
};

}  // namespace splitplan
