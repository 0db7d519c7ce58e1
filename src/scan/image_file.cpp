#include "scan/image_file.hpp"

#include <hwy/base.h>
#include <prometheus/counter.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>

#include "base/digest.hpp"
#include "base/metrics.hpp"

namespace splitplan {
namespace {

/// A file holds this, then the checksum of each page, then the image.
struct FileHeader {
    uint64_t image_bytes = 0;
    uint64_t head_bytes = 0;
    uint64_t page_table_checksum = 0;
    uint64_t checksum = 0;  ///< Of the cache key and the other fields.

    [[nodiscard]] uint64_t ComputeOwnChecksum(const std::string& key) const {
        return ComputeChecksum({reinterpret_cast<const char*>(this), offsetof(FileHeader, checksum)},
                               ComputeChecksum(key));
    }
};

/// The kernel truncates a request for read-ahead to the device's limit, which by default is at least this.
constexpr uint64_t kMaxAdviceBytes = 128 << 10;
/// A read that must not wait still starts to fetch its absent pages, ahead of queries with a higher priority.
constexpr uint32_t kCachedReadPageCount = 64;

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

/// A file without the kernel's own read-ahead. If it cannot be opened, its reads fail.
class RandomAccessFile {
public:
    explicit RandomAccessFile(const std::string& path) : descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
        posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
    }
    RandomAccessFile(const RandomAccessFile&) = delete;
    RandomAccessFile& operator=(const RandomAccessFile&) = delete;
    ~RandomAccessFile() {
        if (descriptor >= 0) {
            close(descriptor);
        }
    }

    const int descriptor;
};

bool TryReadBytes(int descriptor, uint64_t offset, iovec buffer, int flags = 0) {
    static auto& read_bytes = prometheus::BuildCounter()
                                  .Name("splitplan_disk_cache_read_bytes_total")
                                  .Help("Bytes read from the files of the disk cache")
                                  .Register(*GetMetricsRegistry())
                                  .Add({});
    while (buffer.iov_len > 0) {
        const ssize_t byte_count = preadv2(descriptor, &buffer, 1, static_cast<off_t>(offset), flags);
        if (byte_count < 0 && errno == EINTR) {
            continue;
        }
        if (byte_count <= 0) {
            return false;
        }
        read_bytes.Increment(static_cast<double>(byte_count));
        offset += byte_count;
        buffer = {.iov_base = static_cast<char*>(buffer.iov_base) + byte_count, .iov_len = buffer.iov_len - byte_count};
    }
    return true;
}

}  // namespace

void ImageFile::WriteImage(const File& file, const std::string& key, std::string_view image, uint64_t head_bytes) {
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
}

uint64_t ImageFile::GetFileBytes(uint64_t image_bytes) { return GetImageOffset(image_bytes) + image_bytes; }

std::optional<ImageFile> ImageFile::Open(const std::filesystem::path& path, const std::string& key) {
    ImageFile result;
    result.path_ = path;
    const RandomAccessFile file(result.path_);
    FileHeader header;
    if (!TryReadBytes(file.descriptor, 0, {.iov_base = &header, .iov_len = sizeof(header)}) ||
        header.checksum != header.ComputeOwnChecksum(key)) {
        return std::nullopt;
    }
    result.image_bytes_ = header.image_bytes;
    result.checksums_.resize(CountPages(header.image_bytes));
    const PageRange head_pages{.end = CountPages(header.head_bytes)};
    result.head_.resize(result.GetRangeBytes(head_pages));
    posix_fadvise(file.descriptor, 0, static_cast<off_t>(GetImageOffset(header.image_bytes) + result.head_.size()),
                  POSIX_FADV_WILLNEED);
    const iovec table{.iov_base = result.checksums_.data(), .iov_len = std::span(result.checksums_).size_bytes()};
    if (!TryReadBytes(file.descriptor, sizeof(header), table) ||
        ComputeChecksum(GetTableBytes(result.checksums_)) != header.page_table_checksum ||
        !result.TryReadRange(file.descriptor, head_pages, result.head_.data(), /*flags=*/0)) {
        return std::nullopt;
    }
    result.head_.resize(header.head_bytes);
    return result;
}

std::optional<ColumnImage> ImageFile::ReadImage() const {
    ColumnImage image;
    image.reserve(image_bytes_);
    image.append(head_).resize(image_bytes_);
    const PageRange pages{.begin = static_cast<uint32_t>(head_.size() / kImagePageBytes), .end = GetPageCount()};
    if (head_.size() < image_bytes_ && !TryReadPages({&pages, 1}, image.data())) {
        return std::nullopt;
    }
    return image;
}

bool ImageFile::TryReadPages(std::span<const PageRange> ranges, char* image) const {
    const RandomAccessFile file(path_);
    for (const PageRange range : ranges) {
        const uint64_t begin = GetImageOffset(image_bytes_) + (range.begin * kImagePageBytes);
        const uint64_t end = begin + GetRangeBytes(range);
        for (uint64_t offset = begin; offset < end; offset += kMaxAdviceBytes) {
            posix_fadvise(file.descriptor, static_cast<off_t>(offset),
                          static_cast<off_t>(std::min(kMaxAdviceBytes, end - offset)), POSIX_FADV_WILLNEED);
        }
    }
    return std::ranges::all_of(
        ranges, [&](PageRange range) { return TryReadRange(file.descriptor, range, image, /*flags=*/0); });
}

std::vector<PageRange> ImageFile::ReadCachedPages(std::span<const PageRange> ranges, char* image,
                                                  const std::function<void()>& yield_cpu) const {
    const RandomAccessFile file(path_);
    for (; !ranges.empty(); ranges = ranges.subspan(1)) {
        for (PageRange part = ranges.front(); part.begin < ranges.front().end; part.begin = part.end) {
            part.end = std::min(ranges.front().end, part.begin + kCachedReadPageCount);
            yield_cpu();
            if (!TryReadRange(file.descriptor, part, image, RWF_NOWAIT)) {
                std::vector<PageRange> remaining_ranges(ranges.begin(), ranges.end());
                remaining_ranges.front().begin = part.begin;
                return remaining_ranges;
            }
        }
    }
    return {};
}

bool ImageFile::TryCopyPages(std::string_view source, std::span<const PageRange> ranges, char* image) const {
    return source.size() == image_bytes_ && std::ranges::all_of(ranges, [&](PageRange range) {
               const uint64_t offset = range.begin * kImagePageBytes;
               source.copy(image + offset, GetRangeBytes(range), offset);
               return IsIntact(range, image);
           });
}

void ImageFile::DropCachedPages() const {
    posix_fadvise(RandomAccessFile(path_).descriptor, 0, 0, POSIX_FADV_DONTNEED);
}

uint64_t ImageFile::GetRangeBytes(PageRange range) const {
    return std::min(range.end * kImagePageBytes, image_bytes_) - (range.begin * kImagePageBytes);
}

bool ImageFile::IsIntact(PageRange range, const char* image) const {
    for (uint32_t page = range.begin; page < range.end; ++page) {
        if (ComputePageChecksum({image, image_bytes_}, page) != checksums_[page]) {
            return false;
        }
    }
    return true;
}

bool ImageFile::TryReadRange(int descriptor, PageRange range, char* image, int flags) const {
    const uint64_t offset = range.begin * kImagePageBytes;
    const iovec buffer{.iov_base = image + offset, .iov_len = GetRangeBytes(range)};
    return TryReadBytes(descriptor, GetImageOffset(image_bytes_) + offset, buffer, flags) && IsIntact(range, image);
}

}  // namespace splitplan
