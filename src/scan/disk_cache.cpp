#include "scan/disk_cache.hpp"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr std::string_view kFileExtension = ".column";
/// Accounts for the unused part of a file's last block.
constexpr uint64_t kFileOverheadBytes = 4096;
constexpr uint64_t kPrefetchRoomBytes = 64 << 20;
/// The reserve absorbs what spills and compactions write between two checks of the free space.
constexpr uint64_t kMaxReserveBytes = 1 << 30;
constexpr uint64_t kFileSystemBytesPerReserveByte = 8;
constexpr std::chrono::milliseconds kFreeSpaceCheckInterval{100};
// The bucket drains at 1 MB/s per thread, which takes about 1% of its time to download and transcode.
constexpr std::chrono::microseconds kOverflowDurationPerByte{1};
constexpr std::chrono::seconds kMinThrashingDuration{60};
constexpr std::chrono::seconds kMaxOverflowDuration{180};

std::string GetFileName(CacheKey key) { return std::format("{:016x}{:016x}{}", key.high, key.low, kFileExtension); }

std::optional<CacheKey> ParseFileName(const std::string& name) {
    CacheKey key;
    if (name.size() == GetFileName(key).size()) {
        std::from_chars(name.data(), &name[16], key.high, 16);
        std::from_chars(&name[16], &name[32], key.low, 16);
    }
    return name == GetFileName(key) ? std::optional(key) : std::nullopt;
}

}  // namespace

DiskCache::DiskCache(std::filesystem::path directory, uint64_t capacity_bytes, uint32_t thread_count)
    : directory_(std::move(directory)),
      max_capacity_bytes_(capacity_bytes),
      thread_count_(thread_count),
      policy_(capacity_bytes) {
    if (capacity_bytes == 0) {
        return;
    }
    CreatePrivateDirectory(directory_);
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
        if (const auto key = ParseFileName(file.path().filename())) {
            AdmitFile(*key, file.file_size());
        } else if (file.path().extension() == kFileExtension) {  // An earlier version wrote it.
            std::filesystem::remove(file.path());
        }
    }
    free_space_monitor_.emplace("disk cache", kFreeSpaceCheckInterval, [this] {
        const std::scoped_lock lock(mutex_);
        UpdateCapacity();
        CreatePrivateDirectory(directory_);  // If it was removed, UpdateCapacity has dropped all entries.
    });
}

uint64_t DiskCache::GetFileBytes(CacheKey key) {
    const std::scoped_lock lock(mutex_);
    if (std::ranges::count(incomplete_keys_, key) > 0) {
        return 0;
    }
    return std::max(policy_.GetEntryBytes(key), kFileOverheadBytes) - kFileOverheadBytes;
}

void DiskCache::RecordAccess(CacheKey key) {
    const std::scoped_lock lock(mutex_);
    policy_.RecordAccess(key);
}

std::optional<ImageFile> DiskCache::OpenImage(CacheKey key) const {
    return ImageFile::Open(directory_ / GetFileName(key), key);
}

void DiskCache::WriteImage(CacheKey key, std::string_view image, uint64_t head_bytes) {
    if (max_capacity_bytes_ == 0) {
        return;
    }
    try {
        // Creating the file under the mutex orders it before the deletion by any later eviction.
        std::unique_lock lock(mutex_);
        UpdateCapacity();
        if (policy_.GetResidentBytes() + image.size() > policy_.GetCapacityBytes()) {
            RecordOverflow(image.size());
        }
        if (!AdmitFile(key, ImageFile::GetFileBytes(image.size()))) {
            return;
        }
        DeleteFiles({key});  // Unlike truncation, this does not fail the reads that are in progress.
        const File file(directory_ / GetFileName(key), O_WRONLY | O_CREAT | O_EXCL);
        incomplete_keys_.push_back(key);
        lock.unlock();
        const absl::Cleanup finish_write = [&] {
            lock.lock();
            incomplete_keys_.erase(std::ranges::find(incomplete_keys_, key));
        };
        ImageFile::WriteImage(file, key, image, head_bytes);
    } catch (const Error& error) {
        spdlog::warn("Cannot write a cache file: {}", error.what());
        DeleteFiles({key});
    }
}

bool DiskCache::ShouldPrefetchImage(CacheKey key) {
    const bool is_stored = std::filesystem::exists(directory_ / GetFileName(key));
    const std::scoped_lock lock(mutex_);
    return !is_stored &&
           policy_.CanAdmitUnaccessedEntry(std::min(kPrefetchRoomBytes, (policy_.GetCapacityBytes() / 4) + 1));
}

std::shared_ptr<void> DiskCache::ReleaseSpace() {
    const std::scoped_lock lock(mutex_);
    if (policy_.GetResidentBytes() == 0) {
        return nullptr;
    }
    auto holder = std::make_shared<bool>();
    space_holder_ = holder;
    UpdateCapacity();
    return holder;
}

std::vector<CacheKey> DiskCache::ListKeys() const {
    std::vector<CacheKey> keys;
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
        if (const auto key = ParseFileName(file.path().filename())) {
            keys.push_back(*key);
        }
    }
    return keys;
}

void DiskCache::RemoveImages(const std::vector<CacheKey>& keys) {
    for (const CacheKey key : keys) {
        const std::scoped_lock lock(mutex_);
        policy_.RemoveEntry(key);
        DeleteFiles({key});
    }
}

bool DiskCache::IsThrashing(std::chrono::steady_clock::time_point now) const {
    return overflow_end_time_.load() > now + kMinThrashingDuration;
}

void DiskCache::RecordOverflow(uint64_t byte_count) {
    const auto now = std::chrono::steady_clock::now();
    const auto duration = kOverflowDurationPerByte * static_cast<int64_t>(byte_count / thread_count_);
    overflow_end_time_ = std::min(std::max(overflow_end_time_.load(), now) + duration, now + kMaxOverflowDuration);
}

uint64_t DiskCache::GetByteCount() {
    const std::scoped_lock lock(mutex_);
    return policy_.GetResidentBytes();
}

uint64_t DiskCache::GetReserveBytes(uint64_t capacity_bytes) {
    return std::min(kMaxReserveBytes, capacity_bytes / kFileSystemBytesPerReserveByte);
}

void DiskCache::UpdateCapacity() {
    std::error_code error;
    const auto space = std::filesystem::space(directory_, error);
    const uint64_t usable_bytes = error || !space_holder_.expired() ? 0 : policy_.GetResidentBytes() + space.available;
    const uint64_t reserve_bytes = std::min(GetReserveBytes(space.capacity), usable_bytes);
    DeleteFiles(policy_.SetCapacity(std::min(max_capacity_bytes_, usable_bytes - reserve_bytes)));
}

void DiskCache::DeleteFiles(const std::vector<CacheKey>& keys) const {
    for (const CacheKey key : keys) {
        std::error_code ignored_error;
        std::filesystem::remove(directory_ / GetFileName(key), ignored_error);
    }
}

bool DiskCache::AdmitFile(CacheKey key, uint64_t byte_count) {
    const auto evicted_keys = policy_.AdmitEntry(key, byte_count + kFileOverheadBytes);
    DeleteFiles(evicted_keys);
    return std::ranges::count(evicted_keys, key) == 0;
}

}  // namespace splitplan
