// A worker's cache of segment columns, in memory and on disk, loaded on demand.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <thread>

#include "object_store/object_store.hpp"
#include "scan/disk_cache.hpp"
#include "scan/encoded_column.hpp"
#include "scan/segment_reader.hpp"

namespace splitplan {

struct ColumnCacheOptions {
    std::filesystem::path directory;
    uint64_t memory_capacity_bytes = 0;
    uint64_t disk_capacity_bytes = 0;
    uint32_t thread_count = 1;  ///< The number of columns that are decoded at a time.
};

/// Loads run on the cache's own threads, so cancelling a task never fails another task that waits for the same column.
/// Thread-safe.
class ColumnCache {
public:
    using ColumnFuture = MemoryCache<EncodedColumn>::Future;

    ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options);

    /// Returns without waiting. The future throws CORRUPT_OBJECT and the errors of ObjectStore.
    ColumnFuture RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    /// Stores the column in the disk cache, on the calling thread, unless that could evict another.
    void PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    [[nodiscard]] uint64_t GetMemoryBytes() const { return columns_.GetResidentBytes() + blocks_.GetResidentBytes(); }

private:
    void RunLoader(const std::stop_token& stop_token);
    std::shared_ptr<const EncodedColumn> LoadColumn(const std::string& key, const proto::Segment& segment,
                                                    const ColumnChunkId& chunk_id);

    ObjectStore& object_store_;
    SegmentReader segment_reader_;
    MemoryCache<SegmentBlock> blocks_;
    MemoryCache<EncodedColumn> columns_;
    DiskCache disk_cache_;
    std::mutex mutex_;
    std::condition_variable_any load_queued_;
    std::deque<std::function<void()>> queued_loads_;
    std::vector<std::jthread> loaders_;
};

}  // namespace splitplan
