// Bounds the temporary memory of a cache's loads.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

#include "base/shared_outage.hpp"

namespace splitplan {

/// The number of loader threads bounds the total memory of smaller loads.
inline constexpr uint64_t kMinLargeLoadBytes = 16 << 20;

/// Runs `decode`, which takes no lock that other loads need. It can throw to refuse one of its allocations.
using DecoderRunner = std::function<void(const std::function<void()>& decode)>;

/// Thread-safe.
class LoadMemory {
public:
    LoadMemory(uint64_t capacity_bytes, DecoderRunner run_decoder)
        : capacity_bytes_(capacity_bytes), run_decoder_(std::move(run_decoder)) {}

    /// Waits, in arrival order, until `byte_count` fits beside the other reservations, or until there are none.
    /// Returns the reservation, or nullptr at once below kMinLargeLoadBytes.
    [[nodiscard]] std::shared_ptr<void> ReserveBytes(uint64_t byte_count);
    /// Calls ReserveBytes and then `fetch`, unless another fetch has met an outage during the wait.
    [[nodiscard]] std::shared_ptr<void> ReserveAndFetch(uint64_t byte_count, const std::function<void()>& fetch);

    /// Returns the result of `decode`. With `is_limited`, it runs through `run_decoder`.
    template <typename Function>
    auto RunDecoder(bool is_limited, const Function& decode) const {
        if (!is_limited || !run_decoder_) {
            return decode();
        }
        decltype(decode()) result;
        run_decoder_([&] { result = decode(); });
        return result;
    }

private:
    uint64_t capacity_bytes_;
    DecoderRunner run_decoder_;
    SharedOutage outage_;
    std::mutex mutex_;
    std::condition_variable state_changed_;
    uint64_t reserved_bytes_ = 0;
    uint64_t request_count_ = 0;
    uint64_t admitted_count_ = 0;
};

}  // namespace splitplan
