// Detects any change to a local file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace splitplan {

/// The version of a file up to this size includes a checksum of its content.
inline constexpr uint64_t kMaxChecksummedFileBytes = 16 << 20;

/// Returns the inexpensive part of the file's version. Returns nullopt if `path` is not a non-empty regular file, or if
/// the file is large and so new that an edit could leave its timestamps unchanged.
std::optional<std::string> ReadVersionPrefix(const std::filesystem::path& path);

/// Extends `prefix` to a value that differs after every later edit of the file. This reads the whole of a large file
/// unless its file system is known to update timestamps for every write.
std::string CompleteFileVersion(const std::filesystem::path& path, const std::string& prefix);

/// Returns the number of bytes that ReadVersionPrefix and CompleteFileVersion read.
uint64_t CountChecksummedBytes(const std::filesystem::path& path);

/// Makes the next write through an existing memory mapping change the file's version. The kernel updates timestamps
/// only when a write makes a clean page dirty. Returns true if content that was read before the call can be stale.
bool ArmChangeDetection(const std::filesystem::path& path);

}  // namespace splitplan
