#include "scan/image_file.hpp"

#include <hwy/base.h>

#include <algorithm>

#include "base/digest.hpp"

namespace splitplan {
namespace {

/// A file holds this, then the checksum of each page, then the image.
struct FileHeader {
    uint64_t image_bytes = 0;
    uint64_t head_bytes = 0;
    uint64_t page_table_checksum = 0;
    uint64_t checksum = 0;  ///< Of the cache key and the other fields.

    [[nodiscard]] uint64_t ComputeOwnChecksum(CacheKey key) const {
        return ComputeChecksum({reinterpret_cast<const char*>(this), offsetof(FileHeader, checksum)},
                               ComputeChecksum({reinterpret_cast<const char*>(&key), sizeof(key)}));
    }
};

static_assert(kImagePageBytes % kDirectReadAlignment == 0);

uint32_t CountPages(uint64_t byte_count) { return hwy::DivCeil(byte_count, kImagePageBytes); }

/// A page of the image is one page of the file, unless the image is so small that it is always read whole.
uint64_t GetImageOffset(uint64_t image_bytes) {
    const uint64_t table_end = sizeof(FileHeader) + (CountPages(image_bytes) * sizeof(uint32_t));
    return image_bytes > kMaxHeadSectionBytes ? hwy::RoundUpTo(table_end, kImagePageBytes) : table_end;
}

uint32_t ComputePageChecksum(std::string_view image, uint32_t page) {
    return ComputeChecksum(image.substr(page * kImagePageBytes, kImagePageBytes));
}

std::string_view GetTableBytes(const std::vector<uint32_t>& checksums) {
    return {reinterpret_cast<const char*>(checksums.data()), std::span(checksums).size_bytes()};
}

bool TryReadBytes(const std::string& path, uint64_t offset, void* bytes, uint64_t byte_count) {
    FileRead read{.path = &path,
                  .offset = offset,
                  .buffer = {static_cast<char*>(bytes), byte_count},
                  .required_bytes = byte_count};
    ReadFileRanges({&read, 1}, ReadMode::kBuffered);
    return read.has_succeeded;
}

}  // namespace

void ImageFile::WriteImage(const File& file, CacheKey key, std::string_view image, uint64_t head_bytes) {
    std::vector<uint32_t> checksums(CountPages(image.size()));
    for (uint32_t page = 0; page < checksums.size(); ++page) {
        checksums[page] = ComputePageChecksum(image, page);
    }
    FileHeader header{.image_bytes = image.size(),
                      .head_bytes = head_bytes,
                      .page_table_checksum = ComputeChecksum(GetTableBytes(checksums))};
    header.checksum = header.ComputeOwnChecksum(key);
    std::string prefix(reinterpret_cast<const char*>(&header), sizeof(header));
    prefix.append(GetTableBytes(checksums)).resize(GetImageOffset(image.size()));
    file.WriteAt(0, prefix);
    file.WriteAt(prefix.size(), image);
    if (image.size() > kMaxHeadSectionBytes) {
        // A direct read of dirty pages would first write them, one range at a time.
        sync_file_range(file.GetDescriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
}

uint64_t ImageFile::GetFileBytes(uint64_t image_bytes) { return GetImageOffset(image_bytes) + image_bytes; }

template <typename String>
bool ImageFile::TryReadPrefix(uint64_t byte_count, ReadMode mode, String& bytes) const {
    const PageRange range{.end = CountPages(byte_count)};
    bytes.resize(byte_count > kMaxHeadSectionBytes ? range.GetByteCount() : GetRangeBytes(range));
    FileRead read = PrepareRead(range, bytes.data());
    read.buffer = bytes;
    ReadFileRanges({&read, 1}, mode);
    for (uint32_t page = 0; read.has_succeeded && page < range.end; ++page) {
        read.has_succeeded = IsPageIntact(page, &bytes[page * kImagePageBytes]);
    }
    bytes.resize(byte_count);
    return read.has_succeeded;
}

std::optional<ImageFile> ImageFile::Open(const std::filesystem::path& path, CacheKey key) {
    ImageFile result;
    result.path_ = path;
    FileHeader header;
    if (!TryReadBytes(result.path_, 0, &header, sizeof(header)) || header.checksum != header.ComputeOwnChecksum(key)) {
        return std::nullopt;
    }
    result.image_bytes_ = header.image_bytes;
    result.checksums_.resize(CountPages(header.image_bytes));
    const std::string_view table = GetTableBytes(result.checksums_);
    if (!TryReadBytes(result.path_, sizeof(header), result.checksums_.data(), table.size()) ||
        ComputeChecksum(table) != header.page_table_checksum ||
        !result.TryReadPrefix(header.head_bytes, ReadMode::kBuffered, result.head_)) {
        return std::nullopt;
    }
    return result;
}

std::optional<ColumnImage> ImageFile::ReadImage(ReadMode mode) const {
    if (head_.size() == image_bytes_) {
        return ColumnImage(head_);
    }
    ColumnImage image;
    return TryReadPrefix(image_bytes_, mode, image) ? std::optional(std::move(image)) : std::nullopt;
}

FileRead ImageFile::PrepareRead(PageRange range, char* pages) const {
    return {.path = &path_,
            .offset = GetImageOffset(image_bytes_) + (range.begin * kImagePageBytes),
            .buffer = {pages, range.GetByteCount()},
            .required_bytes = GetRangeBytes(range)};
}

bool ImageFile::IsPageIntact(uint32_t page, const char* bytes) const {
    return ComputePageChecksum({bytes, GetPageBytes(page)}, 0) == checksums_[page];
}

void ImageFile::DropCachedPages() const {
    if (const int descriptor = open(path_.c_str(), O_RDONLY | O_CLOEXEC); descriptor >= 0) {
        posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
        close(descriptor);
    }
}

uint64_t ImageFile::GetRangeBytes(PageRange range) const {
    return std::min(range.end * kImagePageBytes, image_bytes_) - (range.begin * kImagePageBytes);
}

}  // namespace splitplan
