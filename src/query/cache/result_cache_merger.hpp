// Merges the task outputs of a partial-result cache entry, so that a repeated query reads few of them.
#pragma once

#include <deque>

#include "base/periodic_task.hpp"
#include "query/cache/result_cache.hpp"
#include "scheduler/worker_pool.hpp"

namespace splitplan {

/// Runs one merge at a time, in the background, on a worker. A merge that is dropped or fails leaves its entry as it
/// was. Thread-safe.
class ResultCacheMerger {
public:
    ResultCacheMerger(ResultCache& cache, WorkerPool& worker_pool);

    /// `request` has no tasks. Its stage merges outputs of the stage that `fingerprint` identifies.
    void RequestMerge(const std::string& fingerprint, proto::RunTasksRequest request);

private:
    void RunNextMerge();
    void MergeEntry(const std::string& fingerprint, proto::RunTasksRequest& request);

    ResultCache& cache_;
    WorkerPool& worker_pool_;
    std::mutex mutex_;
    std::deque<std::pair<std::string, proto::RunTasksRequest>> requests_;  ///< With their fingerprints.
    PeriodicTask merge_task_;
};

}  // namespace splitplan
