#include "worker/operator_memory.hpp"

#include <algorithm>
#include <utility>

namespace splitplan {
namespace {

constexpr uint64_t kPreferredGrantBytes = 512 << 20;
/// A task of at most this size never waits. The scheduler's limit on started tasks bounds their total.
constexpr uint64_t kSmallTaskBytes = 8 << 20;

}  // namespace

OperatorMemory::OperatorMemory(uint64_t capacity_bytes, uint32_t thread_count)
    : shared_capacity_bytes_(capacity_bytes / 3),
      free_grant_count_(
          std::clamp<uint64_t>((capacity_bytes - shared_capacity_bytes_) / kPreferredGrantBytes, 1, thread_count)),
      grant_bytes_((capacity_bytes - shared_capacity_bytes_) / free_grant_count_) {}

OperatorMemory::Reservation::~Reservation() {
    const std::scoped_lock lock(memory_.mutex_);
    memory_.shared_used_bytes_ -= shared_bytes_;
    memory_.free_grant_count_ += has_grant_ ? 1 : 0;
    memory_.memory_released_.notify_all();
}

bool OperatorMemory::Reservation::UpdateUsage(uint64_t used_bytes) {
    if (has_grant_ || used_bytes <= shared_bytes_) {
        return true;
    }
    const std::scoped_lock lock(memory_.mutex_);
    memory_.shared_used_bytes_ += used_bytes - std::exchange(shared_bytes_, used_bytes);
    return used_bytes <= kSmallTaskBytes || TryAdmit();
}

void OperatorMemory::Reservation::WaitForMemory(const std::stop_token& stop_token) {
    std::unique_lock lock(memory_.mutex_);
    const auto position = memory_.waiters_.insert(memory_.waiters_.end(), this);
    memory_.memory_released_.wait(lock, stop_token, [this] { return TryAdmit(); });
    memory_.waiters_.erase(position);
    memory_.memory_released_.notify_all();
}

bool OperatorMemory::Reservation::TryAdmit() {
    if (shared_bytes_ <= memory_.shared_capacity_bytes_ / 4 &&
        memory_.shared_used_bytes_ <= memory_.shared_capacity_bytes_) {
        return true;
    }
    if (memory_.free_grant_count_ == 0 || (!memory_.waiters_.empty() && memory_.waiters_.front() != this)) {
        return false;
    }
    --memory_.free_grant_count_;
    memory_.shared_used_bytes_ -= std::exchange(shared_bytes_, 0);
    has_grant_ = true;
    return true;
}

}  // namespace splitplan
