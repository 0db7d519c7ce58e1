// One task's waits for the column cache, and its batches of page reads.
#pragma once

#include "scan/build_scheduler.hpp"
#include "scan/column_cache.hpp"

namespace splitplan {

/// A wait costs as much CPU time as ten reads, so it collects the reads of many columns and row groups into one
/// submission. Not thread-safe.
class CacheClient {
public:
    static constexpr uint32_t kMaxReadPageCount = 256;

    struct ReadBatch;
    /// A batch that no PageRead refers to any more is dropped from the queue.
    struct PageRead {
        PageRange range;
        std::shared_ptr<ReadBatch> batch;
        size_t read_index = 0;
    };

    /// `get_priority` is optional.
    CacheClient(ColumnCache& cache, BuildScheduler scheduler, ColumnCache::PrioritySource get_priority)
        : cache_(cache), scheduler_(std::move(scheduler)), get_priority_(std::move(get_priority)) {}

    [[nodiscard]] ColumnCache& GetCache() const { return cache_; }
    [[nodiscard]] const ColumnCache::PrioritySource& GetPrioritySource() const { return get_priority_; }

    /// Holds no CPU slot while it waits.
    template <typename Future>
    decltype(auto) AwaitResult(Future& future) const {
        constexpr std::chrono::milliseconds kCancellationCheckInterval{100};
        while (!IsReady(future)) {
            scheduler_.run_blocking([&] { future.wait_for(kCancellationCheckInterval); });
            scheduler_.yield_cpu();
        }
        return future.get();
    }

    /// Adds `range`, of at most kMaxReadPageCount pages, to the open batch.
    PageRead AddRead(const std::shared_ptr<const ImageFile>& file, PageRange range);
    /// Queues the open batch at the task's priority. Does not wait.
    void SubmitReads();
    /// Returns the unverified pages, which live as long as `read`, or nullptr if they could not be read.
    const char* AwaitPages(const PageRead& read);

private:
    ColumnCache& cache_;
    BuildScheduler scheduler_;
    ColumnCache::PrioritySource get_priority_;
    std::shared_ptr<ReadBatch> open_batch_;
};

}  // namespace splitplan
