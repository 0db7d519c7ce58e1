// Iterates over the row groups of a task's splits and obtains their columns from the cache.
#pragma once

#include <deque>
#include <optional>

#include "worker/operators/scan_task.hpp"

namespace splitplan {

struct RowGroup {
    uint32_t row_count = 0;
    std::vector<std::shared_ptr<const EncodedColumn>> columns;
};

/// Requests columns ahead of their use, so that loads overlap with each other and with the scan. Not thread-safe.
class RowGroupReader {
public:
    /// Throws INVALID_PLAN if a split lies outside its segment.
    explicit RowGroupReader(ScanTask& task);

    /// Appends a column to every RowGroup.
    void AddColumn(uint32_t column_id, const duckdb::LogicalType& type);
    /// Returns nullopt after the last row group.
    std::optional<RowGroup> ReadRowGroup();

private:
    struct PendingRowGroup {
        const proto::Segment* segment = nullptr;
        uint32_t row_group_index = 0;
        uint32_t row_count = 0;
        std::vector<ColumnCache::ColumnFuture> columns;
    };

    void RequestColumns();

    ScanTask& task_;
    std::vector<ColumnChunkId> columns_;
    std::deque<PendingRowGroup> row_groups_;
};

}  // namespace splitplan
