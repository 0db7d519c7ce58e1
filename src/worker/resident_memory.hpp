// Keeps the whole process within its memory limit, including the memory that no share covers.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "proto/config.pb.h"
#include "scan/column_cache.hpp"

namespace splitplan {

/// Measures the resident memory. Near the limit, it releases free pages, and then shrinks the column cache.
/// Thread-safe.
class ResidentMemory {
public:
    explicit ResidentMemory(const proto::WorkerConfig& config);

    /// Sets the capacity of `cache` to what the rest of the process leaves. Call it periodically.
    void ResizeCache(ColumnCache& cache);
    /// Returns true if `byte_count` more bytes fit within the limit. It can wait for the next ResizeCache, because the
    /// calling thread can hold the cache's mutex.
    bool TryMakeRoom(uint64_t byte_count);
    /// Like TryMakeRoom, but also waits briefly for running decoders to free their memory.
    bool WaitForRoom(uint64_t byte_count);
    /// Replaces `previous_bytes` with `byte_count` in the growth that scans expect, for which decoders leave room.
    void UpdateExpectedBytes(uint64_t previous_bytes, uint64_t byte_count) {
        expected_bytes_ += byte_count - previous_bytes;
    }
    /// Waits while running decoders leave no room for that growth. `check_cancellation` can throw to end the wait.
    void WaitForDecoders(const std::function<void()>& check_cancellation);
    /// A DecoderRunner. Throws LIMIT_EXCEEDED if `decode` is too large for the worker, and OVERLOADED if other work
    /// holds the memory.
    void RunDecoder(const std::function<void()>& decode);

private:
    [[nodiscard]] uint64_t GetScanReserveBytes() const;
    /// Returns false if the decoder goes on without leaving GetScanReserveBytes free.
    bool WaitForDecoderRoom(uint64_t decoder_bytes, uint64_t added_bytes, bool leaves_scan_reserve);

    uint64_t limit_bytes_;
    uint64_t headroom_bytes_;  ///< The column cache leaves this much of the limit free.
    /// The sum of the latest allocation of each running decoder, whose pages may not be resident yet.
    std::atomic<uint64_t> approved_bytes_ = 0;
    std::atomic<uint64_t> expected_bytes_ = 0;
    std::mutex mutex_;
    std::condition_variable cache_resized_;
    uint64_t requested_bytes_ = 0;  ///< By the calls that wait for the next resize.
    uint64_t started_resize_count_ = 0;
    uint64_t finished_resize_count_ = 0;
};

}  // namespace splitplan
