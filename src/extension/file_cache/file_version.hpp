// Detects any change to a local file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace splitplan {

/// The version of a file up to this size includes a checksum of its content.
inline constexpr uint64_t kMaxChecksummedFileBytes = 16 << 20;

/// Returns a value that differs after every later edit of the file. Returns nullopt if `path` is not a non-empty
/// regular file, or if the file is large and an edit could leave its timestamps unchanged.
std::optional<std::string> ReadFileVersion(const std::filesystem::path& path);

/// Makes the next write through an existing memory mapping change the file's version. The kernel updates timestamps
/// only when a write makes a clean page dirty. Returns true if content that was read before the call can be stale.
bool ArmChangeDetection(const std::filesystem::path& path);

}  // namespace splitplan
