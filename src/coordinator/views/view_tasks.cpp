#include "coordinator/views/view_tasks.hpp"

#include <algorithm>

#include "coordinator/views/definition_cache.hpp"
#include "storage/fault_point.hpp"
#include "storage/segment_tree.hpp"
#include "storage/view_planner.hpp"

namespace splitplan {
namespace {

/// See RewriteSegmentsRequest.view_query.
constexpr const char* kInputRowsSql = "FROM input_rows";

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

ViewTasks::Task& ViewTasks::AddTask(const proto::ViewState& view, ViewEdit::Kind kind,
                                    std::vector<proto::Segment> inputs) {
    Task& task = tasks_.emplace_back();
    task.rewrite.input_segments = inputs;
    task.edit = {.kind = kind, .view_id = view.schema().table_id(), .inputs = std::move(inputs)};
    task.request.set_is_background(true);
    *task.request.mutable_view_schema() = view.schema();
    return task;
}

void ViewTasks::AddBuild(const proto::ViewState& view, std::vector<proto::Segment> base_segments, bool is_background) {
    auto& request = AddTask(view, ViewEdit::Kind::kBuild, std::move(base_segments)).request;
    request.set_is_background(is_background);
    *request.mutable_table() = table_.schema();
    request.set_view_query(views::MakeBuildSql(*GetViewDefinition(view.query(), table_.schema()), kInputRowsSql));
}

void ViewTasks::AddRollup(const proto::ViewState& view, std::vector<proto::Segment> base_segments,
                          const proto::ViewState& fine_view, std::vector<proto::Segment> fine_segments) {
    Task& task = AddTask(view, ViewEdit::Kind::kBuild, std::move(base_segments));
    task.rewrite.input_segments = std::move(fine_segments);
    *task.request.mutable_table() = fine_view.schema();
    task.request.set_view_query(MakeRollupQuery(view, fine_view));
}

void ViewTasks::AddMerge(const proto::ViewState& view, std::vector<proto::Segment> view_segments) {
    auto& request = AddTask(view, ViewEdit::Kind::kMerge, std::move(view_segments)).request;
    *request.mutable_table() = view.schema();
    request.set_view_query(views::MakeMergeSql(*GetViewDefinition(view.query(), table_.schema()), kInputRowsSql));
}

std::string ViewTasks::MakeRollupQuery(const proto::ViewState& view, const proto::ViewState& fine_view) const {
    return views::MakeRollupSql(*GetViewDefinition(view.query(), table_.schema()),
                                *GetViewDefinition(fine_view.query(), table_.schema()), kInputRowsSql)
        .value_or("");
}

std::vector<Error> ViewTasks::RunTasks(const RewriteClient& rewrites, LeaseId lease_id, TableChange& change) {
    if (tasks_.empty()) {
        return {};
    }
    ReachFaultPoint("view.before_tasks");
    rewrites.DistributeTasks(tasks_.size(), [&](size_t index, size_t worker_index) {
        Task& task = tasks_[index];
        task.request.set_lease_id(lease_id);
        if (!task.rewrite.input_segments.empty()) {
            rewrites.RunRewrite(task.request, worker_index, task.rewrite);
        }
    });
    std::vector<Error> errors;
    for (Task& task : std::exchange(tasks_, {})) {
        try {
            if (task.rewrite.error) {
                std::rethrow_exception(task.rewrite.error);
            }
            if (!task.rewrite.removed_segments.empty()) {
                throw Error(ErrorCode::kVersionMismatch, "a worker ignored view_query; upgrade every worker");
            }
            task.edit.outputs = std::move(task.rewrite.output_segments);
            change.view_edits.push_back(std::move(task.edit));
        } catch (const Error& error) {
            errors.push_back(error);
        }
    }
    ReachFaultPoint("view.before_commit");
    return errors;
}

std::optional<Error> CoverNewSegments(Database& database, const PinnedSnapshot& head, const RewriteClient& rewrites,
                                      LeaseId lease_id, TableChange& change) {
    change.view_edits.clear();
    const proto::TableState* table = head.FindTable(change.table.name());
    if (table == nullptr || table->views().empty()) {
        return std::nullopt;
    }
    ViewTasks tasks(*table);
    ManifestStore& manifests = database.GetManifests();
    for (const proto::ViewState& view : table->views()) {
        for (auto& group :
             PlanViewBuilds(SelectBuildInputs(manifests, view, change), SearchTree(manifests, view.part_root(), {}))) {
            tasks.AddBuild(view, std::move(group), change.operation == TableOperation::kCompact);
        }
    }
    const std::vector<Error> errors = tasks.RunTasks(rewrites, lease_id, change);
    const auto error = std::ranges::find_if(errors, &Error::IsRetryable);
    return error == errors.end() ? std::nullopt : std::optional(*error);
}

}  // namespace splitplan
