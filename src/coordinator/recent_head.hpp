// The head on which a query can start while its own read of the catalog is still outstanding.
#pragma once

#include <chrono>
#include <memory>

#include "base/mutex.hpp"
#include "storage/snapshot.hpp"

namespace splitplan {

/// Remembers the head that a query last read, without pinning it. It is only a guess: the caller must confirm it with a
/// new read before it releases anything. Thread-safe.
class RecentHead {
public:
    using Clock = std::chrono::steady_clock;

    /// Bounds the share of wrong guesses, and the number of queries that start tasks after the catalog has failed.
    static constexpr std::chrono::milliseconds kMaxAge{200};

    void RecordHead(const std::shared_ptr<const Snapshot>& head, Clock::time_point now) {
        const MutexLock lock(mutex_);
        head_ = head;
        expiry_time_ = now + kMaxAge;
    }

    /// Returns nullptr unless a head was recorded within kMaxAge and is still pinned.
    [[nodiscard]] std::shared_ptr<const Snapshot> FindHead(Clock::time_point now) const {
        const MutexLock lock(mutex_);
        return now < expiry_time_ ? head_.lock() : nullptr;
    }

private:
    mutable Mutex mutex_;
    std::weak_ptr<const Snapshot> head_ ABSL_GUARDED_BY(mutex_);
    Clock::time_point expiry_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace splitplan
