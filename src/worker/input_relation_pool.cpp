#include "worker/input_relation_pool.hpp"

#include <algorithm>
#include <utility>

namespace splitplan {
namespace {

/// Ends a deadlock among tasks that each hold one large relation and need another.
constexpr std::chrono::seconds kMemoryTimeout{10};
constexpr std::chrono::milliseconds kCancellationPollInterval{50};
/// A relation below this fraction of the capacity never waits. The limit on started tasks bounds their total.
constexpr uint64_t kSmallRelationDivisor = 128;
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

std::shared_ptr<const InputRelation> InputRelationPool::Entry::AcquireRelation(uint64_t estimated_bytes,
                                                                               const RelationDecoder& decode,
                                                                               const BuildScheduler& scheduler) {
    if (estimated_bytes > pool_.capacity_bytes_) {
        return nullptr;
    }
    const auto deadline = std::chrono::steady_clock::now() + kMemoryTimeout;
    for (bool is_added = TryAddUser(estimated_bytes, {}); !is_added;) {
        scheduler.yield_cpu();
        if (std::chrono::steady_clock::now() > deadline) {
            return nullptr;
        }
        scheduler.run_blocking([&] { is_added = TryAddUser(estimated_bytes, kCancellationPollInterval); });
    }
    const std::shared_ptr<Entry> user(this, std::mem_fn(&Entry::RemoveUser));
    return {user, &relation_->GetValue(scheduler, decode)};
}

bool InputRelationPool::Entry::TryAddUser(uint64_t estimated_bytes, std::chrono::milliseconds timeout) {
    EvictedRelations evicted_relations;
    std::unique_lock lock(pool_.mutex_);
    const auto can_add_user = [&] {
        const uint64_t byte_count = relation_ ? std::min(byte_count_, estimated_bytes) : estimated_bytes;
        return user_count_ > 0 || byte_count <= pool_.capacity_bytes_ / kSmallRelationDivisor ||
               pool_.used_bytes_ + byte_count <= pool_.capacity_bytes_;
    };
    if (!pool_.memory_released_.wait_for(lock, timeout, can_add_user)) {
        return false;
    }
    if (user_count_++ == 0) {
        if (relation_) {
            pool_.RemoveIdleEntry(*this);
        } else {
            relation_ = std::make_unique<LazyValue<InputRelation>>();
            byte_count_ = estimated_bytes;
            ++decode_count_;
        }
        pool_.used_bytes_ += byte_count_;
        pool_.EvictRelations(evicted_relations);
    }
    return true;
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
