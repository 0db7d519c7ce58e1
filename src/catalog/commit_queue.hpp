// Orders the coordinators that compete to commit. See journal/competing-commits.md.
#pragma once

#include <memory>

#include "catalog/catalog.hpp"
#include "catalog/renewed_lease.hpp"

namespace splitplan {

/// A first-in, first-out lock in the catalog that only prevents wasted attempts; the swap of the head alone orders the
/// commits. Without contention, the queue is empty and nobody takes the lock. Not thread-safe.
class CommitQueue {
public:
    /// Queues with different values of `key_prefix` are independent. `check_cancellation` ends a wait by throwing.
    explicit CommitQueue(
        Catalog& catalog, std::string key_prefix = "commit_queue/", std::function<void()> check_cancellation = [] {})
        : catalog_(catalog), key_prefix_(std::move(key_prefix)), check_cancellation_(std::move(check_cancellation)) {}

    /// Returns true if any coordinator holds the lock or waits for it.
    bool IsContended();

    /// Acquires the lock if another coordinator holds it or waits for it.
    void AcquireLockIfContended();
    /// Also returns if the head has not changed for `stall_timeout` per coordinator ahead, so that a stalled holder
    /// blocks nobody.
    void AcquireLock(std::chrono::milliseconds stall_timeout = std::chrono::seconds(5));
    void ReleaseLock() { lease_.reset(); }

private:
    /// Returns the number of coordinators ahead of this one, or 0 if its lease has ended.
    int64_t ReadPosition();

    Catalog& catalog_;
    std::string key_prefix_;
    std::function<void()> check_cancellation_;
    std::unique_ptr<RenewedLease> lease_;
};

}  // namespace splitplan
