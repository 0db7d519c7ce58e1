#include "storage/pinned_snapshot.hpp"

#include <absl/strings/match.h>

#include "base/error.hpp"
#include "storage/segment_tree.hpp"
#include "storage/table_ids.hpp"

namespace splitplan {
namespace {

proto::CommitRecord MakeLayerRecord(const proto::SnapshotReference& layer, const PinnedSnapshot& base) {
    proto::CommitRecord record = base.GetRecord();
    record.mutable_snapshot()->set_manifest_key(layer.manifest_key());
    record.mutable_snapshot()->set_manifest_digest(layer.manifest_digest());
    return record;
}

}  // namespace

PinnedSnapshot::PinnedSnapshot(ManifestStore& manifests, proto::CommitRecord record,
                               std::unique_ptr<NodePin::Hold> hold)
    : manifests_(manifests),
      record_(std::move(record)),
      hold_(std::move(hold)),
      manifest_(manifests.ReadManifest(record_.snapshot())) {
    for (const auto& table : manifest_->tables()) {
        auto& description = tables_.emplace_back();
        *description.mutable_schema() = table.schema();
        description.set_row_count(table.root().row_count());
    }
}

PinnedSnapshot::PinnedSnapshot(const proto::SnapshotReference& layer, std::shared_ptr<const PinnedSnapshot> base)
    : PinnedSnapshot(base->manifests_, MakeLayerRecord(layer, *base), nullptr) {
    base_ = std::move(base);
}

uint64_t PinnedSnapshot::GetGrantSnapshotId(uint64_t table_id) const {
    // A table that a transaction has created or renamed is part of the next snapshot.
    const proto::TableState* table = base_ ? FindTable(table_id) : nullptr;
    return table != nullptr ? std::max(GetId(), GetNamingSnapshotId(*table)) : GetId();
}

SegmentList PinnedSnapshot::FindSegments(uint64_t table_id, const std::vector<proto::ColumnRange>& ranges) const {
    return SearchTree(manifests_, GetTable(table_id).root(), ranges);
}

uint64_t PinnedSnapshot::GetSegmentCount(uint64_t table_id) const { return GetTable(table_id).root().segment_count(); }

const proto::TableState* PinnedSnapshot::FindTable(std::string_view table_name) const {
    for (const auto& table : manifest_->tables()) {
        if (absl::EqualsIgnoreCase(table.schema().name(), table_name)) {
            return &table;
        }
    }
    return nullptr;
}

const proto::TableState& PinnedSnapshot::GetTable(std::string_view table_name) const {
    if (const auto* table = FindTable(table_name)) {
        return *table;
    }
    throw Error(ErrorCode::kTableNotFound, "table \"{}\" does not exist in snapshot_id={}; `load --create` creates it",
                table_name, GetId());
}

const proto::TableState* PinnedSnapshot::FindTable(uint64_t table_id) const {
    for (const auto& table : manifest_->tables()) {
        if (table.schema().table_id() == table_id) {
            return &table;
        }
    }
    return nullptr;
}

const proto::TableState& PinnedSnapshot::GetTable(uint64_t table_id) const {
    if (const auto* table = FindTable(table_id)) {
        return *table;
    }
    throw Error(ErrorCode::kTableNotFound, "table_id={} does not exist in snapshot_id={}", table_id, GetId());
}

const proto::ViewState& PinnedSnapshot::GetView(uint64_t view_id) const {
    for (const auto& table : manifest_->tables()) {
        for (const auto& view : table.views()) {
            if (view.schema().table_id() == view_id) {
                return view;
            }
        }
    }
    throw Error(ErrorCode::kTableNotFound, "view_id={} does not exist in snapshot_id={}", view_id, GetId());
}

}  // namespace splitplan
