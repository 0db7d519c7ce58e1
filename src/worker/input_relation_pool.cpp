#include "worker/input_relation_pool.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace splitplan {
namespace {

/// Ends the starvation of a task whose relations never fit beside those of other tasks.
constexpr std::chrono::seconds kMemoryTimeout{10};
/// A holder can be a query that never ends, so a waiting task lends it its priority only this long.
constexpr std::chrono::milliseconds kMaxLendingTime{500};
constexpr std::chrono::milliseconds kCancellationPollInterval{50};
/// A relation below this fraction of the capacity never waits. The limit on started tasks bounds their total.
constexpr uint64_t kSmallRelationDivisor = 128;
/// Nor does one below this size, such as a list of 100,000 keys, unless that is over 1/32 of the capacity.
constexpr uint64_t kSmallRelationBytes = 8 << 20;
/// Estimates are pessimistic, so idle relations always keep this fraction of the capacity.
constexpr uint64_t kMinIdleDivisor = 4;
constexpr uint64_t kMinProbationaryBytes = 16 << 20;
constexpr size_t kMaxProbationaryCount = 3;

}  // namespace

InputRelationPool::Entry::~Entry() {
    const std::scoped_lock lock(pool_.mutex_);
    if (relation_) {
        pool_.RemoveIdleEntry(*this);
    }
}

InputRelationPool::Holder::~Holder() {
    if (pool_ != nullptr) {
        const std::scoped_lock lock(pool_->mutex_);
        pool_->large_holders_.remove(&scheduler_);
    }
}

std::vector<bool> InputRelationPool::Holder::WaitForMemory(InputRelationPool& pool, std::span<const Request> requests) {
    std::chrono::nanoseconds wait_time{0};  // Omits the time in the run queue.
    auto selection = pool.TryAddUsers(requests, /*must_fit=*/!std::exchange(has_waited_, true), {});
    while (!selection) {
        scheduler_.yield_cpu();
        scheduler_.run_blocking([&] {
            const bool is_lending = wait_time < kMaxLendingTime;
            if (is_lending) {
                pool.PromoteNextHolder();
            }
            const auto start_time = std::chrono::steady_clock::now();
            selection = pool.TryAddUsers(requests, wait_time < kMemoryTimeout,
                                         is_lending ? scheduler_.time_slice : kCancellationPollInterval);
            wait_time += std::chrono::steady_clock::now() - start_time;
        });
    }
    return *selection;
}

std::vector<std::shared_ptr<const InputRelation>> InputRelationPool::Holder::AcquireRelations(
    std::span<const Request> requests) {
    if (requests.empty()) {
        return {};
    }
    InputRelationPool& pool = requests[0].entry->pool_;
    const std::vector<bool> selection = WaitForMemory(pool, requests);
    std::vector<std::shared_ptr<Entry>> users(requests.size());
    for (size_t index = 0; index < requests.size(); ++index) {
        if (!selection[index]) {
            continue;
        }
        users[index].reset(requests[index].entry, std::mem_fn(&Entry::RemoveUser));
        if (pool_ == nullptr && pool.IsLarge(requests[index].estimated_bytes)) {
            const std::scoped_lock lock(pool.mutex_);
            pool.large_holders_.push_back(&scheduler_);
            pool_ = &pool;
        }
    }
    std::vector<std::shared_ptr<const InputRelation>> relations(requests.size());
    for (size_t index = 0; index < requests.size(); ++index) {
        if (const auto& user = users[index]) {
            const auto decode = [&] { return requests[index].decode(scheduler_); };
            relations[index] = {user, &user->relation_->GetValue(scheduler_, decode)};
        }
    }
    return relations;
}

std::optional<std::vector<bool>> InputRelationPool::TryAddUsers(std::span<const Request> requests, bool must_fit,
                                                                std::chrono::nanoseconds timeout) {
    EvictedRelations evicted_relations;
    std::unique_lock lock(mutex_);
    std::vector<bool> selection;
    const auto fits_beside_other_tasks = [&] {
        selection = SelectRequests(requests, true);
        return std::ranges::equal(selection, SelectRequests(requests, false), std::greater_equal<bool>());
    };
    if (!memory_released_.wait_for(lock, timeout, fits_beside_other_tasks) && must_fit) {
        return std::nullopt;
    }
    for (size_t index = 0; index < requests.size(); ++index) {
        if (selection[index]) {
            requests[index].entry->AddUser(requests[index].estimated_bytes);
        }
    }
    EvictRelations(evicted_relations);
    return selection;
}

void InputRelationPool::PromoteNextHolder() {
    const std::scoped_lock lock(mutex_);
    if (!large_holders_.empty()) {
        large_holders_.front()->promote_task();
        large_holders_.splice(large_holders_.end(), large_holders_, large_holders_.begin());
    }
}

bool InputRelationPool::IsLarge(uint64_t byte_count) const {
    return byte_count > std::clamp(kSmallRelationBytes, capacity_bytes_ / kSmallRelationDivisor, capacity_bytes_ / 32);
}

std::vector<bool> InputRelationPool::SelectRequests(std::span<const Request> requests, bool counts_other_tasks) const {
    uint64_t total_bytes = counts_other_tasks ? used_bytes_ : 0;
    std::set<const Entry*> selected_entries;
    std::vector<bool> selection;
    for (const auto& [entry, estimated_bytes, decode] : requests) {
        const bool is_counted = selected_entries.contains(entry) || (counts_other_tasks && entry->user_count_ > 0);
        const uint64_t byte_count = entry->relation_ ? std::min(entry->byte_count_, estimated_bytes) : estimated_bytes;
        selection.push_back(estimated_bytes <= capacity_bytes_ &&
                            (is_counted || !IsLarge(byte_count) || total_bytes + byte_count <= capacity_bytes_));
        if (selection.back() && !is_counted) {
            selected_entries.insert(entry);
            total_bytes += byte_count;
        }
    }
    return selection;
}

void InputRelationPool::Entry::AddUser(uint64_t estimated_bytes) {
    if (user_count_++ > 0) {
        return;
    }
    if (relation_) {
        pool_.RemoveIdleEntry(*this);
    } else {
        relation_ = std::make_unique<LazyValue<InputRelation>>();
        byte_count_ = estimated_bytes;
        ++decode_count_;
    }
    pool_.used_bytes_ += byte_count_;
}

void InputRelationPool::Entry::RemoveUser() {
    EvictedRelations evicted_relations;
    const std::scoped_lock lock(pool_.mutex_);
    --user_count_;
    pool_.used_bytes_ -= byte_count_;
    const uint64_t actual_bytes = relation_->GetMemoryBytes();
    byte_count_ = actual_bytes > 0 ? actual_bytes : byte_count_;
    if (user_count_ > 0) {
        pool_.used_bytes_ += byte_count_;
    } else if (actual_bytes == 0) {
        relation_.reset();  // The decoding failed.
    } else {
        pool_.idle_bytes_ += byte_count_;
        idle_position_ = pool_.idle_entries_.insert(pool_.idle_entries_.end(), this);
        if (IsProbationary()) {
            pool_.EvictProbationaryRelations(evicted_relations);
        }
    }
    pool_.EvictRelations(evicted_relations);
    pool_.memory_released_.notify_all();
}

void InputRelationPool::RemoveIdleEntry(Entry& entry) {
    idle_entries_.erase(entry.idle_position_);
    idle_bytes_ -= entry.byte_count_;
}

bool InputRelationPool::Entry::IsProbationary() const {
    return decode_count_ == 1 && byte_count_ >= kMinProbationaryBytes;
}

void InputRelationPool::EvictProbationaryRelations(EvictedRelations& relations) {
    if (std::cmp_greater(std::ranges::count_if(idle_entries_, &Entry::IsProbationary), kMaxProbationaryCount)) {
        Entry& oldest_entry = **std::ranges::find_if(idle_entries_, &Entry::IsProbationary);
        relations.push_back(std::move(oldest_entry.relation_));
        RemoveIdleEntry(oldest_entry);
    }
}

void InputRelationPool::EvictRelations(EvictedRelations& relations) {
    while (idle_bytes_ > capacity_bytes_ / kMinIdleDivisor && used_bytes_ + idle_bytes_ > capacity_bytes_) {
        relations.push_back(std::move(idle_entries_.front()->relation_));
        RemoveIdleEntry(*idle_entries_.front());
    }
}

}  // namespace splitplan
