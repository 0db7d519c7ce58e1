// Limits the disk space that one query uses on a worker.
#pragma once

#include "worker/worker_resources.hpp"

namespace splitplan {

/// One task's part of its query's disk usage. A query can hold `max_query_disk_bytes`, and at most seven times the
/// space that remains, so any number of queries leave room for another. Not thread-safe.
class DiskReservation {
public:
    DiskReservation(WorkerResources& worker, QueryUsage& query) : worker_(worker), query_(query) {}
    DiskReservation(const DiskReservation&) = delete;
    DiskReservation& operator=(const DiskReservation&) = delete;
    ~DiskReservation() { query_.disk_bytes -= used_bytes_; }

    /// Records the size of the task's files, of which `unwritten_bytes` are not on the disk yet. Throws LIMIT_EXCEEDED,
    /// which is not retried, or OVERLOADED if a far larger query holds the space.
    void UpdateUsage(uint64_t used_bytes, uint64_t unwritten_bytes = 0);
    /// For a write that found the disk full. Throws LIMIT_EXCEEDED if the query is large enough to be the cause.
    void CheckFullDisk() const;

private:
    void CheckFreeSpace(uint64_t free_bytes, uint64_t capacity_bytes) const;

    WorkerResources& worker_;
    QueryUsage& query_;
    uint64_t used_bytes_ = 0;
};

}  // namespace splitplan
