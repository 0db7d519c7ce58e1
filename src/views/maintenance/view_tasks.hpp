// Has the workers compute the segments of materialized views.
#pragma once

#include "storage/database.hpp"
#include "views/definition_cache.hpp"
#include "views/maintenance/view_query.hpp"

namespace splitplan {

/// Returns a view of `table` without a name, an id and parts. Throws the errors of GetViewDefinition.
proto::ViewState DefineView(const std::string& query, const proto::TableSchema& table);

/// Like DefineView, but with a name, and also throws if the view's rows cannot be computed or stored.
proto::ViewState DefineBuildableView(const std::string& name, const std::string& query, const proto::TableState& table,
                                     const RewriteClient& rewrites);

/// A batch of tasks for the views of one table, which must outlive it. Not thread-safe.
class ViewTasks {
public:
    struct Failure {
        ViewEdit edit;
        Error error;
    };

    explicit ViewTasks(const proto::TableState& table) : table_(table) {}

    void AddBuild(const proto::ViewState& view, std::vector<proto::Segment> base_segments, ViewPriority priority);
    /// Like AddBuild, but reads `fine_segments`, the part of `fine_view` for `base_segments`. Requires CanRollUp.
    void AddRollup(const proto::ViewState& view, std::vector<proto::Segment> base_segments,
                   const proto::ViewState& fine_view, std::vector<proto::Segment> fine_segments, ViewPriority priority);
    void AddMerge(const proto::ViewState& view, std::vector<proto::Segment> view_segments, ViewPriority priority);

    [[nodiscard]] bool CanRollUp(const proto::ViewState& view, const proto::ViewState& fine_view) const;
    [[nodiscard]] size_t GetCount() const { return tasks_.size(); }

    /// Throws the error of the first task that cannot be planned.
    void CheckPlans(const RewriteClient& rewrites) const;
    /// Makes each task that has been added fail with CANCELLED at `deadline`, or soon after its view is dropped.
    void LimitTasks(Database& database, std::chrono::steady_clock::time_point deadline);
    /// Adds the edit of each task that succeeds to `change`, and returns the others. The tasks start in descending
    /// order of their inputs, so all views read a segment at about the same time, and workers download it once.
    std::vector<Failure> RunTasks(const RewriteClient& rewrites, LeaseId lease_id, TableChange& change);

private:
    struct Task {
        ViewEdit edit;
        ViewQuery query;
        std::optional<Error> error;
    };

    /// The query reads all columns of `source`.
    ViewQuery& AddTask(const proto::ViewState& view, ViewEdit::Kind kind, std::vector<proto::Segment> inputs,
                       const proto::TableSchema& source, ViewPriority priority);
    [[nodiscard]] std::shared_ptr<const views::ViewDefinition> GetDefinition(const proto::ViewState& view) const {
        return GetViewDefinition(view, table_.schema());
    }

    const proto::TableState& table_;
    std::vector<Task> tasks_;
};

/// Adds parts to `change` so that every view of its table covers the segments that it adds. Rows for which a view's
/// query fails, or takes over a minute, stay uncovered.
void CoverNewSegments(Database& database, const PinnedSnapshot& head, const RewriteClient& rewrites, LeaseId lease_id,
                      TableChange& change);

}  // namespace splitplan
