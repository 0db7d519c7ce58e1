// The low bits of a table_id are the snapshot that created or restored the table. The others tell apart the tables of
// one commit or transaction.
#pragma once

#include <algorithm>

#include "proto/manifest.pb.h"

namespace splitplan {

inline constexpr uint64_t kTableIdSnapshotBitCount = 40;

inline uint64_t MakeTableId(uint64_t snapshot_id, uint64_t table_index) {
    return snapshot_id | (table_index << kTableIdSnapshotBitCount);
}

inline uint64_t GetCreationSnapshotId(uint64_t table_id) {
    return table_id & ((uint64_t{1} << kTableIdSnapshotBitCount) - 1);
}

/// Returns the snapshot since which `table` has had both its id and its name.
inline uint64_t GetNamingSnapshotId(const proto::TableState& table) {
    return std::max(GetCreationSnapshotId(table.schema().table_id()), table.rename_snapshot_id());
}

}  // namespace splitplan
