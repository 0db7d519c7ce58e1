// A column image in a file of the disk cache, with a checksum for each page.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "base/file.hpp"
#include "scan/cache_key.hpp"
#include "scan/column_image.hpp"
#include "scan/file_reads.hpp"

namespace splitplan {

/// Consecutive pages of an image.
struct PageRange {
    uint32_t begin = 0;
    uint32_t end = 0;

    [[nodiscard]] uint64_t GetByteCount() const { return (end - begin) * kImagePageBytes; }
};

/// Holds the checksums and the head of the image in memory, and no file descriptor. Every read is verified, so the file
/// can be deleted, replaced or damaged at any time. Immutable. Thread-safe.
class ImageFile {
public:
    /// The first `head_bytes` of `image` become the head. Throws the errors of File.
    static void WriteImage(const File& file, CacheKey key, std::string_view image, uint64_t head_bytes);
    static uint64_t GetFileBytes(uint64_t image_bytes);
    /// Returns nullopt if the file is missing, was written for another key, or has a damaged head.
    static std::optional<ImageFile> Open(const std::filesystem::path& path, CacheKey key);

    [[nodiscard]] std::string_view GetHead() const { return head_; }
    [[nodiscard]] uint64_t GetImageBytes() const { return image_bytes_; }
    [[nodiscard]] uint32_t GetPageCount() const { return checksums_.size(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return head_.capacity() + std::span(checksums_).size_bytes(); }

    /// Returns nullopt if a page is missing or damaged.
    [[nodiscard]] std::optional<ColumnImage> ReadImage(ReadMode mode = ReadMode::kBuffered) const;

    /// Describes a read of `range` into `pages`, which has room for whole pages. It refers to this object.
    [[nodiscard]] FileRead PrepareRead(PageRange range, char* pages) const;
    /// The last page can be short.
    [[nodiscard]] uint64_t GetPageBytes(uint32_t page) const { return GetRangeBytes({.begin = page, .end = page + 1}); }
    [[nodiscard]] bool IsPageIntact(uint32_t page, const char* bytes) const;

    /// Removes the file from the kernel's page cache.
    void DropCachedPages() const;

private:
    ImageFile() = default;

    [[nodiscard]] uint64_t GetRangeBytes(PageRange range) const;
    /// Reads and verifies the pages of the first `byte_count` bytes of the image.
    template <typename String>
    bool TryReadPrefix(uint64_t byte_count, ReadMode mode, String& bytes) const;

    std::string path_;
    uint64_t image_bytes_ = 0;
    std::vector<uint32_t> checksums_;
    std::string head_;
};

}  // namespace splitplan
