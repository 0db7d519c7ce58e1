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

/// Holds one of the two.
struct CachedColumn {
    std::shared_ptr<const EncodedColumn> column;  ///< The complete column.
    std::shared_ptr<const ImageFile> file;        ///< Its head, and the file with its pages.

    [[nodiscard]] uint64_t GetMemoryBytes() const { return column ? column->GetMemoryBytes() : file->GetMemoryBytes(); }
};

/// Returns the type of the values of the cached column.
duckdb::LogicalType GetImageType(const ColumnChunkId& chunk_id);

/// Memory holds the complete columns that save the most reads per byte, and the heads of others. The kernel's page
/// cache holds the pages that have been read from those. See journal/page-cache.md.
///
/// Loads run on the cache's own threads, so cancelling a task never fails another task that waits for the same column.
/// Thread-safe.
class ColumnCache {
public:
    using ColumnFuture = MemoryCache<CachedColumn>::Future;
    using PrioritySource = std::function<LoadPriority()>;

    ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options);

    static std::string MakeKey(const proto::Segment& segment, const ColumnChunkId& chunk_id);

    /// Requests the complete column, and returns without waiting. The future throws CORRUPT_OBJECT and the errors of
    /// ObjectStore. `get_priority`, if set, is called unless the result is in memory.
    ColumnFuture RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id,
                               const PrioritySource& get_priority = {});
    /// Like RequestColumn, but the result can be a file. `key` is the result of MakeKey. Call RecordUse afterwards.
    ColumnFuture RequestColumnOrFile(const std::string& key, const proto::Segment& segment,
                                     const ColumnChunkId& chunk_id, const PrioritySource& get_priority = {});
    /// Counts a scan that needed `used_share` of the column. If `used_form` is a file, this can start to load it.
    void RecordUse(const std::string& key, const proto::Segment& segment, const ColumnChunkId& chunk_id,
                   const CachedColumn& used_form, double used_share);
    /// Queues ImageFile::TryReadPages. If that fails, RequestColumn repairs the file.
    std::future<bool> ReadPages(std::shared_ptr<const ImageFile> file, std::vector<PageRange> ranges,
                                std::shared_ptr<char> image, const PrioritySource& get_priority);
    /// Stores the column in the disk cache, at a low priority, unless that could evict one in use. Waits for it.
    void PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    /// Returns true if the disk cache holds the secondary index `index_id`. Otherwise, it can start to build the index.
    bool PrepareSecondaryIndex(const proto::Segment& segment, const ColumnChunkId& index_id);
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
        bool is_for_head = false;

        /// Returns the key in `columns_` and in the queues.
        [[nodiscard]] std::string GetEntryKey() const;
    };

    /// `access_weight` is passed to EvictionPolicy::RecordAccess.
    ColumnFuture RequestEntry(const std::string& key, const proto::Segment& segment, const ColumnChunkId& chunk_id,
                              bool is_for_head, double access_weight, const PrioritySource& get_priority);
    void SubmitDiskLoad(const ColumnLoad& load, LoadPriority priority);
    /// Returns false after a miss.
    bool TryLoadFromDisk(const ColumnLoad& load);
    void SubmitStoreLoad(const ColumnLoad& load, LoadPriority priority);
    /// Also stores the image in the disk cache.
    ColumnImage TranscodeColumn(const ColumnLoad& load);
    ColumnImage DownloadColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    /// Reads the indexed column from disk if possible.
    ColumnImage BuildIndexImage(const proto::Segment& segment, const ColumnChunkId& index_id);

    ObjectStore& object_store_;
    SegmentReader segment_reader_;
    MemoryCache<SegmentBlock> blocks_;
    MemoryCache<CachedColumn> columns_;
    DiskCache disk_cache_;
    /// Separate, so that a read from disk never waits for the object store or a decoder.
    LoadQueue store_loads_;
    LoadQueue disk_loads_;
    LoadQueue index_builds_;
};

}  // namespace splitplan
