#include "extension/file_cache/cache_entry.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "base/digest.hpp"
#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::days kEntryTtl{7};
constexpr size_t kMaxEntryCount = 1000;

struct Trailer {
    uint64_t footer_byte_count = 0;
    uint64_t footer_checksum = 0;
};

std::filesystem::path CreateTemporaryPath(const std::filesystem::path& directory) {
    CreatePrivateDirectory(directory);
    return directory / GenerateRandomId().append(kCacheEntryExtension);
}

/// Ignores errors for single entries, which other processes can delete concurrently.
void EvictEntries(const std::filesystem::path& directory, uint64_t capacity_bytes) {
    std::multimap<std::chrono::nanoseconds, std::pair<std::filesystem::path, uint64_t>, std::greater<>> entries;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
        struct stat status{};
        if (entry.path().extension() == kCacheEntryExtension && stat(entry.path().c_str(), &status) == 0) {
            entries.emplace(
                std::chrono::seconds(status.st_mtim.tv_sec) + std::chrono::nanoseconds(status.st_mtim.tv_nsec),
                std::pair(entry.path(), status.st_size));
        }
    }
    const auto expiry_time = std::chrono::system_clock::now().time_since_epoch() - kEntryTtl;
    uint64_t total_bytes = 0;
    size_t entry_count = 0;
    for (const auto& [use_time, entry] : entries) {
        total_bytes += entry.second;
        if (++entry_count > kMaxEntryCount || total_bytes > capacity_bytes || use_time < expiry_time) {
            unlink(entry.first.c_str());
        }
    }
}

}  // namespace

CacheEntryReader::CacheEntryReader(const std::filesystem::path& path) : path_(path), file_(path, O_RDONLY) {
    struct stat status{};
    Trailer trailer;
    if (fstat(file_.GetDescriptor(), &status) != 0 || status.st_uid != geteuid()) {
        throw Error(ErrorCode::kPermissionDenied, "cache entry path={} belongs to another user", path.string());
    }
    const uint64_t trailer_offset = std::max<uint64_t>(status.st_size, sizeof(trailer)) - sizeof(trailer);
    std::ignore = file_.ReadAt(trailer_offset, {reinterpret_cast<char*>(&trailer), sizeof(trailer)});
    proto::ParsedFileBatch location;
    location.set_byte_count(std::min(trailer.footer_byte_count, trailer_offset));
    location.set_offset(trailer_offset - location.byte_count());
    location.set_checksum(trailer.footer_checksum);
    if (!footer_.ParseFromString(ReadBatch(location))) {
        throw Error(ErrorCode::kCorruptObject, "cache entry path={} has an invalid footer", path.string());
    }
    futimens(file_.GetDescriptor(), nullptr);
}

std::string CacheEntryReader::ReadBatch(const proto::ParsedFileBatch& batch) const {
    std::string bytes(batch.byte_count(), '\0');
    if (file_.ReadAt(batch.offset(), bytes) != bytes.size() || ComputeChecksum(bytes) != batch.checksum()) {
        unlink(path_.c_str());
        throw Error(ErrorCode::kUnavailable,
                    "cache entry path={} was corrupt and has been deleted; run the query again", path_.string());
    }
    return bytes;
}

CacheEntryWriter::CacheEntryWriter(std::filesystem::path path, uint64_t capacity_bytes, proto::ParsedFileFooter footer)
    : path_(std::move(path)),
      temporary_path_(CreateTemporaryPath(path_.parent_path())),
      capacity_bytes_(capacity_bytes),
      footer_(std::move(footer)),
      file_(temporary_path_, O_WRONLY | O_CREAT | O_EXCL) {}

CacheEntryWriter::~CacheEntryWriter() { unlink(temporary_path_.c_str()); }

void CacheEntryWriter::AddBlock(uint64_t range_index, proto::ParsedFileBlock block) {
    const std::scoped_lock lock(mutex_);
    blocks_.emplace(range_index, std::move(block));
}

void CacheEntryWriter::PublishEntry() {
    const std::scoped_lock lock(mutex_);
    for (auto& [range_index, block] : blocks_) {
        *footer_.add_blocks() = std::move(block);
    }
    const auto location = AppendBytes(footer_.SerializeAsString());
    const Trailer trailer{.footer_byte_count = location.byte_count(), .footer_checksum = location.checksum()};
    AppendBytes({reinterpret_cast<const char*>(&trailer), sizeof(trailer)});
    std::filesystem::rename(temporary_path_, path_);
    EvictEntries(path_.parent_path(), capacity_bytes_);
}

proto::ParsedFileBatch CacheEntryWriter::AppendBytes(std::string_view bytes) {
    proto::ParsedFileBatch batch;
    batch.set_offset(byte_count_.fetch_add(bytes.size()));
    batch.set_byte_count(bytes.size());
    batch.set_checksum(ComputeChecksum(bytes));
    if (batch.offset() + bytes.size() > capacity_bytes_) {
        throw Error(ErrorCode::kLimitExceeded, "the parsed file exceeds capacity_bytes={}", capacity_bytes_);
    }
    file_.WriteAt(batch.offset(), bytes);
    return batch;
}

}  // namespace splitplan
