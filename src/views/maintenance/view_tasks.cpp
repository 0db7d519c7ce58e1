#include "views/maintenance/view_tasks.hpp"

#include <algorithm>
#include <numeric>

#include "ingest/table_definition.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"
#include "views/maintenance/view_backlog.hpp"
#include "views/maintenance/view_layout.hpp"

namespace splitplan {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kDropCheckInterval(1);
/// A commit does not depend on the views, so a slow one delays it by at most this time.
constexpr std::chrono::seconds kCoverTimeout(60);

bool HasView(const PinnedSnapshot& snapshot, const std::string& table_name, uint64_t view_id) {
    const proto::TableState* table = snapshot.FindTable(table_name);
    return table != nullptr && std::ranges::any_of(table->views(), [&](const proto::ViewState& view) {
               return view.schema().table_id() == view_id;
           });
}

/// The outputs of a compaction inherit the parts of its inputs, so only its uncovered inputs need parts.
std::vector<proto::Segment> SelectBuildInputs(ManifestStore& manifests, const proto::ViewState& view,
                                              const TableChange& change) {
    if (change.operation != TableOperation::kCompact) {
        std::vector<proto::Segment> segments = change.added_segments;
        std::ranges::for_each(segments, &proto::Segment::clear_segment_id);
        return segments;
    }
    SegmentIdRanges input_ids;
    for (const auto& segment : change.removed_segments) {
        auto& range = *input_ids.Add();
        range.set_partition_value(segment.partition_value());
        range.set_first_segment_id(segment.segment_id());
        range.set_last_segment_id(segment.segment_id());
    }
    return FindSegmentsById(manifests, view.uncovered_root(), input_ids);
}

}  // namespace

proto::ViewState DefineView(const std::string& query, const proto::TableSchema& table) {
    const auto definition = GetViewDefinition(query, table);
    proto::ViewState view;
    view.set_query(query);
    *view.mutable_schema() = definition->part_schema;
    view.mutable_schema()->set_schema_version(kViewSchemaVersion);
    view.mutable_base_column_ids()->Assign(definition->base_column_ids.begin(), definition->base_column_ids.end());
    return view;
}

proto::ViewState DefineBuildableView(const std::string& name, const std::string& query, const proto::TableState& table,
                                     const RewriteClient& rewrites) {
    proto::ViewState view = DefineView(query, table.schema());
    view.set_name(name);
    IngestSession session({});
    for (const auto& column : view.schema().columns()) {
        RequireStorableType(column.name(), ParseTypeName(session, column.type()));
    }
    ViewTasks tasks(table);
    tasks.AddBuild(view, /*base_segments=*/{}, ViewPriority::kQuery);
    tasks.AddMerge(view, /*view_segments=*/{}, ViewPriority::kQuery);
    tasks.CheckPlans(rewrites);
    return view;
}

ViewQuery& ViewTasks::AddTask(const proto::ViewState& view, ViewEdit::Kind kind, std::vector<proto::Segment> inputs,
                              const proto::TableSchema& source, ViewPriority priority) {
    Task& task = tasks_.emplace_back();
    task.query = {.input_schema = source, .input_segments = inputs, .view_schema = view.schema(), .priority = priority};
    std::ranges::transform(source.columns(), std::back_inserter(task.query.input_column_ids),
                           &proto::ColumnSchema::column_id);
    task.edit = {.kind = kind, .view_id = view.schema().table_id(), .inputs = std::move(inputs)};
    return task.query;
}

void ViewTasks::AddBuild(const proto::ViewState& view, std::vector<proto::Segment> base_segments,
                         ViewPriority priority) {
    const auto definition = GetDefinition(view);
    ViewQuery& query = AddTask(view, ViewEdit::Kind::kBuild, std::move(base_segments), table_.schema(), priority);
    query.input_column_ids = definition->base_column_ids;
    query.make_sql = [definition](const std::string& rows_sql) { return views::MakeBuildSql(*definition, rows_sql); };
}

void ViewTasks::AddRollup(const proto::ViewState& view, std::vector<proto::Segment> base_segments,
                          const proto::ViewState& fine_view, std::vector<proto::Segment> fine_segments,
                          ViewPriority priority) {
    ViewQuery& query = AddTask(view, ViewEdit::Kind::kBuild, std::move(base_segments), fine_view.schema(), priority);
    query.input_segments = std::move(fine_segments);
    query.make_sql = [coarse = GetDefinition(view), fine = GetDefinition(fine_view)](const std::string& rows_sql) {
        return views::MakeRollupSql(*coarse, *fine, rows_sql).value();
    };
}

void ViewTasks::AddMerge(const proto::ViewState& view, std::vector<proto::Segment> view_segments,
                         ViewPriority priority) {
    ViewQuery& query = AddTask(view, ViewEdit::Kind::kMerge, std::move(view_segments), view.schema(), priority);
    query.make_sql = [definition = GetDefinition(view)](const std::string& rows_sql) {
        return views::MakeMergeSql(*definition, rows_sql);
    };
}

bool ViewTasks::CanRollUp(const proto::ViewState& view, const proto::ViewState& fine_view) const {
    const auto fine = ResolveView(fine_view, table_.schema()).definition;
    return fine && views::MakeRollupSql(*GetDefinition(view), *fine, "").has_value();
}

void ViewTasks::CheckPlans(const RewriteClient& rewrites) const {
    for (const Task& task : tasks_) {
        CheckViewQuery(rewrites, task.query);
    }
}

void ViewTasks::LimitTasks(Database& database, Clock::time_point deadline) {
    for (Task& task : tasks_) {
        task.query.check_cancellation = [this, &database, deadline, view_id = task.edit.view_id,
                                         next_check_time = Clock::now() + kDropCheckInterval]() mutable {
            const auto now = Clock::now();
            if (now >= deadline) {
                throw Error(ErrorCode::kCancelled, "the update of view_id={} reached its deadline", view_id);
            }
            if (now >= next_check_time) {
                next_check_time = now + kDropCheckInterval;
                if (!HasView(*database.PinHead(), table_.schema().name(), view_id)) {
                    throw Error(ErrorCode::kCancelled, "view_id={} was dropped during its update", view_id);
                }
            }
        };
    }
}

std::vector<ViewTasks::Failure> ViewTasks::RunTasks(const RewriteClient& rewrites, LeaseId lease_id,
                                                    TableChange& change) {
    if (tasks_.empty()) {
        return {};
    }
    ReachFaultPoint("view.before_tasks");
    std::vector<size_t> order(tasks_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater(), [&](size_t index) {
        const SegmentGroup& inputs = tasks_[index].edit.inputs;
        return inputs.empty() ? TreePosition() : GetTreePosition(inputs.back());
    });
    rewrites.DistributeTasks(order.size(), [&](size_t index, size_t /*worker_index*/) {
        Task& task = tasks_[order[index]];
        try {
            if (!task.query.input_segments.empty()) {
                task.edit.read_row_count = SumRowCounts(task.query.input_segments);
                task.edit.outputs = RunViewQuery(rewrites, task.query, lease_id);
            }
        } catch (const Error& error) {
            task.error = error;
        }
    });
    std::vector<Failure> failures;
    for (Task& task : std::exchange(tasks_, {})) {
        if (task.error) {
            failures.push_back({.edit = std::move(task.edit), .error = *task.error});
        } else {
            change.view_edits.push_back(std::move(task.edit));
        }
    }
    ReachFaultPoint("view.before_commit");
    return failures;
}

void CoverNewSegments(Database& database, const PinnedSnapshot& head, const RewriteClient& rewrites, LeaseId lease_id,
                      TableChange& change) {
    change.view_edits.clear();
    const proto::TableState* table = head.FindTable(change.table.name());
    if (table == nullptr || table->views().empty()) {
        return;
    }
    ViewTasks tasks(*table);
    ManifestStore& manifests = database.GetManifests();
    for (const proto::ViewState& view : table->views()) {
        if (!ResolveView(view, table->schema()).definition || (view.is_automatic() && !view.was_built())) {
            continue;
        }
        for (auto& group : PlanViewBuilds(SelectBuildInputs(manifests, view, change),
                                          ReadBuildLayout(manifests, *table, view, rewrites.CountThreads()))) {
            tasks.AddBuild(view, std::move(group), ViewPriority::kQuery);
        }
    }
    tasks.LimitTasks(database, Clock::now() + kCoverTimeout);
    tasks.RunTasks(rewrites, lease_id, change);
}

}  // namespace splitplan
