// What the CPU scheduler and the column cache's load queues share about one query.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>

namespace splitplan {

/// Costs are in microseconds of one CPU slot. Thread-safe.
struct LoadAccount {
    /// Preserves the order of positive values.
    static constexpr uint64_t MakeRank(double value) { return std::bit_cast<uint64_t>(value); }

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
