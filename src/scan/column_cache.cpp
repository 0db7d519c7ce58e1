#include "scan/column_cache.hpp"

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/common/types/type_map.hpp>

#include "base/digest.hpp"
#include "base/error.hpp"
#include "scan/secondary_index.hpp"

namespace splitplan {
namespace {

/// Loader threads mostly wait for the object store, so there are more of them than decoders.
constexpr uint32_t kMinLoaderCount = 8;
constexpr uint32_t kLoadersPerDecoder = 4;
/// The query that happens to fill the cache pays only a part. One that reads far more than it keeps still falls behind.
constexpr uint32_t kQueriesPerFill = 4;
constexpr std::chrono::seconds kIdleLoaderTimeout{1};
constexpr uint32_t kMinDiskReaderCount = 4;
constexpr uint32_t kDiskReadersPerDecoder = 2;
constexpr uint32_t kDecodersPerIndexBuilder = 8;
/// Later lookups queue the other builds.
constexpr size_t kMaxQueuedIndexCount = 4096;
/// Gives index builds a third of a task thread's CPU share, as compaction has.
constexpr int kIndexBuildNiceValue = 5;
/// A smaller file is read whole, which costs about as much as reading its head and one range.
constexpr uint64_t kMinPagedFileBytes = 2 * kMaxHeadSectionBytes;
/// The share of a column that a request counts as, before RecordUse reports the real one.
constexpr double kRequestWeight = 1.0 / 64;
/// Files of up to this size fit in the memory cache and the kernel's page cache, so buffered reads avoid the disk.
constexpr uint64_t kMaxBufferedDiskBytesPerMemoryByte = 2;
constexpr uint64_t kTaskShareDivisor = 16;

uint64_t GetBlockCacheBytes(const ColumnCacheOptions& options) {
    return std::min<uint64_t>(options.memory_capacity_bytes / 32, 64 << 20);
}

uint64_t GetFooterCacheBytes(const ColumnCacheOptions& options) { return options.memory_capacity_bytes / 128; }

/// A decoder holds a compressed and an uncompressed page, each in a buffer whose size is a power of 2.
uint64_t GetPageBufferBytes(const ColumnCacheOptions& options) {
    return std::min(options.memory_capacity_bytes / 4, options.thread_count * (uint64_t{48} << 20));
}

/// Remembers its results, because constructing a serializer costs more than the rest of a cache hit.
const std::string& SerializeType(const duckdb::LogicalType& type) {
    thread_local duckdb::type_map_t<std::string> serialized_types;
    std::string& bytes = serialized_types[type];
    if (bytes.empty()) {
        duckdb::MemoryStream stream;
        duckdb::BinarySerializer::Serialize(type, stream);
        bytes.assign(duckdb::const_char_ptr_cast(stream.GetData()), stream.GetPosition());
    }
    return bytes;
}

CacheKey MakeEntryKey(CacheKey key, bool is_for_head) {
    return {.high = is_for_head ? ~key.high : key.high, .low = key.low};
}

}  // namespace

duckdb::LogicalType GetImageType(const ColumnChunkId& chunk_id) {
    return chunk_id.is_secondary_index ? kSecondaryIndexType : chunk_id.type;
}

CacheKey ColumnCache::MakeColumnKey(const ColumnChunkId& chunk_id) {
    // Users choose the type, so this hash must be cryptographic.
    const std::string digest =
        ComputeDigest(absl::StrCat(chunk_id.is_secondary_index ? "index:" : "", kColumnImageVersion, ":",
                                   chunk_id.column_id, ":", SerializeType(chunk_id.type)));
    return duckdb::Load<CacheKey>(duckdb::const_data_ptr_cast(digest.data()));
}

CacheKey ColumnCache::ColumnLoad::GetEntryKey() const { return MakeEntryKey(key, form == RequestedForm::kHead); }

ColumnCache::ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options)
    : object_store_(object_store),
      wait_for_idle_time_(options.wait_for_idle_time),
      max_buffered_disk_bytes_(kMaxBufferedDiskBytesPerMemoryByte * options.memory_capacity_bytes),
      column_capacity_bytes_(options.memory_capacity_bytes - GetBlockCacheBytes(options) -
                             GetFooterCacheBytes(options)),
      store_load_memory_(options.memory_capacity_bytes / 2, options.run_decoder),
      disk_load_memory_(options.memory_capacity_bytes / 4, options.run_decoder),
      segment_reader_(options.thread_count, GetPageBufferBytes(options), GetFooterCacheBytes(options)),
      blocks_(GetBlockCacheBytes(options), EvictionOrder::kLeastRecent),
      columns_(column_capacity_bytes_),
      disk_cache_(options.directory, options.disk_capacity_bytes, options.thread_count),
      store_loads_({.thread_count = std::max(kMinLoaderCount, kLoadersPerDecoder * options.thread_count),
                    .slot_count = options.thread_count,
                    .unreported_cost = &LoadAccount::unreported_store_microseconds,
                    .charge_divisor = kQueriesPerFill}),
      disk_loads_({.thread_count = std::max(kMinDiskReaderCount, kDiskReadersPerDecoder * options.thread_count),
                   .slot_count = options.thread_count}),
      index_builds_({.thread_count = 1 + (options.thread_count / kDecodersPerIndexBuilder)}) {}

ColumnCache::ColumnFuture ColumnCache::RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id,
                                                     const PrioritySource& get_priority) {
    return RequestEntry(MakeKey(segment, chunk_id), segment, chunk_id, RequestedForm::kColumn, /*access_weight=*/1,
                        get_priority);
}

std::shared_ptr<const CachedColumn> ColumnCache::FindColumnOrFile(CacheKey key) {
    if (auto column = columns_.FindValue(key)) {
        return column;
    }
    if (disk_cache_.GetFileBytes(key) < kMinPagedFileBytes) {
        return nullptr;
    }
    auto head = columns_.FindValue(MakeEntryKey(key, /*is_for_head=*/true), /*counts_hit=*/true);
    if (head) {
        disk_cache_.RecordAccess(key);
    }
    return head;
}

ColumnCache::ColumnFuture ColumnCache::RequestColumnOrFile(CacheKey key, const proto::Segment& segment,
                                                           const ColumnChunkId& chunk_id,
                                                           const PrioritySource& get_priority) {
    const bool is_for_head = !chunk_id.type.IsNested() && disk_cache_.GetFileBytes(key) >= kMinPagedFileBytes;
    if (is_for_head) {
        disk_cache_.RecordAccess(key);
    }
    return RequestEntry(key, segment, chunk_id, is_for_head ? RequestedForm::kHead : RequestedForm::kColumnOrFile,
                        is_for_head ? 1 : kRequestWeight, get_priority);
}

ColumnCache::ColumnFuture ColumnCache::RequestEntry(CacheKey key, const proto::Segment& segment,
                                                    const ColumnChunkId& chunk_id, RequestedForm form,
                                                    double access_weight, const PrioritySource& get_priority) {
    const bool is_for_head = form == RequestedForm::kHead;
    const CacheKey entry_key = MakeEntryKey(key, is_for_head);
    const auto lookup = columns_.LookUpValue(entry_key, access_weight);
    if (IsReady(lookup.value)) {
        return lookup.value;
    }
    const LoadPriority priority = get_priority ? get_priority() : LoadPriority();
    if (!lookup.is_miss) {
        disk_loads_.RaisePriority(entry_key, priority);
        store_loads_.RaisePriority(entry_key, priority);
        return lookup.value;
    }
    const ColumnLoad load{.key = key, .segment = segment, .chunk_id = chunk_id, .form = form};
    if (!is_for_head) {
        disk_cache_.RecordAccess(key);
    }
    if (disk_cache_.GetFileBytes(key) > 0) {
        SubmitDiskLoad(load, priority);
    } else {
        SubmitStoreLoad(load, priority);
    }
    return lookup.value;
}

bool ColumnCache::RecordUse(CacheKey key, const CachedColumn& used_form, double used_share) {
    columns_.RecordAccess(key, used_share);
    return used_form.file && columns_.IsWorthLoading(key, used_form.file->GetImageBytes());
}

void ColumnCache::LoadIntoMemory(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    RequestEntry(MakeKey(segment, chunk_id), segment, chunk_id, RequestedForm::kColumn, kRequestWeight, {});
}

void ColumnCache::LimitMemory(uint64_t byte_count) {
    columns_.SetCapacity(
        std::min(column_capacity_bytes_, byte_count - std::min(byte_count, blocks_.GetResidentBytes())));
}

uint64_t ColumnCache::GetTaskShareBytes() const {
    return std::max(kMinLargeLoadBytes, column_capacity_bytes_ / kTaskShareDivisor);
}

ReadMode ColumnCache::ChooseReadMode() {
    return disk_cache_.GetByteCount() <= max_buffered_disk_bytes_ ? ReadMode::kBuffered : ReadMode::kDirect;
}

std::future<void> ColumnCache::SubmitDiskRead(std::function<void(ReadMode)> read, const PrioritySource& get_priority) {
    const auto task = std::make_shared<std::packaged_task<void(ReadMode)>>(std::move(read));
    auto completion = task->get_future();
    disk_loads_.SubmitLoad({}, get_priority ? get_priority() : LoadPriority(),
                           [this, task](const LoadPriority&) { (*task)(ChooseReadMode()); });
    return completion;
}

void ColumnCache::PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id, bool is_spare_copy) {
    const CacheKey key = MakeKey(segment, chunk_id);
    // On cold caches the CPU slots are free, because the tasks wait for loads.
    if (!disk_cache_.ShouldPrefetchImage(key) ||
        (is_spare_copy && (!wait_for_idle_time_() || !store_loads_.WaitUntilIdle(kIdleLoaderTimeout)))) {
        return;
    }
    const auto prefetch = std::make_shared<std::packaged_task<void()>>([&] {
        if (disk_cache_.ShouldPrefetchImage(key)) {  // A query can have loaded it meanwhile.
            TranscodeColumn({.key = key, .segment = segment, .chunk_id = chunk_id});
        }
    });
    auto completion = prefetch->get_future();
    store_loads_.SubmitLoad({}, {}, [prefetch](const LoadPriority&) { (*prefetch)(); });
    completion.get();
}

bool ColumnCache::PrepareSecondaryIndex(const proto::Segment& segment, const ColumnChunkId& index_id) {
    const CacheKey key = MakeKey(segment, index_id);
    if (disk_cache_.GetFileBytes(key) > 0) {
        return true;
    }
    if (index_builds_.GetQueuedCount() < kMaxQueuedIndexCount) {
        const ColumnLoad load{.key = key, .segment = segment, .chunk_id = index_id};
        index_builds_.SubmitLoad({}, {}, [this, load](const LoadPriority&) {
            setpriority(PRIO_PROCESS, gettid(), kIndexBuildNiceValue);
            try {
                if (disk_cache_.ShouldPrefetchImage(load.key)) {
                    TranscodeColumn(load);
                }
            } catch (const std::exception& error) {
                spdlog::warn("Cannot build a secondary index of object_key={}: {}", load.segment.object_key(),
                             error.what());
            }
        });
    }
    return false;
}

void ColumnCache::SubmitDiskLoad(const ColumnLoad& load, const LoadPriority& priority) {
    disk_loads_.SubmitLoad(load.GetEntryKey(), priority, [this, load](const LoadPriority& final_priority) {
        if (!TryLoadFromDisk(load)) {
            SubmitStoreLoad(load, final_priority);
        }
    });
}

bool ColumnCache::TryLoadFromDisk(const ColumnLoad& load) {
    std::optional<ImageFile> file = disk_cache_.OpenImage(load.key);
    if (file && load.form == RequestedForm::kHead) {
        columns_.LoadValue(load.GetEntryKey(), [&] {
            return std::make_shared<CachedColumn>(CachedColumn{.file = std::make_shared<ImageFile>(std::move(*file))});
        });
        return true;
    }
    const auto reservation = disk_load_memory_.ReserveBytes(file ? file->GetImageBytes() : 0);
    std::optional<ColumnImage> image;
    try {
        image = disk_load_memory_.RunDecoder(reservation != nullptr,
                                             [&] { return file ? file->ReadImage(ChooseReadMode()) : std::nullopt; });
    } catch (const Error&) {
        columns_.LoadValue(load.key, []() -> std::shared_ptr<const CachedColumn> { throw; });
        return true;
    }
    if (!file || !image) {
        spdlog::warn("The cache file for column_id={} of object_key={} is missing or corrupt; reading the object store",
                     load.chunk_id.column_id, load.segment.object_key());
        return false;
    }
    columns_.LoadValue(load.key, [&] { return MakeCompleteColumn(load.chunk_id, std::move(*image)); });
    if (columns_.FindValue(load.key)) {
        file->DropCachedPages();
    }
    return true;
}

void ColumnCache::SubmitStoreLoad(const ColumnLoad& load, const LoadPriority& priority) {
    store_loads_.SubmitLoad(load.GetEntryKey(), priority,
                            [this, load, arrival_time = SharedOutage::Clock::now()](const LoadPriority&) {
                                const auto load_column = [&] {
                                    store_outage_.ThrowFailureSince(arrival_time);
                                    std::shared_ptr<const CachedColumn> column;
                                    store_outage_.RunOperation([&] { column = LoadFromStore(load); });
                                    return column;
                                };
                                columns_.LoadValue(load.GetEntryKey(), load_column, [&](const CachedColumn& result) {
                                    return load.form != RequestedForm::kHead && result.column != nullptr;
                                });
                            });
}

std::shared_ptr<const CachedColumn> ColumnCache::LoadFromStore(const ColumnLoad& load) {
    ColumnImage image = TranscodeColumn(load);
    // A task holds its results even if the cache does not admit them, whereas the pages of a file count as its memory.
    if (load.form != RequestedForm::kColumn && !load.chunk_id.type.IsNested() && image.size() > GetTaskShareBytes() &&
        disk_cache_.GetFileBytes(load.key) > 0) {
        if (std::optional<ImageFile> file = disk_cache_.OpenImage(load.key)) {
            return std::make_shared<CachedColumn>(CachedColumn{.file = std::make_shared<ImageFile>(std::move(*file))});
        }
    }
    return MakeCompleteColumn(load.chunk_id, std::move(image));
}

std::shared_ptr<const CachedColumn> ColumnCache::MakeCompleteColumn(const ColumnChunkId& chunk_id,
                                                                    ColumnImage image) const {
    return store_load_memory_.RunDecoder(chunk_id.type.IsNested(), [&] {
        return std::make_shared<CachedColumn>(
            CachedColumn{.column = std::make_shared<EncodedColumn>(GetImageType(chunk_id), std::move(image))});
    });
}

ColumnImage ColumnCache::DownloadColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    SegmentFile file(object_store_, blocks_, segment);
    return segment_reader_.ReadColumn(file, chunk_id, store_load_memory_);
}

ColumnImage ColumnCache::BuildIndexImage(const proto::Segment& segment, const ColumnChunkId& index_id) {
    ColumnChunkId chunk_id = index_id;
    chunk_id.is_secondary_index = false;
    const std::optional<ImageFile> file = disk_cache_.OpenImage(MakeKey(segment, chunk_id));
    std::optional<ColumnImage> image =
        disk_load_memory_.RunDecoder(true, [&] { return file ? file->ReadImage(ChooseReadMode()) : std::nullopt; });
    const EncodedColumn column(chunk_id.type, image ? std::move(*image) : DownloadColumn(segment, chunk_id));
    return BuildSecondaryIndex(column);
}

ColumnImage ColumnCache::TranscodeColumn(const ColumnLoad& load) {
    ColumnImage image = load.chunk_id.is_secondary_index ? BuildIndexImage(load.segment, load.chunk_id)
                                                         : DownloadColumn(load.segment, load.chunk_id);
    disk_cache_.WriteImage(load.key, image, ReadImageHeader(image).head_bytes);
    columns_.RemoveValue(MakeEntryKey(load.key, /*is_for_head=*/true));
    return image;
}

}  // namespace splitplan
