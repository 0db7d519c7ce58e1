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
/// concurrently. The views of one table share an update and its commit, unless that fails or is slow. A view's
/// first build has updates of its own.
class ViewMaintenance {
public:
    ViewMaintenance(std::chrono::seconds interval, Committer& committer, const WorkerAccess& workers,
                    JobElection& election);
    ~ViewMaintenance() { stop_source_.request_stop(); }

private:
    using Clock = std::chrono::steady_clock;

    struct ViewProgress {
        std::string complete_version;  ///< The trees for which the view last needed no update.
        Clock::time_point next_update_time;
        bool is_updating = false;
        bool is_isolated = false;  ///< It does not share an update until it is complete again.
        CrashBackoff crash_backoff;
        uint64_t crashed_row_count = 0;  ///< The uncovered rows at the last crash.
    };
    struct UpdatedView {
        uint64_t view_id = 0;
        std::string name;
        std::string version;
        uint64_t uncovered_row_count = 0;
        bool was_built = false;
    };
    struct Update {
        std::vector<UpdatedView> views;  ///< Of one table.
        Clock::time_point start_time;
        std::future<ViewUpdateResult> result;
    };

    /// Collects the finished updates and starts those that are due. It waits for none.
    void RunPass();
    /// Returns the views of each update that can start, the longest waiting first.
    std::vector<std::vector<UpdatedView>> ListDueUpdates(const PinnedSnapshot& head);
    void StartUpdate(std::vector<UpdatedView> views);
    void FinishUpdate(Update& update);
    static void RecordFailure(const UpdatedView& view, const Error& error, bool is_shared, ViewProgress& progress);

    std::chrono::seconds interval_;
    Committer& committer_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    JobElection& election_;
    std::map<uint64_t, ViewProgress> progress_by_view_id_;
    Clock::time_point next_pass_time_;
    std::list<Update> updates_;  ///< Its destructor waits for them.
    PeriodicTask task_;
};

}  // namespace splitplan
