// Keeps the materialized views complete and merged in the background.
#pragma once

#include <future>
#include <list>
#include <map>

#include "base/periodic_task.hpp"
#include "storage/committer.hpp"
#include "views/maintenance/view_update.hpp"
#include "write/crash_backoff.hpp"
#include "write/job_election.hpp"

namespace splitplan {

/// Runs on the one coordinator that wins an election, which only avoids duplicate work. Tables are updated
/// concurrently. The views of one table share an update and its commit, unless that fails or is slow. The first
/// builds of automatic views share other updates, which make one pass over the table, and so do their backlogs.
class ViewMaintenance {
public:
    ViewMaintenance(std::chrono::seconds interval, Committer& committer, const WorkerAccess& workers,
                    JobElection& election);
    ~ViewMaintenance() { stop_source_.request_stop(); }

private:
    using Clock = std::chrono::steady_clock;

    using ProgressKey = std::pair<uint64_t, UpdateScope>;  ///< With the id of a view.

    struct ViewProgress {
        std::string complete_version;  ///< The trees for which the view last needed no update.
        Clock::time_point next_update_time;
        bool is_updating = false;
        bool is_in_first_build = false;
        bool is_isolated = false;  ///< It does not share an update until it is complete again.
        CrashBackoff crash_backoff;
        uint64_t crashed_row_count = 0;  ///< The uncovered rows at the last crash.
    };
    struct UpdatedView {
        ProgressKey key;
        std::string name;
        std::string version;
        uint64_t uncovered_row_count = 0;
        bool is_in_first_build = false;
    };
    struct Update {
        std::vector<UpdatedView> views;  ///< Of one table, with equal scopes and `is_in_first_build`.
        Clock::time_point start_time;
        std::future<ViewUpdateResult> result;
    };

    /// Collects the finished updates and starts those that are due. It waits for none.
    void RunPass();
    /// Returns the views of each update that can start, the longest waiting first.
    std::vector<std::vector<UpdatedView>> ListDueUpdates(const PinnedSnapshot& head);
    /// Returns nullopt unless an update of `view` in `scope` can start.
    std::optional<UpdatedView> DescribeDueView(const proto::TableState& table, const proto::ViewState& view,
                                               UpdateScope scope);
    void StartUpdate(std::vector<UpdatedView> views);
    void FinishUpdate(Update& update);
    static void RecordFailure(const UpdatedView& view, const Error& error, bool is_shared, ViewProgress& progress);

    std::chrono::seconds interval_;
    Committer& committer_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    JobElection& election_;
    std::map<ProgressKey, ViewProgress> progress_by_key_;
    FailedBuilds failed_builds_;
    Clock::time_point next_pass_time_;
    std::list<Update> updates_;  ///< Its destructor waits for them.
    PeriodicTask task_;
};

}  // namespace splitplan
