#include "storage/table_change.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "base/error.hpp"
#include "storage/commit_log.hpp"
#include "storage/deletion_vector.hpp"
#include "storage/schema_validation.hpp"
#include "storage/segment_tree.hpp"
#include "storage/table_ids.hpp"
#include "storage/view_change.hpp"

namespace splitplan {
namespace {

/// Every manifest lists every table.
constexpr int kMaxTableCount = 2000;

/// CommitRecord.operation of each TableOperation.
constexpr std::array kOperationNames{"append",
                                     "replace",
                                     "compact",
                                     "add_column",
                                     kDropOperationName,
                                     kRollbackOperationName,
                                     "create_view",
                                     "update_view",
                                     "drop_view",
                                     "set_cluster_key",
                                     "create_table",
                                     "alter_table",
                                     kRenameOperationName};

proto::TableState CreateTable(const proto::TableSchema& schema, uint64_t table_id) {
    ValidateSchema(schema);
    proto::TableState table;
    *table.mutable_schema() = schema;
    table.mutable_schema()->set_table_id(table_id);
    table.mutable_schema()->set_schema_version(1);
    for (const auto& column : schema.columns()) {
        table.set_last_column_id(std::max(table.last_column_id(), column.column_id()));
    }
    return table;
}

/// The new table_id makes concurrent writes conflict, and keeps reused segment ids and schema versions out of caches.
proto::TableState RestoreTable(const PinnedSnapshot& parent, const PinnedSnapshot& snapshot, const std::string& name) {
    const proto::TableState* past_table = snapshot.FindTable(name);
    if (past_table == nullptr) {
        throw Error(ErrorCode::kTableNotFound,
                    "table \"{}\" does not exist in snapshot_id={}; splitplan_snapshots() lists its commits", name,
                    snapshot.GetId());
    }
    proto::TableState table = *past_table;
    (*table.mutable_restored_snapshot_ids())[table.schema().table_id()] = snapshot.GetId();
    table.mutable_schema()->set_table_id(parent.GetId() + 1);
    return table;
}

bool ReplacesSchema(const TableChange& change) {
    return change.operation == TableOperation::kAlterTable || change.operation == TableOperation::kRenameTable;
}

/// Returns the table of `parent` whose state `change` replaces, if any.
const proto::TableState* FindChangedTable(const PinnedSnapshot& parent, const TableChange& change) {
    if (ReplacesSchema(change)) {
        return &parent.GetTable(change.table.table_id());
    }
    return change.operation == TableOperation::kCreateTable ? nullptr : parent.FindTable(change.table.name());
}

proto::TableState AlterTable(const PinnedSnapshot& parent, const TableChange& change) {
    ValidateSchema(change.table);
    proto::TableState table = parent.GetTable(change.table.table_id());
    DropDependentViews(change.table, table);
    *table.mutable_schema() = change.table;
    if (change.operation == TableOperation::kRenameTable) {
        table.set_rename_snapshot_id(parent.GetId() + 1);
    }
    return table;
}

/// Returns the state of the table that `change` applies to.
proto::TableState ResolveTable(const PinnedSnapshot& parent, const TableChange& change, size_t change_index) {
    const proto::TableSchema& schema = change.table;
    if (ReplacesSchema(change)) {
        return AlterTable(parent, change);
    }
    if (change.operation == TableOperation::kRollback) {
        return RestoreTable(parent, *change.restored_snapshot, schema.name());
    }
    if (change.operation == TableOperation::kAddColumn || change.operation == TableOperation::kDropTable ||
        change.operation == TableOperation::kSetClusterKey) {
        return parent.GetTable(schema.name());
    }
    if (change.operation == TableOperation::kCreateTable ||
        (schema.table_id() == 0 && parent.FindTable(schema.name()) == nullptr)) {
        return CreateTable(schema,
                           schema.table_id() != 0 ? schema.table_id() : MakeTableId(parent.GetId() + 1, change_index));
    }
    const proto::TableState& table = parent.GetTable(schema.name());
    CheckSchemaCompatibility(table.schema(), schema);
    return table;
}

void AddColumn(proto::TableState& table, proto::ColumnSchema column) {
    table.set_last_column_id(table.last_column_id() + 1);
    column.set_column_id(table.last_column_id());
    proto::TableSchema& schema = *table.mutable_schema();
    *schema.add_columns() = std::move(column);
    schema.set_schema_version(schema.schema_version() + 1);
    ValidateSchema(schema);
}

void CheckAllSegmentsExamined(ManifestStore& manifests, const proto::TableState& table, const TableChange& change) {
    if (table.last_segment_id() <= change.last_examined_segment_id) {
        return;
    }
    for (const proto::Segment& segment : SearchTree(manifests, table.root(), change.replace_ranges)) {
        if (segment.segment_id() > change.last_examined_segment_id) {
            throw Error(ErrorCode::kCommitConflict,
                        "concurrent commits added rows to table \"{}\" that the deletion can match; "
                        "repeat the operation",
                        table.schema().name());
        }
    }
}

/// Returns the segments of `table`, by segment_id, that are sorted by a column with another type in `new_schema`.
std::map<uint64_t, proto::Segment> FindRetypedRuns(ManifestStore& manifests, const proto::TableState& table,
                                                   const proto::TableSchema& new_schema) {
    std::set<uint32_t> retyped_ids;
    for (const proto::ColumnSchema& column : table.schema().columns()) {
        const auto other = std::ranges::find(new_schema.columns(), column.column_id(), &proto::ColumnSchema::column_id);
        if (other != new_schema.columns().end() && other->type() != column.type()) {
            retyped_ids.insert(column.column_id());
        }
    }
    std::map<uint64_t, proto::Segment> segments;
    const auto visit_segment = [&](const proto::Segment& segment) {
        if (std::ranges::any_of(segment.run().cluster_column_ids(),
                                [&](uint32_t column_id) { return retyped_ids.contains(column_id); })) {
            segments.emplace(segment.segment_id(), segment);
        }
    };
    if (!retyped_ids.empty()) {
        VisitTree(manifests, table.root(), {.visit_segment = visit_segment});
    }
    return segments;
}

void UpdateSegments(ManifestStore& manifests, const PinnedSnapshot& parent, const TableChange& change,
                    proto::TableState& table, proto::Manifest& manifest, ManifestBuilder& builder) {
    std::vector<proto::Segment> new_segments = change.rewritten_segments;
    new_segments.insert(new_segments.end(), change.added_segments.begin(), change.added_segments.end());
    if (!change.has_trusted_segments) {
        // A compaction's outputs can have deletion vectors, for the rows that were deleted while it ran.
        std::vector<proto::Segment> files = new_segments;
        if (change.operation == TableOperation::kCompact) {
            std::ranges::for_each(files, &proto::Segment::clear_deletion_vector);
        }
        ValidateSegments(table.schema(), files);
    }

    std::vector<TreeEdit> edits;
    for (auto& segment : new_segments) {
        table.set_last_segment_id(table.last_segment_id() + 1);
        segment.set_segment_id(table.last_segment_id());
        edits.push_back({.segment = &segment});
        manifest.add_added_object_keys(segment.object_key());
    }
    for (const auto& segment : change.removed_segments) {
        edits.push_back({.segment = &segment, .is_removal = true});
        manifest.add_removed_object_keys(segment.object_key());
    }
    for (const auto& [segment, deletion_vector] : change.updated_segments) {
        edits.push_back({.segment = &segment, .deletion_vector = &deletion_vector});
    }
    // Key bounds are encoded by type, so these would be misread if the column became a cluster column again.
    std::map<uint64_t, proto::Segment> retyped_runs;
    if (ReplacesSchema(change)) {
        retyped_runs = FindRetypedRuns(manifests, *FindChangedTable(parent, change), change.table);
    }
    for (TreeEdit& edit : edits) {
        edit.clears_sort_order = retyped_runs.erase(edit.segment->segment_id()) > 0;
    }
    for (const auto& [segment_id, segment] : retyped_runs) {
        edits.push_back({.segment = &segment, .clears_sort_order = true});
    }
    UpdateViews(manifests, parent, change, new_segments, table, builder);
    *table.mutable_root() = UpdateTree(manifests, table.root(), std::move(edits), builder);
}

uint64_t CountDeletedRows(const TableChange& change) {
    uint64_t input_row_count = SumRowCounts(change.removed_segments);
    uint64_t output_row_count = SumRowCounts(change.rewritten_segments);
    for (const auto& [segment, deletion_vector] : change.updated_segments) {
        input_row_count += CountLiveRows(segment);
        output_row_count += segment.row_count() - deletion_vector.row_count();
    }
    if (change.operation == TableOperation::kCompact ? output_row_count != input_row_count
                                                     : output_row_count > input_row_count) {
        throw Error(ErrorCode::kInternal, "a rewrite of table \"{}\" turned {} rows into {}; nothing was committed",
                    change.table.name(), input_row_count, output_row_count);
    }
    return input_row_count - output_row_count;
}

/// Applies `change` to the tables of `manifest`, and returns the fields of its CommitRecord that describe a table.
proto::CommitRecord ApplyChange(ManifestStore& manifests, const PinnedSnapshot& parent, const TableChange& change,
                                size_t change_index, proto::Manifest& manifest, ManifestBuilder& builder) {
    proto::TableState table = ResolveTable(parent, change, change_index);
    table.set_last_column_id(std::max(table.last_column_id(), change.last_column_id));
    if (change.operation == TableOperation::kAddColumn) {
        AddColumn(table, change.added_column);
    } else if (change.operation == TableOperation::kSetClusterKey) {
        SetClusterKey(*table.mutable_schema(), change.cluster_column_names);
    } else if (change.operation == TableOperation::kReplace) {
        CheckAllSegmentsExamined(manifests, table, change);
    }
    UpdateSegments(manifests, parent, change, table, manifest, builder);

    const proto::TableState* parent_table = FindChangedTable(parent, change);
    proto::CommitRecord record;
    record.set_operation(kOperationNames.at(static_cast<size_t>(change.operation)));
    record.set_table_name(table.schema().name());
    record.set_table_id(table.schema().table_id());
    record.set_added_row_count(SumRowCounts(change.added_segments));
    record.set_removed_row_count(CountDeletedRows(change));
    if (record.added_row_count() > 0 || record.removed_row_count() > 0) {
        table.set_row_version(table.row_version() + 1);
    }
    if (change.operation == TableOperation::kRollback) {
        record.set_added_row_count(table.root().row_count());
    }
    if (change.operation == TableOperation::kRollback || change.operation == TableOperation::kDropTable) {
        record.set_removed_row_count(parent_table ? parent_table->root().row_count() : 0);
    }

    auto& tables = *manifest.mutable_tables();
    const auto get_table_id = [](const proto::TableState& state) { return state.schema().table_id(); };
    const auto position = std::ranges::find(tables, get_table_id(parent_table ? *parent_table : table), get_table_id);
    if (change.operation == TableOperation::kDropTable) {
        tables.erase(position);
    } else {
        (position == tables.end() ? *tables.Add() : *position) = std::move(table);
    }
    return record;
}

}  // namespace

void SetClusterKey(proto::TableSchema& schema, const std::vector<std::string>& column_names) {
    schema.clear_cluster_column_ids();
    for (const std::string& name : column_names) {
        const auto column = std::ranges::find_if(
            schema.columns(), [&](const auto& other) { return absl::EqualsIgnoreCase(other.name(), name); });
        if (column == schema.columns().end() ||
            std::ranges::count(schema.cluster_column_ids(), column->column_id()) > 0) {
            throw Error(ErrorCode::kInvalidArgument,
                        "the cluster key names \"{}\", which is repeated or is not a column of table \"{}\"", name,
                        schema.name());
        }
        schema.add_cluster_column_ids(column->column_id());
    }
    schema.set_schema_version(schema.schema_version() + 1);
}

uint64_t SumRowCounts(std::span<const proto::Segment> segments) {
    uint64_t row_count = 0;
    for (const auto& segment : segments) {
        row_count += CountLiveRows(segment);
    }
    return row_count;
}

bool IsCommitUndone(const proto::TableState* table, const proto::CommitRecord& commit) {
    const bool is_drop = commit.operation() == kDropOperationName;
    if (table == nullptr) {
        return !is_drop;
    }
    const uint64_t snapshot_id = commit.snapshot().snapshot_id();
    const auto& restored_ids = table->restored_snapshot_ids();
    if (is_drop) {
        // A table that was created after the drop has no state from before it.
        return std::ranges::any_of(restored_ids, [&](const auto& entry) { return entry.second < snapshot_id; });
    }
    const auto restored = restored_ids.find(commit.table_id());
    return restored == restored_ids.end() ? table->schema().table_id() != commit.table_id()
                                          : snapshot_id > restored->second;
}

Layer BuildLayer(ManifestStore& manifests, const PinnedSnapshot& parent, std::span<const TableChange> changes,
                 LeaseId writer_lease_id, uint32_t format_version,
                 const std::optional<std::string>& transaction_edits) {
    ManifestBuilder builder(writer_lease_id);
    proto::Manifest manifest;
    *manifest.mutable_parent() = parent.GetReference();
    *manifest.mutable_tables() = parent.GetManifest().tables();
    if (transaction_edits) {
        manifest.set_transaction_edits(*transaction_edits);
    }
    proto::CommitRecord record =
        MakeCommitRecord({.catalog_epoch = parent.GetReference().catalog_epoch(), .snapshot_id = parent.GetId() + 1},
                         "", format_version);
    record.mutable_snapshot()->set_manifest_key(builder.GetKey());
    for (size_t index = 0; index < changes.size(); ++index) {
        (index == 0 ? record : *record.add_further_tables())
            .MergeFrom(ApplyChange(manifests, parent, changes[index], index, manifest, builder));
    }
    if (manifest.tables_size() > std::max(kMaxTableCount, parent.GetManifest().tables_size())) {
        throw Error(ErrorCode::kLimitExceeded, "the database has reached its limit of {} tables; drop a table",
                    kMaxTableCount);
    }
    return {.manifest_content = builder.FinishManifest(std::move(manifest), format_version),
            .record = std::move(record)};
}

}  // namespace splitplan
