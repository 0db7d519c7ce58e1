// What the CPU scheduler and the column cache's load queues share about one query.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>

namespace splitplan {

/// Costs are in microseconds of one CPU slot. Thread-safe.
struct LoadAccount {
    /// Orders queries by `level`, below 256, and then by `start_time`.
    static constexpr uint64_t MakeRank(uint32_t level, std::chrono::microseconds start_time) {
        constexpr uint32_t kTimeBitCount = 56;
        return (uint64_t{level} << kTimeBitCount) |
               (static_cast<uint64_t>(start_time.count()) % (1ULL << kTimeBitCount));
    }

    std::atomic<uint64_t> rank = 0;  ///< The queued load with the lowest rank starts next.
    /// The cost of the loads that the run queue has not yet added to the query's service.
    std::atomic<uint64_t> uncharged_microseconds = 0;
    // The cost of the loads that no task has reported to the coordinator yet.
    std::atomic<uint64_t> unreported_store_microseconds = 0;
    std::atomic<uint64_t> unreported_disk_microseconds = 0;
};

/// The account of the query that waits for a load. Null for a load that no query waits for, which ranks last.
using LoadPriority = std::shared_ptr<LoadAccount>;

}  // namespace splitplan
