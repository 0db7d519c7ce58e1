// One task's use of one column of a row group.
#pragma once

#include "scan/build_scheduler.hpp"
#include "scan/column_cache.hpp"

namespace splitplan {

/// How a task waits for the cache.
struct CacheClient {
    ColumnCache& cache;
    BuildScheduler scheduler;
    ColumnCache::PrioritySource get_priority;  ///< Optional.

    /// Holds no CPU slot while it waits.
    template <typename Future>
    decltype(auto) AwaitResult(Future& future) const {
        constexpr std::chrono::milliseconds kCancellationCheckInterval{100};
        while (!IsReady(future)) {
            scheduler.run_blocking([&] { future.wait_for(kCancellationCheckInterval); });
            scheduler.yield_cpu();
        }
        return future.get();
    }
};

/// `client` and `segment` must outlive it, and it must outlive the reads of its view. Not thread-safe.
class ColumnRequest {
public:
    /// Does not wait.
    ColumnRequest(const CacheClient& client, const proto::Segment& segment, ColumnChunkId chunk_id);
    ColumnRequest(const ColumnRequest&) = delete;
    ColumnRequest& operator=(const ColumnRequest&) = delete;

    [[nodiscard]] bool IsHit() const { return IsReady(future_); }
    /// Waits for the column or its head. Every call returns the same view. Its reads of a missing or damaged page wait
    /// for the object store, and throw its errors.
    const std::shared_ptr<const EncodedColumn>& AwaitView(const ScanPosition& position);
    /// Reports the share of the column that the view has needed to the cache, and releases the view.
    void FinishUse();

private:
    void ReadPages(std::span<const PageRange> ranges, const std::shared_ptr<char>& image);

    const CacheClient& client_;
    const proto::Segment& segment_;
    ColumnChunkId chunk_id_;
    std::string key_;
    ColumnCache::ColumnFuture future_;
    ColumnCache::ColumnFuture replacement_;  ///< The complete column, after a read from the file has failed.
    std::shared_ptr<const EncodedColumn> view_;
};

}  // namespace splitplan
