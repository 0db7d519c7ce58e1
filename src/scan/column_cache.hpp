// A worker's cache of segment columns, in memory and on disk, loaded on demand.
#pragma once

#include <cstdint>
#include <filesystem>

#include "object_store/object_store.hpp"
#include "scan/disk_cache.hpp"
#include "scan/encoded_column.hpp"
#include "scan/load_queue.hpp"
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

    /// Returns without waiting. The future throws CORRUPT_OBJECT and the errors of ObjectStore. `get_priority`, if
    /// set, is called unless the column is in memory.
    ColumnFuture RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id,
                               const std::function<LoadPriority()>& get_priority = {});
    /// Stores the column in the disk cache, at a low priority, unless that could evict another. Waits for the load.
    void PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    /// See DiskCache::ReleaseSpace.
    [[nodiscard]] std::shared_ptr<void> ReleaseDiskSpace() { return disk_cache_.ReleaseSpace(); }
    [[nodiscard]] uint64_t GetDiskBytes() { return disk_cache_.GetByteCount(); }
    [[nodiscard]] bool IsThrashing() const { return disk_cache_.IsThrashing(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return columns_.GetResidentBytes() + blocks_.GetResidentBytes(); }

private:
    struct ColumnLoad {
        std::string key;
        proto::Segment segment;
        ColumnChunkId chunk_id;
    };

    void SubmitDiskLoad(const ColumnLoad& load, LoadPriority priority);
    void SubmitStoreLoad(const ColumnLoad& load, LoadPriority priority);
    /// Also stores the image in the disk cache.
    ColumnImage TranscodeColumn(const ColumnLoad& load);

    ObjectStore& object_store_;
    SegmentReader segment_reader_;
    MemoryCache<SegmentBlock> blocks_;
    MemoryCache<EncodedColumn> columns_;
    DiskCache disk_cache_;
    /// Separate, so that a read from disk never waits for the object store or a decoder.
    LoadQueue store_loads_;
    LoadQueue disk_loads_;
};

}  // namespace splitplan
