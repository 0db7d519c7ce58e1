#include "storage/view_change.hpp"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/error.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/schema_validation.hpp"
#include "storage/view_editor.hpp"

namespace splitplan {
namespace {

/// A view counts as built although the latest commits are uncovered.
constexpr uint64_t kUncoveredShareDivisor = 100;

uint64_t GetViewId(const proto::ViewState& view) { return view.schema().table_id(); }

void AddViewWithoutParts(proto::TableState& table, proto::ViewState view) {
    view.clear_segment_root();
    view.clear_part_root();
    *view.mutable_uncovered_root() = table.root();
    *table.add_views() = std::move(view);
}

void CreateView(const PinnedSnapshot& parent, proto::ViewState view, proto::TableState& table) {
    if (FindView(parent, view.name())) {
        throw Error(ErrorCode::kCommitConflict, "a concurrent commit created materialized view \"{}\"", view.name());
    }
    if (!view.is_automatic() &&
        std::cmp_greater_equal(std::ranges::count(table.views(), false, &proto::ViewState::is_automatic),
                               kMaxManualViewCount)) {
        throw Error(ErrorCode::kLimitExceeded, "table \"{}\" has reached its limit of {} materialized views; drop one",
                    table.schema().name(), kMaxManualViewCount);
    }
    view.mutable_schema()->set_table_id(parent.GetId() + 1);
    view.mutable_schema()->set_name(table.schema().name());
    ValidateSchema(view.schema());
    AddViewWithoutParts(table, std::move(view));
}

bool HasSameColumn(const proto::TableSchema& left, const proto::TableSchema& right, uint32_t column_id) {
    const auto left_column = std::ranges::find(left.columns(), column_id, &proto::ColumnSchema::column_id);
    const auto right_column = std::ranges::find(right.columns(), column_id, &proto::ColumnSchema::column_id);
    return left_column != left.columns().end() && right_column != right.columns().end() &&
           left_column->name() == right_column->name() && left_column->type() == right_column->type();
}

/// A rollback restores rows, not views: `table` keeps the views of `parent` whose columns it has, with the parts that
/// they had in the restored snapshot. A dropped table regains its views, unless their names have been reused.
void RestoreViews(const PinnedSnapshot& parent, proto::TableState& table) {
    auto past_views = std::exchange(*table.mutable_views(), {});
    const proto::TableState* current_table = parent.FindTable(table.schema().name());
    if (current_table == nullptr) {
        for (auto& view : past_views) {
            if (!FindView(parent, view.name())) {
                *table.add_views() = std::move(view);
            }
        }
        return;
    }
    for (const auto& view : current_table->views()) {
        if (const auto past_view = std::ranges::find(past_views, GetViewId(view), GetViewId);
            past_view != past_views.end()) {
            // The rollback of a dropped table can have lowered the counter below the ids in the restored trees.
            past_view->set_last_entry_id(std::max(past_view->last_entry_id(), view.last_entry_id()));
            *table.add_views() = *past_view;
        } else if (std::ranges::all_of(view.base_column_ids(), [&](uint32_t column_id) {
                       return HasSameColumn(current_table->schema(), table.schema(), column_id);
                   })) {
            AddViewWithoutParts(table, view);
        }
    }
}

/// Returns `segments`, in which those of this commit have their ids from `new_segments`.
std::vector<proto::Segment> AssignIds(std::vector<proto::Segment> segments,
                                      std::span<const proto::Segment> new_segments) {
    for (auto& segment : segments) {
        if (segment.segment_id() == 0) {
            const auto match = std::ranges::find(new_segments, segment.object_key(), &proto::Segment::object_key);
            segment.set_segment_id(match == new_segments.end() ? 0 : match->segment_id());
        }
    }
    return segments;
}

/// Returns false if a commit since the edit was prepared has removed or changed one of its inputs.
bool TryApplyEdit(const ViewEdit& edit, std::span<const proto::Segment> new_segments, ViewEditor& editor) {
    switch (edit.kind) {
        case ViewEdit::Kind::kBuild:
            return editor.TryAddPart(AssignIds(edit.inputs, new_segments), edit.outputs);
        case ViewEdit::Kind::kMerge:
            return editor.TryMergeSegments(edit.inputs, edit.outputs);
        case ViewEdit::Kind::kCorrect:
            return editor.TryCorrectPart(edit.corrected_segments, edit.inputs, edit.outputs);
        case ViewEdit::Kind::kDiscard:
            std::ranges::for_each(edit.inputs, std::bind_front(&ViewEditor::DiscardSegment, &editor));
    }
    return true;
}

void RemoveBaseSegments(const TableChange& change, std::span<const proto::Segment> new_segments, ViewEditor& editor) {
    struct PartitionRewrite {
        std::vector<const proto::Segment*> inputs;
        std::vector<const proto::Segment*> outputs;
        uint64_t removed_row_count = 0;
    };
    std::map<std::string_view, PartitionRewrite> partitions;
    for (const auto& segment : change.removed_segments) {
        if (editor.IsCorrected(segment)) {
            continue;
        }
        PartitionRewrite& rewrite = partitions[segment.partition_value()];
        rewrite.inputs.push_back(&segment);
        rewrite.removed_row_count += CountLiveRows(segment);
    }
    for (const auto& segment : new_segments) {
        if (const auto partition = partitions.find(segment.partition_value()); partition != partitions.end()) {
            partition->second.outputs.push_back(&segment);
            partition->second.removed_row_count -= CountLiveRows(segment);
        }
    }
    for (auto& [partition_value, rewrite] : partitions) {
        // Only a compaction keeps the rows of each partition.
        if (change.operation != TableOperation::kCompact || rewrite.removed_row_count != 0) {
            rewrite.outputs.clear();
        }
        editor.ReplaceBaseSegments(rewrite.inputs, rewrite.outputs);
    }
}

void EditView(const TableChange& change, std::span<const proto::Segment> new_segments, proto::ViewState& view,
              ViewEditor& editor) {
    std::ranges::for_each(new_segments, std::bind_front(&ViewEditor::AddBaseSegment, &editor));
    for (const ViewEdit& edit : change.view_edits) {
        if (edit.view_id != GetViewId(view)) {
            continue;
        }
        ValidateSegments(view.schema(), edit.outputs);
        view.set_upkeep_read_row_count(view.upkeep_read_row_count() + edit.read_row_count);
        for (const proto::Segment& output : edit.outputs) {
            const uint64_t byte_count = KeepsInputs(edit) ? 0 : output.byte_count();
            view.set_upkeep_written_byte_count(view.upkeep_written_byte_count() + byte_count);
        }
        // Skipping the edit of a correction discards its part. So does a compaction with an uncovered input, for the
        // parts of its other inputs.
        if (!TryApplyEdit(edit, new_segments, editor) &&
            (edit.kind == ViewEdit::Kind::kCorrect ||
             (change.operation == TableOperation::kCompact &&
              !std::ranges::all_of(edit.inputs, std::bind_front(&ViewEditor::IsCovered, &editor))))) {
            throw Error(ErrorCode::kCommitConflict,
                        "a concurrent commit changed materialized view \"{}\"; repeat the operation", view.name());
        }
    }
    RemoveBaseSegments(change, new_segments, editor);
    // A discarded part restores its segments as they were in the parent, so all discards precede the other changes.
    for (const auto& [segment, deletion_vector] : change.updated_segments) {
        if (!editor.IsCorrected(segment)) {
            editor.DeleteBaseRows(segment, deletion_vector);
        }
    }
    for (const auto& [segment, deletion_vector] : change.updated_segments) {
        if (editor.IsCorrected(segment)) {
            editor.DeleteBaseRows(segment, deletion_vector);
        }
    }
    for (const proto::Segment& segment : change.removed_segments) {
        if (editor.IsCorrected(segment)) {
            editor.RemoveBaseSegment(segment);
        }
    }
}

}  // namespace

bool KeepsInputs(const ViewEdit& edit) {
    return edit.kind == ViewEdit::Kind::kCorrect &&
           std::ranges::equal(edit.inputs, edit.outputs, {}, &proto::Segment::object_key, &proto::Segment::object_key);
}

std::optional<ViewLocation> FindView(const PinnedSnapshot& snapshot, std::string_view name) {
    for (const auto& table : snapshot.GetManifest().tables()) {
        for (const auto& view : table.views()) {
            if (absl::EqualsIgnoreCase(view.name(), name)) {
                return ViewLocation{.table = &table, .view = &view};
            }
        }
    }
    return std::nullopt;
}

void DropDependentViews(const proto::TableSchema& new_schema, proto::TableState& table) {
    const auto is_dependent = [&](const proto::ViewState& view) {
        const bool has_definition = new_schema.name() == table.schema().name() &&
                                    std::ranges::all_of(view.base_column_ids(), [&](uint32_t column_id) {
                                        return HasSameColumn(table.schema(), new_schema, column_id);
                                    });
        if (!has_definition && !view.is_automatic()) {
            throw Error(ErrorCode::kInvalidArgument,
                        "materialized view or index \"{}\" depends on the name or on a changed column of table "
                        "\"{}\"; drop it first",
                        view.name(), table.schema().name());
        }
        return !has_definition;
    };
    google::protobuf::erase_if(*table.mutable_views(), is_dependent);
}

void UpdateViews(ManifestStore& manifests, const PinnedSnapshot& parent, const TableChange& change,
                 std::span<const proto::Segment> new_segments, proto::TableState& table, ManifestBuilder& builder) {
    auto& views = *table.mutable_views();
    if (change.operation == TableOperation::kCreateView) {
        CreateView(parent, change.view, table);
    } else if (change.operation == TableOperation::kDropView) {
        if (const auto view = std::ranges::find(views, GetViewId(change.view), GetViewId); view != views.end()) {
            views.erase(view);
        }
    } else if (change.operation == TableOperation::kRollback) {
        RestoreViews(parent, table);
    } else {
        for (proto::ViewState& view : views) {
            ViewEditor editor(manifests, view, table.root());
            EditView(change, new_segments, view, editor);
            editor.StoreTrees(builder);
            view.set_was_built(view.was_built() ||
                               view.uncovered_root().row_count() <= table.root().row_count() / kUncoveredShareDivisor);
        }
    }
}

}  // namespace splitplan
