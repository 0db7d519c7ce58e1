// Predicts a query's service from that of earlier queries of the same shape. See docs/workers.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <vector>

#include "scheduler/executable_query.hpp"

namespace splitplan {

struct CostHistoryOptions {
    size_t max_key_count = 20'000;  ///< Of shapes, and likewise of users.
    size_t max_sample_count = 16;   ///< Per shape and per user.
    /// A sample is scaled up by at most this factor, because part of its cost does not grow with its rows.
    double max_row_ratio = 4;
    /// The number of recent queries with which a new one is compared.
    size_t arrival_count = 2048;
};

/// The estimates err on the low side: a query that exceeds its estimate is demoted as it runs, whereas one whose
/// estimate is too high waits for larger ones. Performs no I/O and reads no clock. Thread-safe.
class CostHistory {
public:
    explicit CostHistory(const CostHistoryOptions& options = {}) : options_(options) {}

    /// Sets `expected_service`, `routine_service` and `is_deferred` of a query that is about to start.
    void EstimateCost(ExecutableQuery& query);
    /// `statistics` sums the finished tasks. If the query did not finish, they count only if they exceed its
    /// `expected_service`. Loads from the object store do not count, because the next query finds their columns cached.
    void RecordQuery(const ExecutableQuery& query, const proto::ExecutionStatistics& statistics, bool has_finished);

private:
    struct Sample {
        uint64_t variant_hash = 0;  ///< Of the query's shape, constants and uploads.
        double row_count = 0;
        double microseconds = 0;
    };

    /// The last samples of each recently used key.
    class SampleStore {
    public:
        /// The result is valid until the next call.
        std::vector<Sample>& GetSamples(uint64_t key, const CostHistoryOptions& options);

    private:
        /// When the recent generation is full, it replaces the older one.
        absl::flat_hash_map<uint64_t, std::vector<Sample>> recent_samples_;
        absl::flat_hash_map<uint64_t, std::vector<Sample>> older_samples_;
    };

    /// Returns the lower quartile of `shape_samples`, scaled by rows. Samples of the query's own variant correct it.
    /// Returns 0 if all are of one other variant, which says little about the shape.
    [[nodiscard]] double EstimateMicroseconds(const Sample& query, const std::vector<Sample>& shape_samples,
                                              const std::vector<Sample>& user_samples) const;
    void RecordArrival(double expected_microseconds);

    const CostHistoryOptions options_;
    std::mutex mutex_;
    SampleStore samples_by_shape_;
    SampleStore samples_by_user_;
    std::vector<double> arrival_microseconds_;  ///< The expectations of recent queries, oldest first.
    double min_deferred_microseconds_ = std::numeric_limits<double>::infinity();
};

}  // namespace splitplan
