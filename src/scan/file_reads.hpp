// Reads many ranges of many files with few system calls and one wait.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace splitplan {

/// Direct reads need offsets, addresses and sizes that are multiples of this.
inline constexpr uint64_t kDirectReadAlignment = 4096;

enum class ReadMode : uint8_t {
    kBuffered,  ///< Through the kernel's page cache.
    kDirect,    ///< O_DIRECT with io_submit(2). A read that is unaligned, or that the system refuses, is buffered.
};

struct FileRead {
    const std::string* path = nullptr;  ///< Consecutive reads with the same pointer share a descriptor.
    uint64_t offset = 0;
    std::span<char> buffer;
    uint64_t required_bytes = 0;  ///< The file can end in the rest of `buffer`.
    bool has_succeeded = false;
};

/// Submits `reads` concurrently, waits for them, and sets each `has_succeeded`. Thread-safe.
void ReadFileRanges(std::span<FileRead> reads, ReadMode mode);

}  // namespace splitplan
