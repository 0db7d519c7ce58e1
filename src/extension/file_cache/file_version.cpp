#include "extension/file_cache/file_version.hpp"

#include <absl/strings/str_join.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <chrono>
#include <format>

#include "base/digest.hpp"
#include "base/file.hpp"
#include "base/parallel_loop.hpp"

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

uint64_t ComputeFileChecksum(const File& file, uint64_t begin_offset, uint64_t end_offset) {
    std::string buffer(64 << 10, '\0');
    uint64_t checksum = 0;
    for (uint64_t offset = begin_offset; offset < end_offset; offset += buffer.size()) {
        checksum = ComputeChecksum({buffer.data(), file.ReadAt(offset, buffer)}, checksum);
    }
    return checksum;
}

}  // namespace

std::optional<std::string> ReadVersionPrefix(const std::filesystem::path& path) {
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
    if (!is_checksummed && IsWithinTimestampResolution(status.st_ctim)) {
        return std::nullopt;
    }
    return std::format("{} {} {} {}.{} {}.{} {};", status.st_dev, status.st_ino, byte_count, status.st_mtim.tv_sec,
                       status.st_mtim.tv_nsec, status.st_ctim.tv_sec, status.st_ctim.tv_nsec,
                       is_checksummed ? ComputeFileChecksum(file, 0, byte_count) : 0);
}

std::string CompleteFileVersion(const std::filesystem::path& path, const std::string& prefix) {
    constexpr uint64_t kPartBytes = 16 << 20;
    constexpr size_t kMaxThreadCount = 8;
    const File file(path, O_RDONLY);
    const uint64_t byte_count = file.GetSize();
    if (byte_count <= kMaxChecksummedFileBytes || HasReliableTimestamps(file)) {
        return prefix;
    }
    std::vector<uint64_t> checksums((byte_count + kPartBytes - 1) / kPartBytes);
    RunParallelLoop(checksums.size(), kMaxThreadCount, [&](size_t index) {
        checksums[index] =
            ComputeFileChecksum(file, index * kPartBytes, std::min((index + 1) * kPartBytes, byte_count));
    });
    return prefix + std::to_string(ComputeChecksum(absl::StrJoin(checksums, " ")));
}

uint64_t CountChecksummedBytes(const std::filesystem::path& path) {
    const File file(path, O_RDONLY);
    const uint64_t byte_count = file.GetSize();
    return byte_count <= kMaxChecksummedFileBytes || !HasReliableTimestamps(file) ? byte_count : 0;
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
