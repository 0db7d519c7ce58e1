// One file of the parsed-file cache: column batches, a ParsedFileFooter, then the footer's size and checksum.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "base/file.hpp"
#include "proto/file_cache.pb.h"

namespace splitplan {

/// Remains valid if the entry is replaced or evicted. Thread-safe.
class CacheEntryReader {
public:
    /// Marks the entry as used. Throws if it is missing, corrupt or owned by another user.
    explicit CacheEntryReader(const std::filesystem::path& path);

    [[nodiscard]] const proto::ParsedFileFooter& GetFooter() const { return footer_; }
    /// If the batch is corrupt, deletes the entry and throws UNAVAILABLE.
    [[nodiscard]] std::string ReadBatch(const proto::ParsedFileBatch& batch) const;

private:
    std::filesystem::path path_;
    File file_;
    proto::ParsedFileFooter footer_;
};

/// Builds an entry in a temporary file, which is deleted unless it is published. Thread-safe.
class CacheEntryWriter {
public:
    /// `footer` has no blocks yet. `capacity_bytes` bounds the whole directory of `path`.
    CacheEntryWriter(std::filesystem::path path, uint64_t capacity_bytes, proto::ParsedFileFooter footer);
    ~CacheEntryWriter();

    /// Returns the location of `bytes`. Throws LIMIT_EXCEEDED beyond the capacity.
    proto::ParsedFileBatch AppendBytes(std::string_view bytes);
    /// Blocks are ordered by `range_index`, then by call order.
    void AddBlock(uint64_t range_index, proto::ParsedFileBlock block);
    /// Replaces the entry atomically, then evicts expired and least recently used entries.
    void PublishEntry();

private:
    std::filesystem::path path_;
    std::filesystem::path temporary_path_;
    uint64_t capacity_bytes_;
    proto::ParsedFileFooter footer_;
    File file_;
    std::atomic<uint64_t> byte_count_ = 0;
    std::mutex mutex_;
    std::multimap<uint64_t, proto::ParsedFileBlock> blocks_;
};

/// The extension of entries and of their temporary files. Eviction deletes no other files.
inline constexpr std::string_view kCacheEntryExtension = ".splitplan-cache";

}  // namespace splitplan
