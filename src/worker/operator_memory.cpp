#include "worker/operator_memory.hpp"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace splitplan {
namespace {

constexpr uint64_t kPreferredGrantBytes = 512 << 20;
/// A task of at most this size never waits. The scheduler's limit on started tasks bounds their total.
constexpr uint64_t kSmallTaskBytes = 8 << 20;
/// A task that can take a grant, or whose query is long, uses at most this fraction of the pool.
constexpr uint64_t kPoolShareDivisor = 4;
/// Memory is revoked only for a query with this many times less CPU time. Each revocation multiplies the time for
/// which the task then keeps a grant by the same factor, so every task finishes after a few restarts.
constexpr int kRevocationFactor = 4;
/// A task that has been revoked this often starts again only with a grant, so it cannot be revoked without end.
constexpr uint32_t kMaxPoolRevocationCount = 2;
/// Short queries lose at most about this fraction of the worker's CPU time to revocations, after a burst. Otherwise a
/// stream of similar large queries discards a third of its work.
constexpr int kLostWorkDivisor = 64;
/// A quarter of the pool is for tasks that have run for less than this. They are revoked regardless of the budget, up
/// to twice this time, so a small query finds memory even when the budget is spent.
constexpr std::chrono::milliseconds kNewTaskCpuTime{50};
/// A confined task reserves this part of the pool at once. The rest of its reservation covers what cannot spill.
constexpr uint64_t kConfinedPoolPercent = 75;
constexpr uint64_t kConfinedSpillPercent = 60;
/// Revocations depend on time, so waiting tasks poll. A task that has waited for less than this is not yet paused.
constexpr std::chrono::milliseconds kMemoryPollInterval{50};

}  // namespace

OperatorMemory::OperatorMemory(uint64_t capacity_bytes, uint32_t thread_count, std::chrono::milliseconds quantum)
    : pool_capacity_bytes_(capacity_bytes / 3),
      free_grant_count_(
          std::clamp<uint64_t>((capacity_bytes - pool_capacity_bytes_) / kPreferredGrantBytes, 1, thread_count)),
      grant_bytes_((capacity_bytes - pool_capacity_bytes_) / free_grant_count_),
      quantum_(quantum),
      max_short_cpu_microseconds_(quantum_.count() * thread_count),
      thread_count_(thread_count) {}

bool OperatorMemory::HasWaitingTasks() {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(large_reservations_,
                               [](const Reservation* task) { return task->wait_start_time_.has_value(); });
}

OperatorMemory::Reservation::~Reservation() {
    if (required_bytes_ > 0) {
        const std::scoped_lock lock(memory_.mutex_);
        ReleaseMemory();
        memory_.large_reservations_.remove(this);
    }
}

bool OperatorMemory::Reservation::UpdateUsage(uint64_t required_bytes) {
    if (grant_time_ || required_bytes <= pool_bytes_) {
        return true;
    }
    const std::scoped_lock lock(memory_.mutex_);
    required_bytes_ = required_bytes;
    if (required_bytes > kSmallTaskBytes && !std::exchange(is_listed_, true)) {
        memory_.large_reservations_.push_back(this);
    }
    return TryAdmit();
}

void OperatorMemory::Reservation::WaitForMemory(const std::stop_token& stop_token) {
    std::unique_lock lock(memory_.mutex_);
    wait_start_time_ = Clock::now();
    const auto can_continue = [this] { return is_revoked_ || TryAdmit(); };
    while (!can_continue() && !stop_token.stop_requested()) {
        RevokePoolMemory();
        RevokeGrant(Clock::now());
        if (ShouldConfine()) {
            is_confined_ = true;
            is_revoked_ = true;
            break;
        }
        if (memory_.memory_released_.wait_for(lock, stop_token, kMemoryPollInterval, can_continue)) {
            break;
        }
    }
    wait_start_time_.reset();
    memory_.memory_released_.notify_all();
}

void OperatorMemory::Reservation::ReleaseRevokedMemory() {
    const std::scoped_lock lock(memory_.mutex_);
    is_confined_ &= IsShort() && !grant_time_;
    if (is_confined_) {
        required_bytes_ = memory_.pool_capacity_bytes_ / 100 * kConfinedPoolPercent;
    } else if (grant_time_) {
        required_bytes_ = memory_.grant_bytes_;
    }
    ReleaseMemory();
    ++revocation_count_;
    cpu_microseconds_ = 0;
    is_revoked_ = false;
}

uint64_t OperatorMemory::Reservation::GetSpillLimitBytes() const {
    return is_confined_ && !grant_time_ ? memory_.pool_capacity_bytes_ / 100 * kConfinedSpillPercent
                                        : memory_.grant_bytes_;
}

bool OperatorMemory::Reservation::TryEndConfinement() { return std::exchange(is_confined_, false); }

bool OperatorMemory::Reservation::TryAdmit() {
    const bool fits_in_pool =
        CanUsePool() && memory_.pool_used_bytes_ - pool_bytes_ + required_bytes_ <= GetUsablePoolBytes();
    const bool prefers_pool = required_bytes_ <= kSmallTaskBytes ||
                              (fits_in_pool && required_bytes_ <= memory_.pool_capacity_bytes_ / kPoolShareDivisor);
    if (!prefers_pool && memory_.free_grant_count_ > 0 && IsNextForGrant()) {
        ReleaseMemory();
        --memory_.free_grant_count_;
        grant_time_ = Clock::now();
        return true;
    }
    if (prefers_pool || fits_in_pool) {
        memory_.pool_used_bytes_ += required_bytes_ - std::exchange(pool_bytes_, required_bytes_);
        return true;
    }
    return false;
}

void OperatorMemory::Reservation::ReleaseMemory() {
    memory_.pool_used_bytes_ -= std::exchange(pool_bytes_, 0);
    memory_.free_grant_count_ += std::exchange(grant_time_, std::nullopt) ? 1 : 0;
    memory_.memory_released_.notify_all();
}

void OperatorMemory::Reservation::RevokePoolMemory() {
    if (!IsShort() || !CanUsePool()) {
        return;
    }
    uint64_t used_bytes = memory_.pool_used_bytes_ - pool_bytes_ + required_bytes_;
    uint64_t revocable_bytes = 0;
    std::vector<std::pair<uint64_t, Reservation*>> candidates;
    for (Reservation* task : memory_.large_reservations_) {
        if (task->is_revoked_) {
            used_bytes -= task->pool_bytes_;
        } else if (task->pool_bytes_ > 0 && task->IsRevocable(Clock::now()) && task->query_ != query_ &&
                   (!task->IsShort() || (task->IsPaused() && IsFarShorterThan(*task)))) {
            candidates.emplace_back(task->GetCpuMicroseconds(), task);
            revocable_bytes += task->pool_bytes_;
        }
    }
    std::ranges::sort(candidates);
    const bool can_fit = used_bytes - revocable_bytes <= GetUsablePoolBytes();
    for (; can_fit && used_bytes > GetUsablePoolBytes(); candidates.pop_back()) {
        used_bytes -= candidates.back().second->pool_bytes_;
        candidates.back().second->Revoke();
    }
}

void OperatorMemory::Reservation::RevokeGrant(Clock::time_point now) {
    if (query_ == nullptr || memory_.free_grant_count_ > 0 ||
        now - wait_start_time_.value_or(now) < memory_.quantum_ / 2) {
        return;
    }
    Reservation* victim = nullptr;
    for (Reservation* task : memory_.large_reservations_) {
        if (!task->grant_time_ || task->query_ == nullptr) {
            continue;
        }
        if (task->is_revoked_) {
            return;
        }
        // The consecutive stages of one query count as one revocation.
        const uint32_t revocation_count = task->last_revoker_ == query_ ? 0 : task->revocation_count_;
        if (task->IsRevocable(now) &&
            now - *task->grant_time_ >= memory_.quantum_ * std::pow(kRevocationFactor, revocation_count) &&
            IsFarShorterThan(*task) && (victim == nullptr || task->grant_time_ > victim->grant_time_)) {
            victim = task;  // The latest holder loses the least work.
        }
    }
    if (victim != nullptr) {
        victim->last_revoker_ = query_;
        victim->Revoke();
    }
}

void OperatorMemory::Reservation::Revoke() {
    if (IsShort()) {
        memory_.lost_work_end_time_ = std::max(memory_.lost_work_end_time_, Clock::now()) +
                                      (GetCpuTime() * kLostWorkDivisor / memory_.thread_count_);
    }
    is_revoked_ = true;
    memory_.memory_released_.notify_all();
    if (on_revoked_) {
        on_revoked_();
    }
}

bool OperatorMemory::Reservation::IsRevocable(Clock::time_point now) const {
    // The burst is a quarter of a quantum per thread.
    return query_ != nullptr && (!IsShort() || GetCpuTime() < 2 * kNewTaskCpuTime ||
                                 memory_.lost_work_end_time_ < now + (memory_.quantum_ * kLostWorkDivisor / 4));
}

bool OperatorMemory::Reservation::ShouldConfine() const {
    const auto will_free_memory_soon = [this](const Reservation* task) {
        return task->grant_time_ ? task->IsShort() || task->query_ == query_ || task->query_ == nullptr
                                 : CanUsePool() && task->pool_bytes_ > 0 && (task->is_revoked_ || !task->IsPaused());
    };
    return revocation_count_ == 0 && IsShort() && IsPaused() &&
           std::ranges::none_of(memory_.large_reservations_, will_free_memory_soon);
}

bool OperatorMemory::Reservation::IsPaused() const {
    return wait_start_time_ && Clock::now() - *wait_start_time_ >= kMemoryPollInterval;
}

bool OperatorMemory::Reservation::IsShort() const {
    return query_ != nullptr && GetCpuMicroseconds() < memory_.max_short_cpu_microseconds_;
}

bool OperatorMemory::Reservation::IsFarShorterThan(const Reservation& other) const {
    return kRevocationFactor * GetCpuMicroseconds() < other.GetCpuMicroseconds();
}

uint64_t OperatorMemory::Reservation::GetUsablePoolBytes() const {
    const uint64_t capacity_bytes = memory_.pool_capacity_bytes_;
    return GetCpuTime() < kNewTaskCpuTime ? capacity_bytes : capacity_bytes - (capacity_bytes / kPoolShareDivisor);
}

bool OperatorMemory::Reservation::CanUsePool() const {
    return revocation_count_ < kMaxPoolRevocationCount &&
           required_bytes_ <= (IsShort() ? GetUsablePoolBytes() : memory_.pool_capacity_bytes_ / kPoolShareDivisor);
}

uint64_t OperatorMemory::Reservation::GetCpuMicroseconds() const {
    return query_ == nullptr ? 0 : std::max(query_->cpu_microseconds.load(), query_->expected_microseconds.load());
}

bool OperatorMemory::Reservation::IsNextForGrant() const {
    // Highest response ratio next: short queries go first, and a long one's wait is proportional to its CPU time.
    const auto compute_priority = [now = Clock::now()](const Reservation& task) {
        return std::chrono::duration<double>(now - task.wait_start_time_.value_or(now) + kMemoryPollInterval) /
               (kMemoryPollInterval + std::chrono::microseconds(task.GetCpuMicroseconds()));
    };
    return std::ranges::none_of(memory_.large_reservations_, [&](const Reservation* task) {
        return task != this && task->wait_start_time_ && !task->is_revoked_ &&
               compute_priority(*task) > compute_priority(*this);
    });
}

}  // namespace splitplan
