// Finds when the workers of one stage finished, and what the last one waited for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>

#include "proto/profile.pb.h"

namespace splitplan {

/// A task finishes at its dispatch time plus the duration that its worker measured. So the times need no synchronized
/// clocks, and exclude the network and a relay's batching. All times are microseconds since the query's arrival.
/// Not thread-safe.
class StageTailRecorder {
public:
    void RecordDispatch(uint32_t attempt_id, uint64_t dispatch_time) { dispatch_times_[attempt_id] = dispatch_time; }
    /// If the attempt was sent before `producer` finished, as in a chain, returns that time, from which it then counts.
    std::optional<uint64_t> DeferDispatch(uint32_t attempt_id, const StageTailRecorder& producer);
    /// A task that was not dispatched, such as a relay's merge, finishes at the `arrival_time` of its result.
    void RecordTask(const proto::TaskProfile& task, uint64_t arrival_time);
    /// Sets the tail of `stage`, relative to its start_microseconds. Does nothing if no task was recorded.
    void SetTail(proto::StageProfile& stage) const;

private:
    struct WorkerTotals {
        uint64_t finish_time = 0;
        uint64_t task_count = 0;
        uint64_t cpu_microseconds = 0;
        /// The times of the task that finished last.
        uint64_t task_elapsed_microseconds = 0;
        uint64_t task_queueing_microseconds = 0;
        uint64_t task_io_microseconds = 0;
        uint64_t task_cpu_microseconds = 0;
    };

    absl::flat_hash_map<uint32_t, uint64_t> dispatch_times_;  ///< Of the attempts without a result, by attempt_id.
    absl::flat_hash_map<std::string, WorkerTotals> workers_;
    uint64_t deferred_dispatch_time_ = 0;
};

}  // namespace splitplan
