#include "object_store/read_limiter.hpp"

#include <algorithm>

namespace splitplan {
namespace {

using namespace std::chrono_literals;

constexpr auto kQueueDelayPerByte = 2us;
/// A read is slow above twice the lowest latency seen, within these bounds. Latencies are per MiB of a larger read.
constexpr auto kMinTargetLatency = 500ms;
constexpr auto kMaxTargetLatency = 2s;
/// A limit that was not used for this long says nothing about the next burst, which all workers start together.
constexpr auto kLimitTtl = 2s;

}  // namespace

std::future<void> ReadLimiter::EnqueueRead(uint64_t byte_count, Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    if (running_count_ == 0 && now - last_busy_time_ > kLimitTtl) {
        limit_ = kInitialLimit;
        is_slow_start_ = true;
    }
    const auto priority = now + (kQueueDelayPerByte * static_cast<int64_t>(byte_count));
    auto result = queue_.emplace(priority, std::promise<void>())->second.get_future();
    StartQueuedReads();
    return result;
}

void ReadLimiter::FinishRead(uint64_t byte_count, Clock::time_point start_time, Clock::time_point now) {
    const std::scoped_lock lock(mutex_);
    UpdateLimit(byte_count, start_time, now);
    --running_count_;
    StartQueuedReads();
}

void ReadLimiter::FailQueuedReads(const std::exception_ptr& error) {
    const std::scoped_lock lock(mutex_);
    for (auto& [priority, read] : queue_) {
        read.set_exception(error);
    }
    queue_.clear();
}

void ReadLimiter::UpdateLimit(uint64_t byte_count, Clock::time_point start_time, Clock::time_point now) {
    const Seconds latency = Seconds(now - start_time) / std::max(1.0, static_cast<double>(byte_count) / (1 << 20));
    min_latency_ = std::min(min_latency_, latency);
    const bool is_busy = 2 * running_count_ >= limit_;
    if (is_busy) {
        last_busy_time_ = now;
    }
    if (start_time < decrease_time_) {
        return;  // Its latency is a result of the previous limit.
    }
    if (latency > std::clamp<Seconds>(2 * min_latency_, kMinTargetLatency, kMaxTargetLatency)) {
        limit_ = std::max(1.0, limit_ / 2);
        is_slow_start_ = false;
        decrease_time_ = now;
    } else if (is_busy) {
        limit_ += is_slow_start_ && latency < kMinTargetLatency ? 1 : 1 / limit_;
    }
}

void ReadLimiter::StartQueuedReads() {
    while (!queue_.empty() && running_count_ + 1 <= limit_) {
        ++running_count_;
        queue_.extract(queue_.begin()).mapped().set_value();
    }
}

}  // namespace splitplan
