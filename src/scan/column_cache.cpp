#include "scan/column_cache.hpp"

#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/common/types/type_map.hpp>

#include <format>

namespace splitplan {
namespace {

/// Loader threads mostly wait for the object store, so there are more of them than decoders.
constexpr uint32_t kMinLoaderCount = 8;
constexpr uint32_t kLoadersPerDecoder = 4;
constexpr uint32_t kMinDiskReaderCount = 4;
constexpr double kPrefetchDelayFactor = 100;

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

std::string MakeColumnKey(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    const std::string& type = SerializeType(chunk_id.type);
    return std::format("{}:{}:{}:{}:{}:{}", kColumnImageVersion, chunk_id.row_group_index, chunk_id.column_id,
                       type.size(), type, segment.object_key());
}

}  // namespace

ColumnCache::ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options)
    : object_store_(object_store),
      segment_reader_(options.thread_count, GetPageBufferBytes(options), GetFooterCacheBytes(options)),
      blocks_(GetBlockCacheBytes(options), EvictionOrder::kLeastRecent),
      columns_(options.memory_capacity_bytes - GetBlockCacheBytes(options) - GetFooterCacheBytes(options)),
      disk_cache_(options.directory, options.disk_capacity_bytes, options.thread_count),
      store_loads_(std::max(kMinLoaderCount, kLoadersPerDecoder * options.thread_count)),
      disk_loads_(std::max(kMinDiskReaderCount, options.thread_count)) {}

ColumnCache::ColumnFuture ColumnCache::RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id,
                                                     const std::function<LoadPriority()>& get_priority) {
    const std::string key = MakeColumnKey(segment, chunk_id);
    const auto lookup = columns_.LookUpValue(key);
    if (lookup.value.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
        return lookup.value;
    }
    const LoadPriority priority = get_priority ? get_priority() : LoadPriority();
    if (!lookup.is_miss) {
        disk_loads_.RaisePriority(key, priority);
        store_loads_.RaisePriority(key, priority);
    } else if (disk_cache_.ContainsImage(key)) {
        SubmitDiskLoad({.key = key, .segment = segment, .chunk_id = chunk_id}, priority);
    } else {
        disk_cache_.RecordMiss(key);
        SubmitStoreLoad({.key = key, .segment = segment, .chunk_id = chunk_id}, priority);
    }
    return lookup.value;
}

void ColumnCache::PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    const std::string key = MakeColumnKey(segment, chunk_id);
    if (!disk_cache_.ShouldPrefetchImage(key)) {
        return;
    }
    const auto prefetch = std::make_shared<std::packaged_task<void()>>([&] {
        if (disk_cache_.ShouldPrefetchImage(key)) {  // A query can have loaded it meanwhile.
            TranscodeColumn({.key = key, .segment = segment, .chunk_id = chunk_id});
        }
    });
    auto completion = prefetch->get_future();
    store_loads_.SubmitLoad("", {.delay_factor = kPrefetchDelayFactor}, [prefetch](LoadPriority) { (*prefetch)(); });
    completion.get();
}

void ColumnCache::SubmitDiskLoad(const ColumnLoad& load, LoadPriority priority) {
    disk_loads_.SubmitLoad(load.key, priority, [this, load](LoadPriority final_priority) {
        if (auto image = disk_cache_.ReadImage(load.key)) {
            columns_.LoadValue(load.key,
                               [&] { return std::make_shared<EncodedColumn>(load.chunk_id.type, std::move(*image)); });
        } else {
            SubmitStoreLoad(load, final_priority);
        }
    });
}

void ColumnCache::SubmitStoreLoad(const ColumnLoad& load, LoadPriority priority) {
    store_loads_.SubmitLoad(load.key, priority, [this, load](LoadPriority) {
        columns_.LoadValue(load.key,
                           [&] { return std::make_shared<EncodedColumn>(load.chunk_id.type, TranscodeColumn(load)); });
    });
}

ColumnImage ColumnCache::TranscodeColumn(const ColumnLoad& load) {
    SegmentFile file(object_store_, blocks_, load.segment);
    ColumnImage image = segment_reader_.ReadColumn(file, load.chunk_id);
    disk_cache_.WriteImage(load.key, image);
    return image;
}

}  // namespace splitplan
