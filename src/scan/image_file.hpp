// A column image in a file of the disk cache, with a checksum for each page.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/file.hpp"
#include "scan/column_image.hpp"

namespace splitplan {

/// Consecutive pages of an image.
struct PageRange {
    uint32_t begin = 0;
    uint32_t end = 0;
};

/// Holds the checksums and the head of the image in memory, and no file descriptor. Every read is verified, so the file
/// can be deleted, replaced or damaged at any time. Immutable. Thread-safe.
class ImageFile {
public:
    /// The first `head_bytes` of `image` become the head. Throws the errors of File.
    static void WriteImage(const File& file, const std::string& key, std::string_view image, uint64_t head_bytes);
    static uint64_t GetFileBytes(uint64_t image_bytes);
    /// Returns nullopt if the file is missing, was written for another key, or has a damaged head.
    static std::optional<ImageFile> Open(const std::filesystem::path& path, const std::string& key);

    [[nodiscard]] std::string_view GetHead() const { return head_; }
    [[nodiscard]] uint64_t GetImageBytes() const { return image_bytes_; }
    [[nodiscard]] uint32_t GetPageCount() const { return checksums_.size(); }
    [[nodiscard]] uint64_t GetMemoryBytes() const { return head_.capacity() + std::span(checksums_).size_bytes(); }

    /// Returns nullopt if a page is missing or damaged.
    [[nodiscard]] std::optional<ColumnImage> ReadImage() const;

    // These copy `ranges` to their offsets in `image`, which has GetImageBytes bytes.

    /// Submits all reads to the disk at once, and waits for them. Returns false if a page is missing or damaged.
    [[nodiscard]] bool TryReadPages(std::span<const PageRange> ranges, char* image) const;
    /// Stops at the first page that the kernel's page cache lacks, or that is damaged. Returns the remaining ranges.
    [[nodiscard]] std::vector<PageRange> ReadCachedPages(std::span<const PageRange> ranges, char* image,
                                                         const std::function<void()>& yield_cpu) const;
    /// Returns false if `source` differs from the image that the file was written for.
    [[nodiscard]] bool TryCopyPages(std::string_view source, std::span<const PageRange> ranges, char* image) const;

    /// Removes the file from the kernel's page cache.
    void DropCachedPages() const;

private:
    ImageFile() = default;

    [[nodiscard]] uint64_t GetRangeBytes(PageRange range) const;
    [[nodiscard]] bool IsIntact(PageRange range, const char* image) const;
    /// `flags` are those of preadv2(2).
    bool TryReadRange(int descriptor, PageRange range, char* image, int flags) const;

    std::string path_;
    uint64_t image_bytes_ = 0;
    std::vector<uint32_t> checksums_;
    std::string head_;
};

}  // namespace splitplan
