#include "extension/file_cache/file_version.hpp"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <chrono>
#include <format>

#include "base/digest.hpp"
#include "base/file.hpp"

namespace splitplan {
namespace {

bool IsWithinTimestampResolution(const timespec& timestamp) {
    using namespace std::chrono_literals;
    // Kernels advance file timestamps every 10 ms or less; file systems without fractions store 1 or 2 s steps.
    const auto resolution = timestamp.tv_nsec == 0 ? 2020ms : 20ms;
    const auto time = std::chrono::seconds(timestamp.tv_sec) + std::chrono::nanoseconds(timestamp.tv_nsec);
    return std::chrono::system_clock::now().time_since_epoch() < time + resolution;
}

/// Returns whether the first write to a page after fsync updates the timestamps, even through a memory mapping. That is
/// false on tmpfs, and unknown on overlay, FUSE and network file systems.
bool HasReliableTimestamps(const File& file) {
    struct statfs status{};
    return fstatfs(file.GetDescriptor(), &status) == 0 &&
           (status.f_type == EXT4_SUPER_MAGIC || status.f_type == XFS_SUPER_MAGIC ||
            status.f_type == BTRFS_SUPER_MAGIC);
}

uint64_t ComputeFileChecksum(const File& file, uint64_t byte_count) {
    std::string buffer(64 << 10, '\0');
    uint64_t checksum = 0;
    for (uint64_t offset = 0; offset < byte_count; offset += buffer.size()) {
        checksum = ComputeChecksum({buffer.data(), file.ReadAt(offset, buffer)}, checksum);
    }
    return checksum;
}

}  // namespace

std::optional<std::string> ReadFileVersion(const std::filesystem::path& path) {
    if (!std::filesystem::is_regular_file(path)) {  // Opening a pipe would disturb its writer.
        return std::nullopt;
    }
    const File file(path, O_RDONLY);  // A network file system refreshes its cached attributes on open.
    struct stat status{};
    if (fstat(file.GetDescriptor(), &status) != 0 || status.st_size == 0) {
        return std::nullopt;
    }
    const auto byte_count = static_cast<uint64_t>(status.st_size);
    const bool is_checksummed = byte_count <= kMaxChecksummedFileBytes;
    if (!is_checksummed && (!HasReliableTimestamps(file) || IsWithinTimestampResolution(status.st_ctim))) {
        return std::nullopt;
    }
    return std::format("{} {} {} {}.{} {}.{} {}", status.st_dev, status.st_ino, byte_count, status.st_mtim.tv_sec,
                       status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec,
                       is_checksummed ? ComputeFileChecksum(file, byte_count) : 0);
}

bool ArmChangeDetection(const std::filesystem::path& path) {
    const File file(path, O_RDONLY);
    if (file.GetSize() <= kMaxChecksummedFileBytes) {
        return false;
    }
    file.Sync();
    return true;
}

}  // namespace splitplan
