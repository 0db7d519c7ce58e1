// Selects the uncovered segments that one update of a view builds. "Newest" refers to the order of the segment tree.
#pragma once

#include <chrono>
#include <functional>
#include <map>

#include "base/mutex.hpp"
#include "storage/manifest_store.hpp"
#include "storage/table_layout.hpp"

namespace splitplan {

/// A view has two updates that can run at the same time, so that large work does not delay the parts of new commits.
enum class UpdateScope : uint8_t {
    kRecent,   ///< The rows that queries read, and small merges.
    kBacklog,  ///< The older rows of a view with an urgent_row_count, and large merges.
    kAll,
};

/// Orders segments as their tree does. It refers to the segment.
using TreePosition = std::tuple<size_t, std::string_view, uint64_t>;
TreePosition GetTreePosition(const proto::Segment& segment);

inline uint64_t CountCoveredRows(const proto::TableState& table, const proto::ViewState& view) {
    return table.root().row_count() - view.uncovered_root().row_count();
}

/// Returns true until `view` covers about as many rows as its queries read.
bool IsInFirstBuild(const proto::TableState& table, const proto::ViewState& view);

struct BuildWindow {
    UpdateScope scope = UpdateScope::kAll;
    uint64_t row_count = 0;
    std::function<bool(const proto::Segment&)> accepts_segment;
};

/// Returns, in the order of the tree, the accepted segments of the scope among the newest `row_count` uncovered rows.
/// If there are none, the window moves on to older rows. It splits no partition that is small compared to it.
SegmentGroup ListBuildSegments(ManifestStore& manifests, const proto::TableState& table, const proto::ViewState& view,
                               const BuildWindow& window);

/// Remembers the inputs of builds that failed on a row, so that one such row leaves only its own segment uncovered.
/// Thread-safe.
class FailedBuilds {
public:
    enum class Status : uint8_t {
        kUnknown,
        kSuspected,  ///< A build of several segments failed, so each is built alone.
        kFailed,     ///< It is skipped until the entry expires or a correction changes its rows.
    };

    void RecordFailure(uint64_t view_id, const SegmentGroup& inputs);
    [[nodiscard]] Status GetStatus(uint64_t view_id, const proto::Segment& segment) const;

private:
    using Clock = std::chrono::steady_clock;

    struct Entry {
        Status status = Status::kUnknown;
        Clock::time_point expiry_time;
    };

    mutable Mutex mutex_;
    std::map<std::pair<uint64_t, std::string>, Entry> entries_ ABSL_GUARDED_BY(mutex_);  ///< By view and content id.
};

}  // namespace splitplan
