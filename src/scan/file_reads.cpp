#include "scan/file_reads.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <prometheus/counter.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/metrics.hpp"

namespace splitplan {
namespace {

/// Limits on one submission. The contexts of all processes count against the system's fs.aio-max-nr.
constexpr size_t kMaxReadCount = 128;
constexpr size_t kMaxFileCount = 32;
/// The kernel truncates a request for read-ahead to the device's limit, which by default is at least this.
constexpr uint64_t kMaxAdviceBytes = 128 << 10;

struct OpenedRead {
    FileRead* read = nullptr;
    int descriptor = -1;
};

/// Owns a context of io_setup(2). Not thread-safe.
class AsynchronousReader {
public:
    AsynchronousReader() { syscall(SYS_io_setup, kMaxReadCount, &context_); }
    AsynchronousReader(const AsynchronousReader&) = delete;
    AsynchronousReader& operator=(const AsynchronousReader&) = delete;
    ~AsynchronousReader() { DestroyContext(); }

    [[nodiscard]] bool IsAvailable() const { return context_ != 0; }

    void ReadRanges(std::span<const OpenedRead> reads) {
        std::array<iocb, kMaxReadCount> requests;
        std::array<iocb*, kMaxReadCount> pointers;
        for (size_t index = 0; index < reads.size(); ++index) {
            const auto [read, descriptor] = reads[index];
            requests[index] = {.aio_data = index,
                               .aio_lio_opcode = IOCB_CMD_PREAD,
                               .aio_fildes = static_cast<uint32_t>(descriptor),
                               .aio_buf = reinterpret_cast<uintptr_t>(read->buffer.data()),
                               .aio_nbytes = read->buffer.size(),
                               .aio_offset = static_cast<int64_t>(read->offset)};
            pointers[index] = &requests[index];
        }
        std::array<io_event, kMaxReadCount> events;
        int64_t pending_count = syscall(SYS_io_submit, context_, reads.size(), pointers.data());
        while (pending_count > 0) {
            const int64_t event_count =
                syscall(SYS_io_getevents, context_, pending_count, pending_count, events.data(), nullptr);
            if (event_count < 0 && errno != EINTR) {
                DestroyContext();
                return;
            }
            for (const io_event& event : std::span(events).first(std::max<int64_t>(event_count, 0))) {
                FileRead& read = *reads[event.data].read;
                read.has_succeeded = std::cmp_greater_equal(event.res, read.required_bytes);
                --pending_count;
            }
        }
    }

private:
    /// Waits for the reads in progress.
    void DestroyContext() {
        if (IsAvailable()) {
            syscall(SYS_io_destroy, std::exchange(context_, 0));
        }
    }

    aio_context_t context_ = 0;
};

void ReadBufferedRanges(std::span<const OpenedRead> reads) {
    for (int previous_descriptor = -1; const auto [read, descriptor] : reads) {
        if (std::exchange(previous_descriptor, descriptor) != descriptor) {
            posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
        }
        for (uint64_t offset = 0; offset < read->required_bytes; offset += kMaxAdviceBytes) {
            posix_fadvise(descriptor, static_cast<off_t>(read->offset + offset),
                          static_cast<off_t>(std::min(kMaxAdviceBytes, read->required_bytes - offset)),
                          POSIX_FADV_WILLNEED);
        }
    }
    for (const auto [read, descriptor] : reads) {
        uint64_t offset = 0;
        while (offset < read->required_bytes) {
            const ssize_t byte_count = pread(descriptor, read->buffer.data() + offset, read->required_bytes - offset,
                                             static_cast<off_t>(read->offset + offset));
            if (byte_count == 0 || (byte_count < 0 && errno != EINTR)) {
                break;
            }
            offset += std::max<ssize_t>(byte_count, 0);
        }
        read->has_succeeded = offset == read->required_bytes;
    }
}

bool IsAligned(const FileRead& read) {
    const uint64_t bits = read.offset | reinterpret_cast<uintptr_t>(read.buffer.data()) | read.buffer.size();
    return bits % kDirectReadAlignment == 0;
}

/// Passes the reads that `is_selected` accepts, and whose files open with `flags`, to `submit` in groups.
void SubmitGroups(std::span<FileRead> reads, int flags, const auto& is_selected, const auto& submit) {
    for (auto read = reads.begin(); (read = std::find_if(read, reads.end(), is_selected)) != reads.end();) {
        std::array<OpenedRead, kMaxReadCount> group;
        std::array<int, kMaxFileCount> descriptors{};
        size_t read_count = 0;
        size_t file_count = 0;
        const absl::Cleanup close_files = [&] { std::for_each_n(descriptors.begin(), file_count, close); };
        for (; read != reads.end() && read_count < kMaxReadCount && file_count < kMaxFileCount; ++read) {
            if (!is_selected(*read)) {
                continue;
            }
            if (read_count > 0 && group[read_count - 1].read->path == read->path) {
                group[read_count++] = {.read = &*read, .descriptor = descriptors[file_count - 1]};
            } else if (const int descriptor = open(read->path->c_str(), flags | O_CLOEXEC); descriptor >= 0) {
                descriptors[file_count++] = descriptor;
                group[read_count++] = {.read = &*read, .descriptor = descriptor};
            }
        }
        submit(std::span(group).first(read_count));
    }
}

}  // namespace

void ReadFileRanges(std::span<FileRead> reads, ReadMode mode) {
    static auto& read_bytes = prometheus::BuildCounter()
                                  .Name("splitplan_disk_cache_read_bytes_total")
                                  .Help("Bytes read from the files of the disk cache")
                                  .Register(*GetMetricsRegistry())
                                  .Add({});
    if (mode == ReadMode::kDirect) {
        thread_local AsynchronousReader reader;
        if (reader.IsAvailable()) {
            SubmitGroups(reads, O_RDONLY | O_DIRECT, IsAligned, [](auto group) { reader.ReadRanges(group); });
        }
    }
    SubmitGroups(reads, O_RDONLY, [](const FileRead& read) { return !read.has_succeeded; }, ReadBufferedRanges);
    uint64_t byte_count = 0;
    for (const FileRead& read : reads) {
        byte_count += read.has_succeeded ? read.required_bytes : 0;
    }
    read_bytes.Increment(static_cast<double>(byte_count));
}

}  // namespace splitplan
