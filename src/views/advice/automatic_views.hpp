// Creates the views that recurring scans repay, and drops those that are unused. See journal/automatic-views.md.
#pragma once

#include <memory>

#include "base/periodic_task.hpp"
#include "query/history/history_service.hpp"
#include "storage/committer.hpp"
#include "views/advice/table_advisor.hpp"
#include "write/job_election.hpp"

namespace splitplan {

/// Runs on the coordinator that wins `election`, which only avoids duplicate work. It commits definitions, and leaves
/// the builds to ViewMaintenance. It never changes a view that a user created. The arguments must outlive it.
class AutomaticViews {
public:
    AutomaticViews(const proto::MaintenanceConfig& config, HistoryService& history, Committer& committer,
                   const WorkerAccess& workers, JobElection& election);
    ~AutomaticViews() { stop_source_.request_stop(); }

private:
    using Clock = std::chrono::steady_clock;

    struct TableSample {
        Clock::time_point time;
        uint64_t row_count = 0;
        uint64_t last_segment_id = 0;
    };
    struct TableProgress {
        std::unique_ptr<TableAdvisor> advisor;
        TableSample advisor_sample;  ///< The table when `advisor` was created.
        uint32_t schema_version = 0;
        TableSample rate_sample;  ///< The table when the next two members were last updated.
        double appended_rows_per_second = 0;
        double commits_per_second = 0;
    };

    void RunPass();
    TableProgress& UpdateProgress(const Snapshot& head, const proto::TableState& table);
    void UpdateTable(const Snapshot& head, const proto::TableState& table, std::vector<proto::ShapeTotal> shapes,
                     const proto::WorkloadTotals& totals);
    /// Returns the time since a query last read `view`, or since it was first seen.
    std::chrono::microseconds MeasureIdleTime(const proto::ViewState& view, const proto::WorkloadTotals& totals);
    /// Returns true if it has dropped any.
    bool DropObsoleteViews(const proto::TableState& table, const std::vector<views::ViewCandidate>& descriptions,
                           const views::ViewAdvisor& advisor, const proto::WorkloadTotals& totals,
                           TableAdvisor& table_advisor);
    /// Returns the index to add, if one pays and fits in the budget, or drops one if they exceed it.
    views::ViewSelection UpdateIndexes(const proto::TableState& table,
                                       const std::vector<views::ViewCandidate>& descriptions,
                                       const views::TableWorkload& workload, const views::SelectionPolicy& policy,
                                       TableAdvisor& table_advisor);
    void CreateViews(const proto::TableState& table, const views::ViewSelection& selection,
                     TableAdvisor& table_advisor);
    void DropView(const proto::TableState& table, uint64_t view_id, std::string_view reason);
    void CommitChange(const TableChange& change);

    double budget_percent_;
    double index_budget_percent_;
    std::chrono::seconds min_recurrence_time_;
    std::chrono::seconds max_unused_time_;
    double scan_overhead_;
    std::chrono::seconds interval_;
    HistoryService& history_;
    Committer& committer_;
    JobElection& election_;
    std::stop_source stop_source_;
    RewriteClient rewrites_;
    std::map<uint64_t, TableProgress> progress_by_table_id_;
    Clock::time_point sample_deadline_;  ///< Of the current pass.
    PeriodicTask task_;
};

}  // namespace splitplan
