// A size-bounded directory of checksummed column images that survives restarts.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "base/periodic_task.hpp"
#include "scan/eviction_policy.hpp"
#include "scan/image_file.hpp"

namespace splitplan {

/// A missing, truncated or corrupt file is a miss, and a failed write is logged and skipped, so files need no fsync.
/// The cache shrinks as other files grow, to keep a reserve of its file system free. Thread-safe.
class DiskCache {
public:
    /// Adopts the images that `directory` holds. A `capacity_bytes` of 0 disables the cache. `thread_count` scales the
    /// rate for IsThrashing.
    DiskCache(std::filesystem::path directory, uint64_t capacity_bytes, uint32_t thread_count = 1);

    /// Returns 0 if the image is absent or being written. Performs no I/O, so OpenImage can still miss.
    uint64_t GetFileBytes(CacheKey key);
    /// Counts a hit or a miss.
    void RecordAccess(CacheKey key);
    [[nodiscard]] std::optional<ImageFile> OpenImage(CacheKey key) const;
    /// See ImageFile::WriteImage.
    void WriteImage(CacheKey key, std::string_view image, uint64_t head_bytes);
    /// Returns true if the image is absent, and a typical one would displace at most files that are no longer used.
    bool ShouldPrefetchImage(CacheKey key);
    /// Deletes every image, and stores none for as long as the result is held. Returns nullptr if there was none.
    [[nodiscard]] std::shared_ptr<void> ReleaseSpace();
    /// Reads the directory.
    [[nodiscard]] std::vector<CacheKey> ListKeys() const;
    void RemoveImages(const std::vector<CacheKey>& keys);
    uint64_t GetByteCount();
    /// Returns the space that the cache keeps free on a file system of `capacity_bytes`.
    static uint64_t GetReserveBytes(uint64_t capacity_bytes);
    /// Returns true if images have recently arrived at a sustained rate although the cache is full.
    [[nodiscard]] bool IsThrashing(std::chrono::steady_clock::time_point now = std::chrono::steady_clock::now()) const;

private:
    /// Limits the policy to the bytes that leave the reserve free. The private methods require `mutex_`.
    void UpdateCapacity();
    void RecordOverflow(uint64_t byte_count);
    void DeleteFiles(const std::vector<CacheKey>& keys) const;
    /// Deletes the files that the policy evicts. Returns false if that includes `key`.
    bool AdmitFile(CacheKey key, uint64_t byte_count);

    std::filesystem::path directory_;
    uint64_t max_capacity_bytes_;
    uint32_t thread_count_;
    std::mutex mutex_;
    EvictionPolicy policy_;
    std::vector<CacheKey> incomplete_keys_;  ///< Of the files that are being written.
    /// A leaky bucket of the images that found the cache full: the time at which it is empty.
    std::atomic<std::chrono::steady_clock::time_point> overflow_end_time_;
    std::weak_ptr<void> space_holder_;  ///< The result of ReleaseSpace.
    std::optional<PeriodicTask> free_space_monitor_;
};

}  // namespace splitplan
