// A value that the first task to need it builds for all others.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>

#include "scan/build_scheduler.hpp"

namespace splitplan {

/// If a build throws, as it does when its query is cancelled, the next caller builds the value. Thread-safe.
template <typename Value>
class LazyValue {
public:
    const Value& GetValue(const BuildScheduler& scheduler, const std::function<std::unique_ptr<Value>()>& build) {
        while (state_ != State::kReady) {
            if (auto expected = State::kEmpty; state_.compare_exchange_strong(expected, State::kBuilding)) {
                const absl::Cleanup publish_state = [this] {
                    state_ = value_ ? State::kReady : State::kEmpty;
                    state_.notify_all();
                };
                value_ = build();
            } else {
                scheduler.run_blocking([this] { state_.wait(State::kBuilding); });
            }
        }
        return *value_;
    }

    /// Returns 0 until the value is built.
    [[nodiscard]] uint64_t GetMemoryBytes() const { return state_ == State::kReady ? value_->GetMemoryBytes() : 0; }

private:
    enum class State : uint8_t { kEmpty, kBuilding, kReady };

    std::atomic<State> state_ = State::kEmpty;
    std::unique_ptr<const Value> value_;
};

}  // namespace splitplan
