// What one query uses on one worker.
#pragma once

#include <atomic>
#include <cstdint>

namespace splitplan {

/// Summed over the query's tasks. Thread-safe.
struct QueryUsage {
    std::atomic<uint64_t> cpu_microseconds = 0;
    std::atomic<uint64_t> expected_microseconds = 0;  ///< The query's expected service, per thread.
    std::atomic<uint64_t> disk_bytes = 0;             ///< Operator spill files and task outputs.
};

}  // namespace splitplan
