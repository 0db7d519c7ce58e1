#include "worker/cache_sweeper.hpp"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include "scan/column_cache.hpp"
#include "storage/object_keys.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kMinSweepInterval{30};
/// Bounds the load on a store with many objects or many workers, whose listings are slow.
constexpr int kIntervalPerSweepDuration = 500;
constexpr std::chrono::hours kMaxSweepInterval{6};

}  // namespace

CacheSweeper::CacheSweeper(ObjectStore& object_store, DiskCache& cache)
    : object_store_(object_store), cache_(cache), task_("cache sweep", kMinSweepInterval, [this] { SweepCache(); }) {}

void CacheSweeper::SweepCache() {
    const auto start_time = std::chrono::steady_clock::now();
    if (start_time < next_sweep_time_ || cache_.GetByteCount() == 0) {
        return;
    }
    // An object exists before its columns are cached, so the keys must precede the listing.
    std::vector<CacheKey> keys = cache_.ListKeys();
    const std::vector<std::string> object_keys = object_store_.ListObjects(kDataPrefix, "");
    absl::flat_hash_set<uint64_t> live_tags;
    for (const std::string& object_key : object_keys) {
        live_tags.insert(ColumnCache::GetSegmentTag(CacheKey::HashName(object_key)));
    }
    // A listing of one page is slow only during a fault.
    constexpr size_t kPageKeyCount = 1000;
    if (object_keys.size() > kPageKeyCount) {
        next_sweep_time_ = start_time + std::min<std::chrono::nanoseconds>(
                                            (std::chrono::steady_clock::now() - start_time) * kIntervalPerSweepDuration,
                                            kMaxSweepInterval);
    }
    std::erase_if(keys, [&](CacheKey key) { return live_tags.contains(ColumnCache::GetSegmentTag(key)); });
    if (!keys.empty()) {
        cache_.RemoveImages(keys);
        spdlog::info("removed file_count={} of deleted segments from the disk cache", keys.size());
    }
}

}  // namespace splitplan
