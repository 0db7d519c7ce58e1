#include "write/sql/transaction_layer.hpp"

#include "storage/deletion_vector.hpp"
#include "storage/object_keys.hpp"
#include "write/sql/row_change.hpp"
#include "write/user_leases.hpp"

namespace splitplan {
namespace {

/// The commit's record, which the catalog holds, lists them all.
constexpr int kMaxEditedTableCount = 200;

std::shared_ptr<const proto::Manifest> ReadLayerManifest(Database& database, const proto::SnapshotReference& layer,
                                                         LeaseId lease_id) {
    // A writer can store only segments, and a manifest must match its digest.
    if (IsKeyOfWriter(layer.manifest_key(), lease_id) && layer.manifest_key().ends_with(".manifest")) {
        if (auto manifest = database.GetManifests().ReadManifest(layer); manifest->has_transaction_edits()) {
            return manifest;
        }
    }
    throw Error(ErrorCode::kInvalidArgument, "manifest_key={:.100} is not an uncommitted layer of lease_id={}",
                layer.manifest_key(), lease_id);
}

TableOperation ClassifyEdit(const proto::TableEdit& edit) {
    if (!edit.has_base_schema()) {
        return TableOperation::kCreateTable;
    }
    if (edit.schema().name() != edit.base_schema().name()) {
        return TableOperation::kRenameTable;
    }
    if (!HaveSameSchema(edit.schema(), edit.base_schema())) {
        return TableOperation::kAlterTable;
    }
    return edit.row_changes().empty() ? TableOperation::kAppend : TableOperation::kReplace;
}

TableChange MakeTableChange(ManifestStore& manifests, const PinnedSnapshot& parent, const proto::TableEdit& edit,
                            LeaseId lease_id) {
    TableChange change{.operation = ClassifyEdit(edit),
                       .table = edit.schema(),
                       .last_examined_segment_id = UINT64_MAX,  // ListStaleStatements decides that.
                       .last_column_id = edit.last_column_id(),
                       .has_trusted_segments = true};
    if (change.operation == TableOperation::kAppend || change.operation == TableOperation::kReplace) {
        change.table = parent.GetTable(edit.schema().table_id()).schema();
    }
    const RowDeletions deletions(edit, UINT32_MAX, lease_id);
    for (const proto::Segment& segment : edit.added_segments()) {
        if (proto::Segment remainder = deletions.ApplyToSegment(segment); CountLiveRows(remainder) > 0) {
            change.added_segments.push_back(std::move(remainder));
        }
    }
    for (const proto::SegmentMatch* match : deletions.ListCommittedSegments()) {
        auto segment = FindMatchedSegment(manifests, parent.GetTable(edit.schema().table_id()), *match);
        if (!segment) {
            throw Error(ErrorCode::kCommitConflict, "table \"{}\" no longer has segment_id={}; repeat the transaction",
                        change.table.name(), match->segment_id());
        }
        if (const proto::Segment remainder = deletions.ApplyToSegment(*segment); CountLiveRows(remainder) > 0) {
            change.updated_segments.emplace_back(std::move(*segment), remainder.deletion_vector());
        } else {
            change.removed_segments.push_back(std::move(*segment));
        }
    }
    return change;
}

}  // namespace

SnapshotPointer OpenLayer(Database& database, const std::shared_ptr<const Snapshot>& base,
                          const proto::SnapshotSelector& selector, const std::string& user) {
    RenewOwnLease(database.GetCatalog(), selector.layer_lease_id(), {.user = user});
    const auto manifest = ReadLayerManifest(database, selector.layer(), selector.layer_lease_id());
    if (manifest->parent().manifest_digest() != base->GetReference().manifest_digest()) {
        throw Error(ErrorCode::kInvalidArgument, "the uncommitted layer is not based on snapshot_id={}",
                    base->GetReference().snapshot_id());
    }
    return std::make_shared<PinnedSnapshot>(selector.layer(), std::dynamic_pointer_cast<const PinnedSnapshot>(base));
}

proto::TransactionEdits ReadEdits(Database& database, const proto::SnapshotReference& layer, LeaseId lease_id) {
    proto::TransactionEdits edits;
    if (!edits.ParseFromString(ReadLayerManifest(database, layer, lease_id)->transaction_edits())) {
        throw Error(ErrorCode::kCorruptObject, "manifest_key={} holds malformed edits", layer.manifest_key());
    }
    return edits;
}

proto::SnapshotReference StoreLayer(Database& database, const PinnedSnapshot& base,
                                    const proto::TransactionEdits& edits, LeaseId lease_id, bool is_readable) {
    ManifestStore& manifests = database.GetManifests();
    const auto changes = is_readable ? ListTableChanges(manifests, base, edits, lease_id) : std::vector<TableChange>();
    const Layer layer =
        BuildLayer(manifests, base, changes, lease_id, kStorageFormatVersion, edits.SerializeAsString());
    proto::SnapshotReference reference = layer.record.snapshot();
    reference.set_manifest_digest(manifests.WriteManifest(reference.manifest_key(), layer.manifest_content));
    return reference;
}

std::vector<TableChange> ListTableChanges(ManifestStore& manifests, const PinnedSnapshot& parent,
                                          const proto::TransactionEdits& edits, LeaseId lease_id) {
    std::vector<TableChange> changes;
    for (const proto::TableEdit& edit : edits.tables()) {
        if (edit.has_schema()) {
            changes.push_back(MakeTableChange(manifests, parent, edit, lease_id));
        }
    }
    for (const proto::TableEdit& edit : edits.tables()) {
        if (!edit.has_schema() && edit.has_base_schema()) {
            changes.push_back({.operation = TableOperation::kDropTable, .table = edit.base_schema()});
        }
    }
    return changes;
}

std::string GetFirstTableName(const proto::TransactionEdits& edits) {
    const auto& tables = edits.tables();
    if (const auto edit = std::ranges::find_if(tables, &proto::TableEdit::has_schema); edit != tables.end()) {
        return edit->schema().name();
    }
    const auto drop = std::ranges::find_if(tables, &proto::TableEdit::has_base_schema);
    return drop == tables.end() ? "" : drop->base_schema().name();
}

proto::TableEdit& EditTable(proto::TransactionEdits& edits, const proto::TableState& table) {
    for (proto::TableEdit& edit : *edits.mutable_tables()) {
        if (edit.schema().table_id() == table.schema().table_id()) {
            return edit;
        }
    }
    proto::TableEdit& edit = AddTableEdit(edits);
    *edit.mutable_base_schema() = *edit.mutable_schema() = table.schema();
    edit.set_last_column_id(table.last_column_id());
    edit.set_base_row_version(table.row_version());
    return edit;
}

proto::TableEdit& AddTableEdit(proto::TransactionEdits& edits) {
    if (edits.tables_size() >= kMaxEditedTableCount) {
        throw Error(ErrorCode::kLimitExceeded, "a transaction can change {} tables; divide it", kMaxEditedTableCount);
    }
    return *edits.add_tables();
}

bool HaveSameSchema(const proto::TableSchema& left, const proto::TableSchema& right) {
    return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace splitplan
