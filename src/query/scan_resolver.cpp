#include "query/scan_resolver.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "containment/execution_guard.hpp"

namespace splitplan {
namespace {

/// A restore of a backup lets a later column reuse an id.
bool IsSameColumn(const proto::ColumnSchema& left, const proto::ColumnSchema& right) {
    return left.column_id() == right.column_id() && left.name() == right.name() && left.type() == right.type();
}

// The plan's schema is untrusted: the grant depends on its name, and the workers' shared caches on its column types.
void CheckSchema(const Snapshot& snapshot, const proto::TableSchema& bound) {
    const auto is_bound_table = [&](const proto::TableSchema& table) {
        return table.table_id() == bound.table_id() && table.name() == bound.name() &&
               table.schema_version() == bound.schema_version() &&
               std::ranges::equal(table.columns(), bound.columns(), IsSameColumn) &&
               std::ranges::equal(table.cluster_column_ids(), bound.cluster_column_ids());
    };
    if (std::ranges::none_of(snapshot.ListTables(), is_bound_table, &proto::TableDescription::schema)) {
        throw Error(ErrorCode::kSchemaChanged,
                    "table '{}' was bound with table_id={} and schema_version={}, which snapshot_id={} does not have; "
                    "run the query again",
                    bound.name(), bound.table_id(), bound.schema_version(), snapshot.GetReference().snapshot_id());
    }
}

bool ReadsViewParts(const proto::StageScan& scan) {
    return scan.has_view_id() && scan.view_id() == scan.table().table_id();
}

const proto::NodeReference& GetRoot(const Snapshot& snapshot, const proto::StageScan& scan) {
    if (!scan.has_view_id()) {
        return snapshot.GetRoot(scan.table().table_id());
    }
    const proto::ViewState& view = snapshot.GetView(scan.view_id());
    return ReadsViewParts(scan) ? view.segment_root() : view.uncovered_root();
}

uint64_t CountUnprunedSegments(const Snapshot& snapshot, const proto::StageScan& scan) {
    return ReadsViewParts(scan) ? snapshot.GetView(scan.view_id()).segment_root().segment_count()
                                : snapshot.GetSegmentCount(scan.table().table_id());
}

}  // namespace

const google::protobuf::RepeatedPtrField<proto::ViewState>& ScanResolver::ListViews(const proto::StageScan& scan) {
    const Snapshot* snapshot = nullptr;
    ExecutionGuard::RunExempt([&] { snapshot = &AuthorizeScan(scan); });
    return are_views_disabled_ ? proto::TableState::default_instance().views()
                               : snapshot->ListViews(scan.table().table_id());
}

bool ScanResolver::DisableViewsAfterDamage(const Error& error) {
    if (error.GetCode() != ErrorCode::kObjectNotFound && error.GetCode() != ErrorCode::kCorruptObject) {
        return false;
    }
    const bool is_view_damage =
        std::ranges::any_of(std::exchange(view_segment_covers_, {}), [&](const SegmentCover& segments) {
            return database_.GetDamagedViewSegments().AddLostSegment(error, segments.ReadAllSegments());
        });
    are_views_disabled_ |= is_view_damage;
    return is_view_damage;
}

proto::TableSchema ScanResolver::GetSchema(const proto::StageScan& scan) {
    const auto& tables = AuthorizeScan(scan).ListTables();
    const auto get_id = [](const proto::TableDescription& table) { return table.schema().table_id(); };
    return std::ranges::find(tables, scan.table().table_id(), get_id)->schema();
}

const Snapshot& ScanResolver::AuthorizeScan(const proto::StageScan& scan) {
    principal_.RequireTableGrant(scan.table().name());
    const Snapshot& snapshot = GetSnapshot(scan);
    if (!ReadsViewParts(scan)) {  // Only the coordinator sets view_id, and it takes that schema from the snapshot.
        CheckSchema(snapshot, scan.table());
    }
    principal_.RequireSnapshotGrant(scan.table().name(), snapshot.GetGrantSnapshotId(scan.table().table_id()));
    return snapshot;
}

const ResolvedScan& ScanResolver::ResolveScan(const proto::StageScan& scan) {
    const ResolvedScan* resolved = nullptr;
    // Manifests are shared between queries, and their size does not depend on the plan.
    ExecutionGuard::RunExempt([&] { resolved = &FindOrPruneSegments(scan); });
    return *resolved;
}

SegmentList ScanResolver::ListSegments(const proto::StageScan& scan) {
    SegmentList segments;
    ExecutionGuard::RunExempt([&] { segments = FindOrPruneSegments(scan).segments.ReadAllSegments(); });
    return segments;
}

const ResolvedScan& ScanResolver::FindOrPruneSegments(const proto::StageScan& scan) {
    const Snapshot& snapshot = AuthorizeScan(scan);
    const uint64_t table_id = scan.table().table_id();
    proto::StageScan key;
    key.mutable_table()->set_table_id(table_id);
    if (scan.has_at_snapshot_id()) {  // An uncommitted layer has the snapshot_id of its base.
        key.set_at_snapshot_id(scan.at_snapshot_id());
    }
    key.set_view_id(scan.view_id());
    *key.mutable_ranges() = scan.ranges();
    const std::string serialized_key = key.SerializeAsString();
    if (!resolved_scans_.contains(serialized_key)) {
        constexpr uint32_t kSegmentsPerSplitLeaf = 16;
        ManifestStore& manifests = database_.GetManifests();
        const proto::NodeReference& root = GetRoot(snapshot, scan);
        std::vector<proto::ColumnRange> ranges(scan.ranges().begin(), scan.ranges().end());
        const size_t max_node_count = batch_segment_count_ / kSegmentsPerSplitLeaf;
        ResolvedScan resolved{
            .pruned_scan = cache_ != nullptr
                               ? cache_->PruneSegments(cache_owner_, manifests, root, std::move(ranges), max_node_count)
                               : std::make_shared<PrunedScan>(manifests, root, std::move(ranges), max_node_count),
            .table_segment_count = CountUnprunedSegments(snapshot, scan)};
        if (ReadsViewParts(scan)) {
            view_segment_covers_.push_back(resolved.segments);
        }
        resolved_scans_.emplace(serialized_key, std::move(resolved));
    }
    return resolved_scans_.at(serialized_key);
}

void ScanResolver::CheckSnapshotsRetained() const {
    database_.CheckRetained(snapshot_->GetReference().snapshot_id());
    for (const auto& [snapshot_id, snapshot] : past_snapshots_) {
        database_.CheckRetained(snapshot_id);
    }
}

const Snapshot& ScanResolver::GetSnapshot(const proto::StageScan& scan) {
    if (!scan.has_at_snapshot_id()) {
        return *snapshot_;
    }
    auto& snapshot = past_snapshots_[scan.at_snapshot_id()];
    if (!snapshot) {
        snapshot = database_.PinSnapshot(scan.at_snapshot_id());
    }
    return *snapshot;
}

}  // namespace splitplan
