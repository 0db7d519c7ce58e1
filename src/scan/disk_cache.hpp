// A size-bounded directory of checksummed column images that survives restarts.
#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "scan/column_image.hpp"
#include "scan/eviction_policy.hpp"

namespace splitplan {

/// A missing, truncated or corrupt file is a miss, and a failed write is logged and skipped, so files need no fsync.
/// Thread-safe.
class DiskCache {
public:
    /// Adopts the images that `directory` holds. A `capacity_bytes` of 0 disables the cache.
    DiskCache(std::filesystem::path directory, uint64_t capacity_bytes);

    /// Performs no I/O, so ReadImage can still miss.
    bool ContainsImage(const std::string& key);
    /// Counts an access to an absent image, as ReadImage would.
    void RecordMiss(const std::string& key);
    std::optional<ColumnImage> ReadImage(const std::string& key);
    void WriteImage(const std::string& key, std::string_view image);
    /// Returns true if the image is absent and at most three quarters of the capacity is in use.
    bool ShouldPrefetchImage(const std::string& key);

private:
    /// Deletes the files that the policy evicts. Returns false if that includes `file_name`.
    bool AdmitFile(const std::string& file_name, uint64_t byte_count);

    std::filesystem::path directory_;
    bool is_enabled_;
    std::mutex mutex_;
    EvictionPolicy policy_;
};

}  // namespace splitplan
