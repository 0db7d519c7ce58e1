// A pinned, immutable state of the database.
#pragma once

#include <cstdint>
#include <vector>

#include "proto/manifest.pb.h"
#include "proto/query.pb.h"
#include "proto/table.pb.h"
#include "storage/column_ranges.hpp"
#include "storage/segment_list.hpp"

namespace splitplan {

/// Its objects are protected from garbage collection for this object's lifetime. Thread-safe.
class Snapshot {
public:
    virtual ~Snapshot() = default;

    [[nodiscard]] virtual const proto::SnapshotReference& GetReference() const = 0;
    [[nodiscard]] virtual const std::vector<proto::TableDescription>& ListTables() const = 0;
    /// Returns the snapshot_id that a grant must cover for `table_id` to be readable.
    [[nodiscard]] virtual uint64_t GetGrantSnapshotId(uint64_t /*table_id*/) const {
        return GetReference().snapshot_id();
    }
    /// Returns the segments of `table_id` whose column ranges overlap all of `ranges`, in a repeatable order.
    [[nodiscard]] virtual SegmentList FindSegments(uint64_t table_id,
                                                   const std::vector<proto::ColumnRange>& ranges) const = 0;
    [[nodiscard]] virtual const proto::NodeReference& GetRoot(uint64_t table_id) const = 0;
    [[nodiscard]] virtual uint64_t GetSegmentCount(uint64_t table_id) const = 0;
    /// Returns the union of the statistics of the table's segments.
    [[nodiscard]] virtual const ColumnRanges& GetColumnRanges(uint64_t table_id) const = 0;
    [[nodiscard]] virtual const google::protobuf::RepeatedPtrField<proto::ViewState>& ListViews(
        uint64_t table_id) const = 0;
    /// Throws TABLE_NOT_FOUND.
    [[nodiscard]] virtual const proto::ViewState& GetView(uint64_t view_id) const = 0;
};

}  // namespace splitplan
