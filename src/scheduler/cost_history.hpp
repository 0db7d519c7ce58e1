// Predicts a query's service from that of earlier queries of the same shape. See docs/workers.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "scheduler/executable_query.hpp"

namespace splitplan {

struct CostHistoryOptions {
    size_t max_shape_count = 20'000;
    size_t max_sample_count = 8;  ///< Per shape.
    /// A sample is scaled up by at most this factor, because part of its cost does not grow with its rows.
    double max_row_ratio = 4;
};

/// The estimates err on the low side: a query that exceeds its estimate is demoted as it runs, whereas one whose
/// estimate is too high waits for larger ones. Performs no I/O and reads no clock. Thread-safe.
class CostHistory {
public:
    explicit CostHistory(const CostHistoryOptions& options = {}) : options_(options) {}

    /// Returns the lower quartile of the shape's samples, scaled by rows, or 0 if it has none.
    [[nodiscard]] std::chrono::microseconds EstimateService(const ExecutableQuery& query);
    /// `statistics` sums the finished tasks. If the query did not finish, they count only if they exceed its
    /// `expected_service`. Loads from the object store do not count, because the next query finds their columns cached.
    void RecordQuery(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics, bool has_finished);

private:
    struct Sample {
        double row_count = 0;
        double microseconds = 0;
    };
    using SamplesByShape = absl::flat_hash_map<uint64_t, std::vector<Sample>>;

    /// Returns nullptr for an unknown shape. Moves a known one to `recent_samples_`.
    std::vector<Sample>* FindSamples(uint64_t shape_hash);
    std::vector<Sample>& AddShape(uint64_t shape_hash, std::vector<Sample> samples);

    const CostHistoryOptions options_;
    std::mutex mutex_;
    /// When the recent generation is full, it replaces the older one.
    SamplesByShape recent_samples_;
    SamplesByShape older_samples_;
};

}  // namespace splitplan
