#include "scan/disk_cache.hpp"

#include <spdlog/spdlog.h>

#include <array>
#include <bit>
#include <fstream>

#include "base/digest.hpp"

namespace splitplan {
namespace {

constexpr std::string_view kFileExtension = ".column";
/// Accounts for the checksum and for the unused part of a file's last block.
constexpr uint64_t kFileOverheadBytes = 4096;

using ChecksumBytes = std::array<char, sizeof(uint64_t)>;

std::string GetFileName(const std::string& key) { return EncodeHex(ComputeDigest(key)).append(kFileExtension); }

ChecksumBytes ComputeImageChecksum(const std::string& key, std::string_view image) {
    return std::bit_cast<ChecksumBytes>(ComputeChecksum(image, ComputeChecksum(key)));
}

}  // namespace

DiskCache::DiskCache(std::filesystem::path directory, uint64_t capacity_bytes)
    : directory_(std::move(directory)), is_enabled_(capacity_bytes > 0), policy_(capacity_bytes) {
    if (!is_enabled_) {
        return;
    }
    std::filesystem::create_directories(directory_);
    for (const auto& file : std::filesystem::directory_iterator(directory_)) {
        if (file.path().extension() == kFileExtension) {
            AdmitFile(file.path().filename(), file.file_size());
        }
    }
}

bool DiskCache::ContainsImage(const std::string& key) {
    const std::string file_name = GetFileName(key);
    const std::scoped_lock lock(mutex_);
    return policy_.IsResident(file_name);
}

void DiskCache::RecordMiss(const std::string& key) {
    const std::string file_name = GetFileName(key);
    const std::scoped_lock lock(mutex_);
    policy_.RecordAccess(file_name);
}

std::optional<ColumnImage> DiskCache::ReadImage(const std::string& key) {
    if (!is_enabled_) {
        return std::nullopt;
    }
    const std::string file_name = GetFileName(key);
    {
        const std::scoped_lock lock(mutex_);
        policy_.RecordAccess(file_name);
    }
    std::ifstream file(directory_ / file_name, std::ios::binary | std::ios::ate);
    ChecksumBytes checksum{};
    const std::streamsize image_bytes = static_cast<std::streamsize>(file.tellg()) - std::ssize(checksum);
    if (image_bytes <= 0) {
        return std::nullopt;
    }
    ColumnImage image(image_bytes, '\0');
    file.seekg(0).read(image.data(), image_bytes).read(checksum.data(), checksum.size());
    if (!file || checksum != ComputeImageChecksum(key, image)) {
        spdlog::warn("Cache file {} is corrupt; reading the column from the object store", file_name);
        return std::nullopt;
    }
    return image;
}

void DiskCache::WriteImage(const std::string& key, std::string_view image) {
    const std::string file_name = GetFileName(key);
    std::ofstream file;
    {
        // Creating the file under the mutex orders it before the deletion by any later eviction.
        const std::scoped_lock lock(mutex_);
        if (!is_enabled_ || !AdmitFile(file_name, image.size())) {
            return;
        }
        file.open(directory_ / file_name, std::ios::binary);
    }
    const ChecksumBytes checksum = ComputeImageChecksum(key, image);
    if (!(file << image).write(checksum.data(), checksum.size()).flush()) {
        spdlog::warn("Cannot write cache file {} in directory={}", file_name, directory_.string());
        std::error_code ignored_error;
        std::filesystem::remove(directory_ / file_name, ignored_error);
    }
}

bool DiskCache::ShouldPrefetchImage(const std::string& key) {
    const bool is_stored = std::filesystem::exists(directory_ / GetFileName(key));
    const std::scoped_lock lock(mutex_);
    return !is_stored && policy_.GetResidentBytes() < policy_.GetCapacityBytes() / 4 * 3;
}

bool DiskCache::AdmitFile(const std::string& file_name, uint64_t byte_count) {
    bool is_admitted = true;
    for (const auto& evicted_name : policy_.AdmitEntry(file_name, byte_count + kFileOverheadBytes)) {
        std::error_code ignored_error;
        std::filesystem::remove(directory_ / evicted_name, ignored_error);
        is_admitted = is_admitted && evicted_name != file_name;
    }
    return is_admitted;
}

}  // namespace splitplan
