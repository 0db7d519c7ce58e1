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
    explicit CommitQueue(Catalog& catalog) : catalog_(catalog) {}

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
    std::unique_ptr<RenewedLease> lease_;
};

}  // namespace splitplan
