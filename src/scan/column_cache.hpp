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
    DecoderRunner run_decoder;  ///< If set, it runs the steps of a load that can allocate much memory.
    /// Precedes each download of PrefetchColumn, which is skipped if it returns false.
    std::function<bool()> wait_for_idle_time = [] { return true; };
};

/// Holds either `column` or `file`.
struct CachedColumn {
    std::shared_ptr<const EncodedColumn> column;  ///< The complete column.
    std::shared_ptr<const ImageFile> file;        ///< Its head, and the file with its pages.
    uint64_t memory_bytes = column ? column->GetMemoryBytes() : file->GetMemoryBytes();

    [[nodiscard]] uint64_t GetMemoryBytes() const { return memory_bytes; }
};

/// Returns the type of the values of the cached column.
duckdb::LogicalType GetImageType(const ColumnChunkId& chunk_id);

/// Memory holds the complete columns that save the most reads per byte, and the heads of others. See
/// journal/page-cache.md and journal/direct-reads.md.
///
/// Loads run on the cache's own threads, so cancelling a task never fails another task that waits for the same column.
/// Thread-safe.
class ColumnCache {
public:
    using ColumnFuture = MemoryCache<CachedColumn>::Future;
    using PrioritySource = std::function<LoadPriority()>;

    ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options);

    /// The key of a chunk combines two parts, which a scan computes once per segment and once per column.
    static constexpr int kSegmentTagBitCount = 40;
    static CacheKey MakeSegmentKey(const proto::Segment& segment) { return CacheKey::HashName(segment.object_key()); }
    /// Ignores `chunk_id.row_group_index`.
    static CacheKey MakeColumnKey(const ColumnChunkId& chunk_id);
    static CacheKey CombineKeys(CacheKey segment_key, uint32_t row_group_index, CacheKey column_key) {
        return {.high = segment_key.high ^ (column_key.high >> kSegmentTagBitCount),
                .low = segment_key.low + column_key.low + row_group_index};
    }
    /// Is equal for the key of a segment and those of its columns.
    static uint64_t GetSegmentTag(CacheKey key) { return key.high >> (64 - kSegmentTagBitCount); }
    static CacheKey MakeKey(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
        return CombineKeys(MakeSegmentKey(segment), chunk_id.row_group_index, MakeColumnKey(chunk_id));
    }

    // These return the result of RequestColumn or RequestColumnOrFile if it is in memory, and otherwise nullptr.
    std::shared_ptr<const CachedColumn> FindColumn(CacheKey key) {
        return columns_.FindValue(key, /*counts_hit=*/true);
    }
    std::shared_ptr<const CachedColumn> FindColumnOrFile(CacheKey key);

    /// Requests the complete column, and returns without waiting. The future throws CORRUPT_OBJECT and the errors of
    /// ObjectStore and `run_decoder`. It yields a file only if it shares the load of a large column with a call of
    /// RequestColumnOrFile. `get_priority`, if set, is called unless the result is in memory.
    ColumnFuture RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id,
                               const PrioritySource& get_priority = {});
    /// Like RequestColumn, but the result can be a file. `key` is the result of MakeKey. Call RecordUse afterwards.
    ColumnFuture RequestColumnOrFile(CacheKey key, const proto::Segment& segment, const ColumnChunkId& chunk_id,
                                     const PrioritySource& get_priority = {});
    /// Counts a scan that needed `used_share` of the column. Returns true if `used_form` is a file for which
    /// LoadIntoMemory pays off.
    [[nodiscard]] bool RecordUse(CacheKey key, const CachedColumn& used_form, double used_share);
    /// Starts to load the complete column, at a low priority.
    void LoadIntoMemory(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    /// Queues `read`, which reads pages of files in the given mode. RequestColumn repairs a damaged file.
    std::future<void> SubmitDiskRead(std::function<void(ReadMode)> read, const PrioritySource& get_priority);
    /// Stores the column in the disk cache, unless that could evict one in use, and waits for it. A spare copy is
    /// stored only while the CPU and the loader threads have idle time.
    void PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id, bool is_spare_copy = true);
    /// Returns true if the disk cache holds the secondary index `index_id`. Otherwise, it can start to build the index.
    bool PrepareSecondaryIndex(const proto::Segment& segment, const ColumnChunkId& index_id);
    /// See DiskCache::ReleaseSpace.
    [[nodiscard]] std::shared_ptr<void> ReleaseDiskSpace() { return disk_cache_.ReleaseSpace(); }
    DiskCache& GetDiskCache() { return disk_cache_; }
    [[nodiscard]] uint64_t GetDiskBytes() { return disk_cache_.GetByteCount(); }
    [[nodiscard]] bool IsThrashing() const { return disk_cache_.IsThrashing(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return columns_.GetResidentBytes() + blocks_.GetResidentBytes(); }
    /// Evicts columns, and admits none, beyond `byte_count` or `memory_capacity_bytes` of GetMemoryBytes.
    void LimitMemory(uint64_t byte_count);
    /// Returns the size of the columns that one task can hold before it uses them.
    [[nodiscard]] uint64_t GetTaskShareBytes() const;

private:
    /// The results that a request accepts.
    enum class RequestedForm : uint8_t { kColumn, kColumnOrFile, kHead };

    struct ColumnLoad {
        CacheKey key;
        proto::Segment segment;
        ColumnChunkId chunk_id;
        RequestedForm form = RequestedForm::kColumn;

        /// Returns the key in `columns_` and in the queues.
        [[nodiscard]] CacheKey GetEntryKey() const;
    };

    /// `access_weight` is passed to EvictionPolicy::RecordAccess.
    ColumnFuture RequestEntry(CacheKey key, const proto::Segment& segment, const ColumnChunkId& chunk_id,
                              RequestedForm form, double access_weight, const PrioritySource& get_priority);
    [[nodiscard]] ReadMode ChooseReadMode();
    void SubmitDiskLoad(const ColumnLoad& load, const LoadPriority& priority);
    /// Returns false after a miss.
    bool TryLoadFromDisk(const ColumnLoad& load);
    void SubmitStoreLoad(const ColumnLoad& load, const LoadPriority& priority);
    std::shared_ptr<const CachedColumn> LoadFromStore(const ColumnLoad& load);
    std::shared_ptr<const CachedColumn> MakeCompleteColumn(const ColumnChunkId& chunk_id, ColumnImage image) const;
    /// Also stores the image in the disk cache.
    ColumnImage TranscodeColumn(const ColumnLoad& load);
    ColumnImage DownloadColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id);
    /// Reads the indexed column from disk if possible.
    ColumnImage BuildIndexImage(const proto::Segment& segment, const ColumnChunkId& index_id);

    ObjectStore& object_store_;
    std::function<bool()> wait_for_idle_time_;
    uint64_t max_buffered_disk_bytes_;
    uint64_t column_capacity_bytes_;
    /// Separate, so that a read from disk never waits for the object store.
    LoadMemory store_load_memory_;
    LoadMemory disk_load_memory_;
    SegmentReader segment_reader_;
    MemoryCache<SegmentBlock> blocks_;
    MemoryCache<CachedColumn> columns_;
    DiskCache disk_cache_;
    /// Separate, so that a read from disk never waits for the object store or a decoder.
    SharedOutage store_outage_;  ///< Of `store_loads_`.
    LoadQueue store_loads_;
    LoadQueue disk_loads_;
    LoadQueue index_builds_;
};

}  // namespace splitplan
