// Supplies ViewAdvisor with the statistics of a table, and with the sizes of candidates from sample builds.
#pragma once

#include <set>

#include "storage/database.hpp"
#include "views/advice/view_advisor.hpp"
#include "views/advice/view_samples.hpp"

namespace splitplan {

/// Remembers the statistics and samples of one table, which a caller discards once the table has changed much. Not
/// thread-safe.
class TableAdvisor {
public:
    TableAdvisor(Database& database, const Snapshot& snapshot, const proto::TableState& table);

    [[nodiscard]] const views::TableStatistics& GetStatistics() const { return statistics_; }
    /// Returns the views of `table`, a later state of the same table, with their stored sizes. None is replaceable.
    [[nodiscard]] std::vector<views::ViewCandidate> DescribeViews(const proto::TableState& table) const;

    /// Builds samples of the promising candidates on the workers, and commits nothing. With `verifies_sizes`, each
    /// selected view is measured again on a much larger sample. At `deadline`, it returns the views whose sizes are
    /// known, and the samples continue for a later call.
    views::ViewSelection SelectViews(
        const RewriteClient& rewrites, const proto::TableState& table, const views::TableWorkload& workload,
        const views::ViewAdvisor& advisor, bool verifies_sizes,
        std::chrono::steady_clock::time_point deadline = std::chrono::steady_clock::time_point::max());
    /// Keeps `view` from being selected again.
    void RejectView(const views::ViewCandidate& view) { rejected_queries_.insert(view.query); }
    [[nodiscard]] bool IsRejected(const std::string& query) const { return rejected_queries_.contains(query); }
    /// Replaces the sampled size of views with the rows of `view` by its own.
    void RecordSize(const views::ViewCandidate& view);

private:
    void ApplySize(views::ViewCandidate& view, SampledSize size) const;
    /// Returns the candidates that could pay if they are as small as their keys and filters allow, the best first.
    [[nodiscard]] std::vector<views::ViewCandidate> ListPromisingViews(const proto::TableState& table,
                                                                       const views::TableWorkload& workload,
                                                                       const views::ViewAdvisor& advisor) const;
    /// Records the size of each view of `samples_`, or rejects it. Returns false if they are unfinished at `deadline`,
    /// or have failed before a finite one.
    bool TryCollectSamples(const RewriteClient& rewrites, std::chrono::steady_clock::time_point deadline);

    Database& database_;
    views::TableStatistics statistics_;
    std::map<std::string, SampledSize> sizes_;  ///< By DescribeViewRows.
    std::set<std::string> rejected_queries_;
    std::unique_ptr<ViewSamples> samples_;  ///< Null unless a batch has started and is not yet collected.
};

/// Returns a name that depends only on the arguments.
std::string MakeViewName(const std::string& prefix, const views::ViewCandidate& view);

/// Returns the shapes of `totals` by table_id.
using ShapesByTableId = std::map<uint64_t, std::vector<proto::ShapeTotal>>;
ShapesByTableId GroupShapesByTable(const proto::WorkloadTotals& totals);

/// Returns the shapes of `table`, also from before a rollback or a rename, with its current name.
std::vector<proto::ShapeTotal> ListTableShapes(const ShapesByTableId& shapes, const proto::TableState& table);

}  // namespace splitplan
