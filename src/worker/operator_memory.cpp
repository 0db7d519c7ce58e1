#include "worker/operator_memory.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>
#include <vector>

namespace splitplan {
namespace {

constexpr uint64_t kPreferredGrantBytes = 512 << 20;
/// A task of at most this size never waits. The scheduler's limit on started tasks bounds their total.
constexpr uint64_t kSmallTaskBytes = 8 << 20;
/// Without a grant, a task of a long query uses at most this fraction of the reserve, and all of them twice that. A
/// task of a short query leaves this fraction.
constexpr uint64_t kReserveShareDivisor = 4;
/// A query with this many times more CPU time is far longer. Each revocation multiplies the time for which a task then
/// keeps a grant by the same factor, so every task finishes after a few restarts.
constexpr int kRevocationFactor = 4;
/// A task that has been revoked this often competes for a grant. That of a long query starts again only with one.
constexpr uint32_t kMaxUngrantedRevocationCount = 2;
/// A task that has waited for this many quanta also competes for a grant.
constexpr int kMaxUngrantedWaitQuantumCount = 4;
/// The rest of the reserve covers what a confined task cannot spill.
constexpr uint64_t kConfinedReservePercent = 60;
/// Revocations depend on time, so waiting tasks poll.
constexpr std::chrono::milliseconds kMemoryPollInterval{20};

}  // namespace

OperatorMemory::OperatorMemory(uint64_t capacity_bytes, uint32_t thread_count, std::chrono::milliseconds quantum)
    : capacity_bytes_(capacity_bytes),
      reserve_bytes_(capacity_bytes / 3),
      free_grant_count_(
          std::clamp<uint64_t>((capacity_bytes - reserve_bytes_) / kPreferredGrantBytes, 1, thread_count)),
      grant_bytes_((capacity_bytes - reserve_bytes_) / free_grant_count_),
      quantum_(quantum),
      thread_count_(thread_count) {}

bool OperatorMemory::HasWaitingTasks() {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(large_reservations_, &Reservation::IsWaiting);
}

OperatorMemory::Reservation::~Reservation() {
    if (arrival_time_) {
        const std::scoped_lock lock(memory_.mutex_);
        ReleaseMemory();
        memory_.large_reservations_.remove(this);
    }
}

bool OperatorMemory::Reservation::UpdateUsage(uint64_t required_bytes) {
    if (required_bytes <= std::max(held_bytes_, kSmallTaskBytes) ||
        (grant_time_ && held_bytes_ == memory_.grant_bytes_)) {
        return true;
    }
    const std::scoped_lock lock(memory_.mutex_);
    required_bytes_ = required_bytes;
    if (!arrival_time_) {
        arrival_time_ = Clock::now();
        memory_.large_reservations_.push_back(this);
    }
    return TryAdmit();
}

void OperatorMemory::Reservation::WaitForMemory(const std::stop_token& stop_token) {
    std::unique_lock lock(memory_.mutex_);
    wait_start_time_ = Clock::now();
    const auto can_continue = [this] { return is_revoked_ || TryAdmit(); };
    while (!can_continue() && !stop_token.stop_requested()) {
        if (CompetesForGrant()) {
            RevokeGrant(Clock::now());
        }
        if (!LacksGrant()) {
            RevokeBytes(Clock::now());
        } else if (ShouldConfine(Clock::now())) {
            was_confined_ = is_confined_ = is_revoked_ = true;
        }
        memory_.memory_released_.wait_for(lock, stop_token, kMemoryPollInterval, can_continue);
    }
    wait_start_time_.reset();
    memory_.memory_released_.notify_all();
}

void OperatorMemory::Reservation::ReleaseRevokedMemory() {
    const std::scoped_lock lock(memory_.mutex_);
    ReleaseMemory();
    // Starting with more bounds the number of restarts.
    const uint64_t raised_bytes = std::min(2 * required_bytes_, memory_.reserve_bytes_ / 100 * kConfinedReservePercent);
    required_bytes_ = std::min(std::max(required_bytes_, raised_bytes), GetSpillLimitBytes());
    ++revocation_count_;
    cpu_microseconds_ = 0;
    is_revoked_ = false;
}

uint64_t OperatorMemory::Reservation::GetSpillLimitBytes() const {
    return is_confined_ && !grant_time_ ? memory_.reserve_bytes_ / 100 * kConfinedReservePercent : memory_.grant_bytes_;
}

bool OperatorMemory::Reservation::TryEndConfinement() { return std::exchange(is_confined_, false); }

bool OperatorMemory::Reservation::TryAdmit() {
    if (memory_.free_grant_count_ > 0 && CompetesForGrant() && IsNextForGrant()) {
        --memory_.free_grant_count_;
        grant_time_ = Clock::now();
    }
    if (LacksGrant()) {
        return false;
    }
    if (grant_time_) {
        required_bytes_ = std::min(required_bytes_, memory_.grant_bytes_);
    }
    if (required_bytes_ > held_bytes_ && CountClaimedBytes() > memory_.capacity_bytes_) {
        return false;
    }
    held_bytes_ = required_bytes_;
    return true;
}

void OperatorMemory::Reservation::ReleaseMemory() {
    held_bytes_ = 0;
    memory_.free_grant_count_ += std::exchange(grant_time_, std::nullopt) ? 1 : 0;
    memory_.memory_released_.notify_all();
}

uint64_t OperatorMemory::Reservation::CountClaimedBytes() const {
    uint64_t byte_count = 0;
    for (const Reservation* task : memory_.large_reservations_) {
        const bool has_claim = task == this || (task->IsWaiting() && task->Precedes(*this) && !task->LacksGrant());
        byte_count += has_claim ? task->required_bytes_ : task->held_bytes_;
    }
    return byte_count;
}

void OperatorMemory::Reservation::RevokeBytes(Clock::time_point now) {
    const bool is_deadlocked = std::ranges::all_of(memory_.large_reservations_, [](const Reservation* task) {
        return task->held_bytes_ == 0 || task->IsWaiting();
    });
    uint64_t claimed_bytes = CountClaimedBytes();
    uint64_t revocable_bytes = 0;
    std::vector<Reservation*> candidates;
    for (Reservation* task : memory_.large_reservations_) {
        if (task->is_revoked_) {
            claimed_bytes -= std::min(claimed_bytes, task->held_bytes_);
        } else if (task->held_bytes_ > 0 && task->query_ != nullptr && !task->grant_time_ && Precedes(*task) &&
                   (is_deadlocked || IsWorthRevoking(*task, now))) {
            candidates.push_back(task);
            revocable_bytes += task->held_bytes_;
        }
    }
    if (claimed_bytes > memory_.capacity_bytes_ + revocable_bytes) {
        return;
    }
    while (claimed_bytes > memory_.capacity_bytes_) {
        const auto victim = std::ranges::max_element(
            candidates, [](const Reservation* left, const Reservation* right) { return left->Precedes(*right); });
        claimed_bytes -= (*victim)->held_bytes_;
        (*victim)->Revoke();
        candidates.erase(victim);
    }
}

bool OperatorMemory::Reservation::IsWorthRevoking(const Reservation& holder, Clock::time_point now) const {
    if (IsShort() && !holder.IsShort()) {
        return true;
    }
    if (holder.query_ == query_ && !holder.IsWaiting()) {
        return false;
    }
    const auto max_wait = memory_.quantum_ / 2;
    const bool can_finish_soon = !holder.IsWaiting() && !IsFarShorterThan(holder);
    return now - wait_start_time_.value_or(now) >=
           (can_finish_soon ? max_wait : std::min(holder.GetCpuTime() * (1 + holder.revocation_count_), max_wait));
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
        const uint32_t revocation_count = task->last_revoker_ == query_ ? 0 : task->grant_revocation_count_;
        if (now - *task->grant_time_ >= memory_.quantum_ * std::pow(kRevocationFactor, revocation_count) &&
            IsFarShorterThan(*task) && (victim == nullptr || task->grant_time_ > victim->grant_time_)) {
            victim = task;  // The latest holder loses the least work.
        }
    }
    if (victim != nullptr) {
        victim->last_revoker_ = query_;
        ++victim->grant_revocation_count_;
        victim->Revoke();
    }
}

void OperatorMemory::Reservation::Revoke() {
    is_revoked_ = true;
    memory_.memory_released_.notify_all();
    if (on_revoked_) {
        on_revoked_();
    }
}

bool OperatorMemory::Reservation::LacksGrant() const {
    if (grant_time_) {
        return false;
    }
    const uint64_t max_task_bytes = memory_.reserve_bytes_ / kReserveShareDivisor;
    if (IsShort()) {
        return required_bytes_ > memory_.reserve_bytes_ - max_task_bytes;
    }
    uint64_t total_bytes = required_bytes_;
    for (const Reservation* task : memory_.large_reservations_) {
        total_bytes += task != this && !task->grant_time_ && !task->IsShort() ? task->held_bytes_ : 0;
    }
    return required_bytes_ > max_task_bytes || total_bytes > 2 * max_task_bytes ||
           revocation_count_ >= kMaxUngrantedRevocationCount;
}

bool OperatorMemory::Reservation::CompetesForGrant() const {
    // Ranks ignore the waiting time, so a stream of smaller queries could otherwise take all memory that is released.
    const bool is_starved =
        wait_start_time_ && Clock::now() - *wait_start_time_ >= kMaxUngrantedWaitQuantumCount * memory_.quantum_;
    return !grant_time_ && (is_starved || revocation_count_ >= kMaxUngrantedRevocationCount || LacksGrant());
}

bool OperatorMemory::Reservation::ShouldConfine(Clock::time_point now) const {
    const bool has_waited = now - wait_start_time_.value_or(now) >= memory_.quantum_ / 2;
    const auto returns_grant_soon = [&](const Reservation* task) {
        return task->grant_time_ &&
               (task->query_ == query_ || (!has_waited && (task->query_ == nullptr || task->IsShort())));
    };
    return IsShort() && !was_confined_ && std::ranges::none_of(memory_.large_reservations_, returns_grant_soon);
}

bool OperatorMemory::Reservation::IsShort() const { return query_ != nullptr && GetQueryService() < memory_.quantum_; }

bool OperatorMemory::Reservation::IsFarShorterThan(const Reservation& other) const {
    return kRevocationFactor * GetQueryService() < other.GetQueryService();
}

bool OperatorMemory::Reservation::Precedes(const Reservation& other) const {
    const auto compute_rank = [](const Reservation& task) {
        // Similar queries keep their order as they run. Otherwise each would revoke the one that is furthest ahead.
        const int size_class = std::bit_width(static_cast<uint64_t>(task.GetQueryService().count())) / 2;
        return std::tuple(!task.grant_time_, !task.IsShort(), size_class, task.arrival_time_, &task);
    };
    return compute_rank(*this) < compute_rank(other);
}

std::chrono::microseconds OperatorMemory::Reservation::GetQueryService() const {
    return std::chrono::microseconds(
        query_ == nullptr
            ? 0
            : std::max(query_->cpu_microseconds.load() / memory_.thread_count_, query_->expected_microseconds.load()));
}

bool OperatorMemory::Reservation::IsNextForGrant() const {
    // Highest response ratio next: a long query's wait is proportional to its service.
    const auto compute_priority = [now = Clock::now()](const Reservation& task) {
        return std::chrono::duration<double>(now - task.wait_start_time_.value_or(now) + kMemoryPollInterval) /
               (kMemoryPollInterval + task.GetQueryService());
    };
    return std::ranges::none_of(memory_.large_reservations_, [&](const Reservation* task) {
        return task != this && task->IsWaiting() && compute_priority(*task) > compute_priority(*this) &&
               task->CompetesForGrant();
    });
}

}  // namespace splitplan
