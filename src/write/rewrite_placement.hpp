// Chooses the worker of each attempt of a rewrite.
#pragma once

#include <chrono>
#include <map>
#include <vector>

#include "base/mutex.hpp"
#include "catalog/membership.hpp"

namespace splitplan {

/// Moves a worker to the end of the failover order for some minutes after it has reported UNAVAILABLE, as without the
/// object store, for a rewrite that another worker then completed. Thread-safe.
class RewritePlacement {
public:
    using Clock = std::chrono::steady_clock;

    /// `workers` is not empty. Consecutive values of `attempt_index` visit all of them. The first round skips
    /// those in `unavailable_worker_names` while another remains.
    [[nodiscard]] const NodeDescription& SelectWorker(
        const std::vector<NodeDescription>& workers, size_t worker_index, size_t attempt_index, Clock::time_point now,
        const std::vector<std::string>& unavailable_worker_names = {}) const;
    /// Records that `worker_name` completed a rewrite for which `unavailable_worker_names` had reported UNAVAILABLE.
    void RecordSuccess(const std::string& worker_name, const std::vector<std::string>& unavailable_worker_names,
                       Clock::time_point now);

private:
    mutable Mutex mutex_;
    std::map<std::string, Clock::time_point> demotion_end_times_ ABSL_GUARDED_BY(mutex_);  ///< By worker name.
};

}  // namespace splitplan
