#include "worker/resident_memory.hpp"

#include <absl/cleanup/cleanup.h>

#include "base/thread.hpp"
#include "containment/execution_guard.hpp"
#include "worker/heap_usage.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::milliseconds kResizeTimeout{500};
/// The tasks that hold the memory can be waiting for the load.
constexpr std::chrono::seconds kDecoderTimeout{3};
/// A task waits without checking for its cancellation.
constexpr std::chrono::milliseconds kTaskTimeout{250};
constexpr std::chrono::milliseconds kDecoderPollInterval{25};

uint64_t SubtractSaturating(uint64_t minuend, uint64_t subtrahend) { return minuend - std::min(minuend, subtrahend); }

}  // namespace

ResidentMemory::ResidentMemory(const proto::WorkerConfig& config)
    : limit_bytes_(config.memory_limit_bytes()), headroom_bytes_((limit_bytes_ - config.memory_cache_bytes()) / 4) {}

void ResidentMemory::ResizeCache(ColumnCache& cache) {
    std::unique_lock lock(mutex_);
    const uint64_t target_bytes =
        SubtractSaturating(limit_bytes_ - headroom_bytes_, std::exchange(requested_bytes_, 0));
    ++started_resize_count_;
    lock.unlock();
    const bool is_within_target = TryShrinkResidentMemory(std::min(target_bytes, limit_bytes_ / 4 * 3));
    const uint64_t cache_bytes = cache.GetMemoryBytes();
    cache.LimitMemory(SubtractSaturating(cache_bytes + target_bytes, GetAnonymousResidentBytes()));
    if (!is_within_target && cache.GetMemoryBytes() < cache_bytes) {
        TryShrinkResidentMemory(target_bytes);
    }
    lock.lock();
    finished_resize_count_ = started_resize_count_;
    cache_resized_.notify_all();
}

bool ResidentMemory::TryMakeRoom(uint64_t byte_count) {
    if (byte_count >= limit_bytes_) {
        return false;
    }
    if (TryShrinkResidentMemory(SubtractSaturating(limit_bytes_ - (headroom_bytes_ / 2), byte_count))) {
        return true;
    }
    if (std::unique_lock lock(mutex_); started_resize_count_ > 0) {
        requested_bytes_ += byte_count;
        cache_resized_.wait_for(lock, kResizeTimeout,
                                [this, count = started_resize_count_] { return finished_resize_count_ > count; });
    }
    return GetAnonymousResidentBytes() + byte_count <= limit_bytes_;
}

bool ResidentMemory::WaitForRoom(uint64_t byte_count) {
    const auto deadline = std::chrono::steady_clock::now() + kTaskTimeout;
    while (approved_bytes_ > 0 && !TryMakeRoom(byte_count + approved_bytes_) &&
           std::chrono::steady_clock::now() < deadline) {
        std::this_thread::sleep_for(kDecoderPollInterval);
    }
    return TryMakeRoom(byte_count);
}

uint64_t ResidentMemory::GetScanReserveBytes() const { return expected_bytes_ + GetFileResidentBytes(); }

void ResidentMemory::WaitForDecoders(const std::function<void()>& check_cancellation) {
    while (approved_bytes_ > 0 && !TryMakeRoom(approved_bytes_ + GetScanReserveBytes())) {
        check_cancellation();
        std::this_thread::sleep_for(kDecoderPollInterval);
    }
}

void ResidentMemory::RunDecoder(const std::function<void()>& decode) {
    // A guard leaves a CPU timer on its thread, whose signal would interrupt the system calls of a loader.
    StartAsyncTask([&] {
        uint64_t checked_bytes = 0;
        uint64_t latest_bytes = 0;
        bool leaves_scan_reserve = true;
        const absl::Cleanup end_approval = [&] { approved_bytes_ -= latest_bytes; };
        ExecutionGuard guard([&](uint64_t decoder_bytes) {
            checked_bytes = std::min(checked_bytes, decoder_bytes);
            const uint64_t added_bytes = decoder_bytes - checked_bytes;
            if (decoder_bytes >= kMinLargeLoadBytes && added_bytes >= ExecutionGuard::kMemoryStepBytes) {
                checked_bytes = decoder_bytes;
                approved_bytes_ -= std::exchange(latest_bytes, 0);
                leaves_scan_reserve = WaitForDecoderRoom(decoder_bytes, added_bytes, leaves_scan_reserve);
                approved_bytes_ += latest_bytes = added_bytes;
            }
        });
        guard.RunGuarded(decode);
    }).get();
}

bool ResidentMemory::WaitForDecoderRoom(uint64_t decoder_bytes, uint64_t added_bytes, bool leaves_scan_reserve) {
    const auto deadline = std::chrono::steady_clock::now() + kDecoderTimeout;
    while (!TryMakeRoom(added_bytes + approved_bytes_ + (leaves_scan_reserve ? GetScanReserveBytes() : 0))) {
        if (decoder_bytes > limit_bytes_ || std::chrono::steady_clock::now() >= deadline) {
            // The scans can be waiting for this load, or need less than they expect.
            if (TryMakeRoom(added_bytes + approved_bytes_)) {
                return false;
            }
            throw Error(decoder_bytes > limit_bytes_ - (2 * headroom_bytes_) ? ErrorCode::kLimitExceeded
                                                                             : ErrorCode::kOverloaded,
                        "decoding one column of a row group needs byte_count={} or more, which is not free within a "
                        "worker's memory_limit_bytes={}; select smaller columns, or raise that limit",
                        decoder_bytes, limit_bytes_);
        }
        std::this_thread::sleep_for(kDecoderPollInterval);
    }
    return leaves_scan_reserve;
}

}  // namespace splitplan
