// Lets several readers read one pipe from its start.
#pragma once

#include <duckdb/common/file_system.hpp>

#include <atomic>
#include <chrono>
#include <memory>
#include <mutex>
#include <optional>
#include <span>

#include "base/file.hpp"

namespace splitplan {

/// Opens a pipe for reading, and waits for a writer as open(2) does.
File OpenPipeFile(const std::string& path);

/// Returns nullopt if no writer opens the named pipe within `timeout`.
std::optional<File> TryOpenPipeFile(const std::string& path, std::chrono::milliseconds timeout);

/// The first bytes of one writer. Thread-safe.
class RecordedPipe {
public:
    /// Closes `file` at the end of the input, so that the next writer of a named pipe waits for the next reader.
    /// Without `file`, each cursor needs its own.
    RecordedPipe(std::string path, std::optional<File> file) : path_(std::move(path)), file_(std::move(file)) {}

    /// Returns 0 at the end. Throws if the bytes at `offset` have been read, and are not recorded.
    size_t ReadAt(uint64_t offset, std::span<char> output, const std::optional<File>& cursor_file, bool records_bytes);

    [[nodiscard]] const std::string& GetPath() const { return path_; }
    [[nodiscard]] bool HasEnded() const { return has_ended_; }

private:
    std::string path_;
    std::mutex mutex_;
    std::optional<File> file_;
    std::string recorded_bytes_;  ///< All that have been read, or none.
    uint64_t end_offset_ = 0;
    std::atomic<bool> has_ended_ = false;
};

struct PipeSource {
    std::shared_ptr<RecordedPipe> pipe;
    std::optional<File> file;                              ///< Set if `pipe` has none.
    std::shared_ptr<const std::atomic<bool>> is_scanning;  ///< Ends the recording once it is true. Can be null.
};

/// Returns a handle that reads `source` from its start.
duckdb::unique_ptr<duckdb::FileHandle> CreatePipeCursor(const std::string& path, duckdb::FileOpenFlags flags,
                                                        PipeSource source);

}  // namespace splitplan
