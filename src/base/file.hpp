// File I/O. A failure throws an Error that names the operation, the path and errno.
#pragma once

#include <fcntl.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

namespace splitplan {

/// Throws the Error for the current errno: UNAVAILABLE for a device fault or an exhausted resource, which another node
/// may not have, and INVALID_ARGUMENT otherwise.
[[noreturn]] void ThrowSystemError(std::string_view operation, std::string_view argument);

/// Returns true if `message` contains the description of ENOSPC.
bool IsDiskFullMessage(std::string_view message);

/// Owns a file descriptor. Reads and writes are positional, so they are thread-safe.
class File {
public:
    /// `flags` are those of open(2), to which O_CLOEXEC is added. A created file has mode 0600.
    File(std::filesystem::path path, int flags);
    File(File&& other) noexcept;
    File& operator=(File&& other) noexcept;
    ~File();

    /// Creates an anonymous file in memory. `name` appears in error messages.
    static File CreateInMemory(const std::string& name);

    [[nodiscard]] int GetDescriptor() const { return descriptor_; }
    [[nodiscard]] uint64_t GetSize() const;
    /// Returns the number of bytes read, which is less than the size of `buffer` only at the end of the file.
    [[nodiscard]] size_t ReadAt(uint64_t offset, std::span<char> buffer) const;
    void WriteAt(uint64_t offset, std::string_view content) const;
    void Sync() const;

private:
    File() = default;

    std::filesystem::path path_;
    int descriptor_ = -1;
};

/// Reads to the end of the file. `path` can be a pipe or a procfs file.
std::string ReadFile(const std::filesystem::path& path);

/// Replaces `path` atomically and durably with a file of mode 0600.
void WriteFileAtomically(const std::filesystem::path& path, std::string_view content);

/// Creates `path` and its parents. A newly created `path` has mode 0700.
void CreatePrivateDirectory(const std::filesystem::path& path);

}  // namespace splitplan
