// Measures the size of candidate views by building them on a few segments.
#pragma once

#include <future>

#include "storage/database.hpp"
#include "views/advice/view_candidates.hpp"
#include "write/rewrite_client.hpp"

namespace splitplan {

struct SampledSize {
    double row_fraction = 0;
    double value_bytes = 0;
};

/// One batch of builds, which runs on its own thread and commits nothing. The destructor cancels it. Not thread-safe.
class ViewSamples {
public:
    struct Result {
        views::ViewCandidate view;
        std::optional<SampledSize> size;  ///< Unset if the view cannot be built.
    };

    /// `database` and `workers` must outlive it.
    ViewSamples(Database& database, const WorkerAccess& workers, proto::TableState table,
                std::vector<views::ViewCandidate> views, SegmentGroup sample);
    ~ViewSamples() { stop_source_.request_stop(); }

    /// Returns true once the builds have ended, or false at `deadline`. Throws CANCELLED as `caller` does.
    [[nodiscard]] bool WaitForResults(const RewriteClient& caller,
                                      std::chrono::steady_clock::time_point deadline) const;
    /// Throws the retryable error of a build.
    std::vector<Result> TakeResults() { return results_.get(); }

private:
    std::stop_source stop_source_;
    std::future<std::vector<Result>> results_;
};

}  // namespace splitplan
