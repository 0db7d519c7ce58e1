// The Snapshot implementation over a manifest.
#pragma once

#include <memory>
#include <string_view>

#include "storage/manifest_store.hpp"
#include "storage/node_pin.hpp"
#include "storage/snapshot.hpp"

namespace splitplan {

/// Must not outlive its Database. Thread-safe.
class PinnedSnapshot final : public Snapshot {
public:
    PinnedSnapshot(ManifestStore& manifests, proto::CommitRecord record, std::unique_ptr<NodePin::Hold> hold);
    /// Opens an uncommitted layer on `base`. It has the same snapshot_id, and another manifest.
    PinnedSnapshot(const proto::SnapshotReference& layer, std::shared_ptr<const PinnedSnapshot> base);

    [[nodiscard]] const proto::SnapshotReference& GetReference() const override { return record_.snapshot(); }
    [[nodiscard]] const std::vector<proto::TableDescription>& ListTables() const override { return tables_; }
    [[nodiscard]] uint64_t GetGrantSnapshotId(uint64_t table_id) const override;
    [[nodiscard]] SegmentList FindSegments(uint64_t table_id,
                                           const std::vector<proto::ColumnRange>& ranges) const override;
    [[nodiscard]] const proto::NodeReference& GetRoot(uint64_t table_id) const override {
        return GetTable(table_id).root();
    }
    [[nodiscard]] uint64_t GetSegmentCount(uint64_t table_id) const override;
    [[nodiscard]] const ColumnRanges& GetColumnRanges(uint64_t table_id) const override {
        return GetTable(table_id).root().column_ranges();
    }
    [[nodiscard]] const google::protobuf::RepeatedPtrField<proto::ViewState>& ListViews(
        uint64_t table_id) const override {
        return GetTable(table_id).views();
    }
    [[nodiscard]] const proto::ViewState& GetView(uint64_t view_id) const override;

    [[nodiscard]] uint64_t GetId() const { return record_.snapshot().snapshot_id(); }
    /// Returns the committed snapshot below an uncommitted layer, and otherwise null.
    [[nodiscard]] const std::shared_ptr<const PinnedSnapshot>& GetBase() const { return base_; }
    [[nodiscard]] const proto::CommitRecord& GetRecord() const { return record_; }
    [[nodiscard]] const proto::Manifest& GetManifest() const { return *manifest_; }
    /// Ignores ASCII case. Returns null if there is no such table.
    [[nodiscard]] const proto::TableState* FindTable(std::string_view table_name) const;
    [[nodiscard]] const proto::TableState* FindTable(uint64_t table_id) const;
    /// Both throw TABLE_NOT_FOUND.
    [[nodiscard]] const proto::TableState& GetTable(std::string_view table_name) const;
    [[nodiscard]] const proto::TableState& GetTable(uint64_t table_id) const;

private:
    ManifestStore& manifests_;
    proto::CommitRecord record_;
    std::unique_ptr<NodePin::Hold> hold_;
    std::shared_ptr<const PinnedSnapshot> base_;
    std::shared_ptr<const proto::Manifest> manifest_;
    std::vector<proto::TableDescription> tables_;
};

using SnapshotPointer = std::shared_ptr<const PinnedSnapshot>;

}  // namespace splitplan
