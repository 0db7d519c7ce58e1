#include "scan/column_cache.hpp"

#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>

#include <format>

namespace splitplan {
namespace {

/// Loader threads mostly wait for the object store, so there are more of them than decoders.
constexpr uint32_t kMinLoaderCount = 8;
constexpr uint32_t kLoadersPerDecoder = 2;

uint64_t GetBlockCacheBytes(const ColumnCacheOptions& options) {
    return std::min<uint64_t>(options.memory_capacity_bytes / 8, 64 << 20);
}

std::string MakeColumnKey(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer::Serialize(chunk_id.type, stream);
    const std::string_view type(duckdb::const_char_ptr_cast(stream.GetData()), stream.GetPosition());
    return std::format("{}:{}:{}:{}:{}:{}", kColumnImageVersion, chunk_id.row_group_index, chunk_id.column_id,
                       type.size(), type, segment.object_key());
}

}  // namespace

ColumnCache::ColumnCache(ObjectStore& object_store, const ColumnCacheOptions& options)
    : object_store_(object_store),
      segment_reader_(options.thread_count),
      blocks_(GetBlockCacheBytes(options)),
      columns_(options.memory_capacity_bytes - GetBlockCacheBytes(options)),
      disk_cache_(options.directory, options.disk_capacity_bytes) {
    while (loaders_.size() < std::max(kMinLoaderCount, kLoadersPerDecoder * options.thread_count)) {
        loaders_.emplace_back(std::bind_front(&ColumnCache::RunLoader, this));
    }
}

ColumnCache::ColumnFuture ColumnCache::RequestColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    std::string key = MakeColumnKey(segment, chunk_id);
    const auto lookup = columns_.LookUpValue(key);
    if (lookup.is_miss) {
        const std::scoped_lock lock(mutex_);
        queued_loads_.emplace_back([this, key = std::move(key), segment, chunk_id] {
            columns_.LoadValue(key, [&] { return LoadColumn(key, segment, chunk_id); });
        });
        load_queued_.notify_one();
    }
    return lookup.value;
}

void ColumnCache::PrefetchColumn(const proto::Segment& segment, const ColumnChunkId& chunk_id) {
    if (const std::string key = MakeColumnKey(segment, chunk_id); disk_cache_.ShouldPrefetchImage(key)) {
        LoadColumn(key, segment, chunk_id);
    }
}

void ColumnCache::RunLoader(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (load_queued_.wait(lock, stop_token, [&] { return !queued_loads_.empty(); }) &&
           !stop_token.stop_requested()) {
        const auto load = std::move(queued_loads_.front());
        queued_loads_.pop_front();
        lock.unlock();
        load();
        lock.lock();
    }
}

std::shared_ptr<const EncodedColumn> ColumnCache::LoadColumn(const std::string& key, const proto::Segment& segment,
                                                             const ColumnChunkId& chunk_id) {
    auto image = disk_cache_.ReadImage(key);
    if (!image) {
        SegmentFile file(object_store_, blocks_, segment);
        image = segment_reader_.ReadColumn(file, chunk_id);
        disk_cache_.WriteImage(key, *image);
    }
    return std::make_shared<EncodedColumn>(chunk_id.type, std::move(*image));
}

}  // namespace splitplan
