#include "extension/file_cache/recorded_pipe.hpp"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <format>

namespace splitplan {
namespace {

constexpr size_t kMaxRecordedBytes = 128 << 20;

class PipeCursor final : public duckdb::FileHandle {
public:
    PipeCursor(duckdb::FileSystem& owner, const std::string& pipe_path, duckdb::FileOpenFlags open_flags,
               PipeSource source)
        : FileHandle(owner, pipe_path, open_flags), source_(std::move(source)) {}

    void Close() override {}

    /// Leaves an even number of bytes unfilled, because DuckDB's decoder of UTF-16 needs whole code units.
    size_t ReadBytes(std::span<char> output) {
        const uint64_t start_offset = offset_;
        while (!output.empty()) {
            const bool records_bytes = !source_.is_scanning || !*source_.is_scanning;
            const size_t byte_count = source_.pipe->ReadAt(offset_, output, source_.file, records_bytes);
            offset_ += byte_count;
            output = output.subspan(byte_count);
            if (byte_count == 0 || output.size() % 2 == 0) {
                break;
            }
        }
        return offset_ - start_offset;
    }

private:
    PipeSource source_;
    uint64_t offset_ = 0;
};

/// The operations on a PipeCursor, which DuckDB wraps in its own handle for pipes.
class PipeCursorFileSystem final : public duckdb::FileSystem {
public:
    [[nodiscard]] std::string GetName() const override { return "PipeCursorFileSystem"; }
    duckdb::FileType GetFileType(duckdb::FileHandle& /*handle*/) override { return duckdb::FileType::FILE_TYPE_FIFO; }

    using FileSystem::Read;
    int64_t Read(duckdb::FileHandle& handle, void* buffer, int64_t byte_count) override {
        return static_cast<int64_t>(
            handle.Cast<PipeCursor>().ReadBytes({static_cast<char*>(buffer), static_cast<size_t>(byte_count)}));
    }
};

}  // namespace

File OpenPipeFile(const std::string& path) { return {path, O_RDONLY}; }

std::optional<File> TryOpenPipeFile(const std::string& path, std::chrono::milliseconds timeout) {
    File file(path, O_RDONLY | O_NONBLOCK);
    pollfd request{.fd = file.GetDescriptor(), .events = POLLIN};
    const int event_count = poll(&request, 1, static_cast<int>(timeout.count()));
    if (event_count < 0) {
        ThrowSystemError("poll", path);
    }
    if (event_count == 0) {
        // A writer can be connected without having written. tee consumes nothing, and returns 0 if there is none.
        std::array<int, 2> descriptors{};
        if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
            ThrowSystemError("pipe2", path);
        }
        const bool has_writer = tee(file.GetDescriptor(), descriptors[1], 1, SPLICE_F_NONBLOCK) != 0;
        std::ranges::for_each(descriptors, close);
        if (!has_writer) {
            return std::nullopt;
        }
    }
    if (fcntl(file.GetDescriptor(), F_SETFL, 0) != 0) {  // NOLINT(cppcoreguidelines-pro-type-vararg)
        ThrowSystemError("fcntl", path);
    }
    return file;
}

size_t RecordedPipe::ReadAt(uint64_t offset, std::span<char> output, const std::optional<File>& cursor_file,
                            bool records_bytes) {
    const std::scoped_lock lock(mutex_);
    if (offset < recorded_bytes_.size()) {
        return recorded_bytes_.copy(output.data(), output.size(), offset);
    }
    if (offset < end_offset_) {
        throw duckdb::InvalidInputException(
            std::format("pipe '{}' cannot be read twice; save it to a file or a table", path_));
    }
    const auto& file = cursor_file ? cursor_file : file_;
    const ssize_t byte_count = has_ended_ || !file ? 0 : read(file->GetDescriptor(), output.data(), output.size());
    if (byte_count < 0) {
        ThrowSystemError("read", path_);
    }
    end_offset_ += byte_count;
    if (byte_count == 0) {
        has_ended_ = true;
        file_.reset();
    } else if (recorded_bytes_.size() == offset && end_offset_ <= kMaxRecordedBytes && records_bytes) {
        recorded_bytes_.append(output.data(), byte_count);
    } else {
        std::string().swap(recorded_bytes_);
    }
    return byte_count;
}

duckdb::unique_ptr<duckdb::FileHandle> CreatePipeCursor(const std::string& path, duckdb::FileOpenFlags flags,
                                                        PipeSource source) {
    static PipeCursorFileSystem file_system;
    return duckdb::make_uniq<PipeCursor>(file_system, path, flags, std::move(source));
}

}  // namespace splitplan
