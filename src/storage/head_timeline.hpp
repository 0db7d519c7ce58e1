// When each head was first seen, by monotonic clocks, which a step of the wall clock does not affect.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "base/mutex.hpp"

namespace splitplan {

/// Thread-safe.
class HeadTimeline {
public:
    using Clock = std::chrono::steady_clock;

    /// `snapshot_id` must have been committed before `time`.
    void RecordHead(uint64_t snapshot_id, Clock::time_point time = Clock::now());

    /// Returns the latest snapshot that is known to be at least `age` old, which can be that of 1% earlier.
    /// Returns nullopt if the timeline is younger than `age`.
    std::optional<uint64_t> FindSnapshotOfAge(std::chrono::seconds age, Clock::time_point now = Clock::now());

    /// Returns pairs of a snapshot id and its minimum age in milliseconds, separated by spaces.
    std::string FormatAges(Clock::time_point now = Clock::now());
    /// Adds the result of a FormatAges call that preceded `now`, in any process. The time between the two is not
    /// counted.
    void MergeAges(const std::string& ages, Clock::time_point now = Clock::now());

private:
    struct Sample {
        Clock::time_point time;
        uint64_t snapshot_id = 0;
    };

    Mutex mutex_;
    std::vector<Sample> samples_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace splitplan
