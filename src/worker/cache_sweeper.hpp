// Deletes the cached columns of segments that garbage collection has deleted, so that erased rows leave every disk.
#pragma once

#include "base/periodic_task.hpp"
#include "object_store/object_store.hpp"
#include "scan/disk_cache.hpp"

namespace splitplan {

/// Compares the cache with a listing of the bucket, so it also finds the deletions that happened while the worker was
/// down. A stale listing costs only downloads. Thread-safe.
class CacheSweeper {
public:
    CacheSweeper(ObjectStore& object_store, DiskCache& cache);

private:
    void SweepCache();

    ObjectStore& object_store_;
    DiskCache& cache_;
    std::chrono::steady_clock::time_point next_sweep_time_;
    PeriodicTask task_;
};

}  // namespace splitplan
