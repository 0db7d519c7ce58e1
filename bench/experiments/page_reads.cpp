// Compares ways to read batches of scattered ranges from a file that is not in the page cache.
// Usage: page_reads_experiment FILE, with a file of at least 1 GiB. See journal/page-cache.md.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <format>
#include <functional>
#include <iostream>
#include <random>
#include <span>
#include <system_error>
#include <vector>

namespace {

constexpr int64_t kFileBytes = 1 << 30;
constexpr int64_t kMaxRangeBytes = 256 << 10;
constexpr size_t kBatchSize = 16;
constexpr size_t kRangeCount = 1024;

using Offsets = std::span<const int64_t>;

void CheckCall(bool has_succeeded) {
    if (!has_succeeded) {
        throw std::system_error(errno, std::generic_category());
    }
}

class Experiment {
public:
    Experiment(const char* path, int64_t range_bytes)
        : buffered_file_(open(path, O_RDONLY)),
          direct_file_(open(path, O_RDONLY | O_DIRECT)),
          range_bytes_(range_bytes) {
        CheckCall(buffered_file_ >= 0 && direct_file_ >= 0 && syscall(SYS_io_setup, kBatchSize, &context_) == 0);
        posix_fadvise(buffered_file_, 0, 0, POSIX_FADV_RANDOM);
        for (int64_t offset = 0; offset < kFileBytes; offset += 4 * range_bytes) {
            offsets_.push_back(offset);
        }
        std::ranges::shuffle(offsets_, std::random_device());
        offsets_.resize(kRangeCount);
    }

    void CompareMethods() {
        MeasureMethod("pread", [&](Offsets offsets) { ReadRanges(buffered_file_, offsets); });
        MeasureMethod("O_DIRECT, pread", [&](Offsets offsets) { ReadRanges(direct_file_, offsets); });
        MeasureMethod("O_DIRECT, io_submit", [&](Offsets offsets) { SubmitRanges(offsets); });
        MeasureMethod("mmap, WILLNEED", [&](Offsets offsets) { MapRanges(offsets); });
        MeasureMethod("WILLNEED, pread", [&](Offsets offsets) {
            for (const int64_t offset : offsets) {
                posix_fadvise(buffered_file_, offset, range_bytes_, POSIX_FADV_WILLNEED);
            }
            ReadRanges(buffered_file_, offsets);
        });
        MeasureMethod("cached, pread", [&](Offsets offsets) { ReadRanges(buffered_file_, offsets); }, false);
        MeasureMethod("cached, mmap", [&](Offsets offsets) { MapRanges(offsets); }, false);
    }

private:
    void ReadRanges(int file, Offsets offsets) const {
        for (size_t index = 0; index < offsets.size(); ++index) {
            CheckCall(pread(file, &buffer[index * range_bytes_], range_bytes_, offsets[index]) == range_bytes_);
        }
    }

    void SubmitRanges(Offsets offsets) const {
        std::array<iocb, kBatchSize> requests{};
        std::array<iocb*, kBatchSize> pointers{};
        for (size_t index = 0; index < kBatchSize; ++index) {
            requests[index].aio_fildes = direct_file_;
            requests[index].aio_buf = reinterpret_cast<uintptr_t>(&buffer[index * range_bytes_]);
            requests[index].aio_nbytes = range_bytes_;
            requests[index].aio_offset = offsets[index];
            pointers[index] = &requests[index];
        }
        std::array<io_event, kBatchSize> events{};
        CheckCall(syscall(SYS_io_submit, context_, kBatchSize, pointers.data()) == kBatchSize);
        CheckCall(syscall(SYS_io_getevents, context_, kBatchSize, kBatchSize, events.data(), nullptr) == kBatchSize);
    }

    void MapRanges(Offsets offsets) const {
        auto* bytes = static_cast<char*>(mmap(nullptr, kFileBytes, PROT_READ, MAP_SHARED, buffered_file_, 0));
        CheckCall(bytes != MAP_FAILED);
        madvise(bytes, kFileBytes, MADV_RANDOM);
        for (const int64_t offset : offsets) {
            madvise(bytes + offset, range_bytes_, MADV_WILLNEED);
        }
        for (const int64_t offset : offsets) {  // The copy stands for the checksum, which reads every byte.
            std::copy_n(bytes + offset, range_bytes_, buffer.data());
        }
        munmap(bytes, kFileBytes);
    }

    void MeasureMethod(std::string_view name, const std::function<void(Offsets)>& read_batch, bool is_cold = true) {
        if (is_cold) {
            posix_fadvise(buffered_file_, 0, 0, POSIX_FADV_DONTNEED);
        }
        const auto start_time = std::chrono::steady_clock::now();
        const std::clock_t start_clock = std::clock();
        for (size_t index = 0; index < kRangeCount; index += kBatchSize) {
            read_batch(Offsets(offsets_).subspan(index, kBatchSize));
        }
        const std::chrono::duration<double, std::micro> duration = std::chrono::steady_clock::now() - start_time;
        std::cout << std::format("{:>4} KiB  {:<20} {:8.1f} us CPU {:8.1f} us wall per range\n", range_bytes_ >> 10,
                                 name, static_cast<double>(std::clock() - start_clock) / kRangeCount,
                                 duration.count() / kRangeCount);
    }

    alignas(4096) static inline std::array<char, kBatchSize * kMaxRangeBytes> buffer;

    int buffered_file_;
    int direct_file_;
    int64_t range_bytes_;
    aio_context_t context_ = 0;
    std::vector<int64_t> offsets_;
};

}  // namespace

int main(int argument_count, char** arguments) try {
    for (const int64_t range_bytes : {int64_t{4} << 10, int64_t{32} << 10, kMaxRangeBytes}) {
        Experiment(argument_count == 2 ? arguments[1] : "", range_bytes).CompareMethods();
    }
} catch (const std::exception& exception) {
    std::cerr << exception.what() << "\nusage: page_reads_experiment FILE\n";
    return 1;
}
