// Iterates over the row groups of a task's splits and obtains their columns from the cache.
#pragma once

#include <deque>
#include <optional>

#include "worker/operators/scan_task.hpp"

namespace splitplan {

/// Requests columns ahead of their use, so that loads overlap with each other and with the scan. Columns without a
/// filter are requested only while row groups have rows that pass the filters. Not thread-safe.
class RowGroupCursor {
public:
    /// Throws INVALID_PLAN if a split lies outside its segment.
    explicit RowGroupCursor(ScanTask& task);

    /// Returns the index of the column.
    size_t AddColumn(uint32_t column_id, const duckdb::LogicalType& type);
    void MarkFilteredColumn(size_t column_index) { columns_[column_index].has_filter = true; }
    /// Releases the current row group. Returns the row count of the next one, or nullopt after the last.
    std::optional<uint32_t> AdvanceRowGroup();
    /// Waits for a column of the current row group.
    std::shared_ptr<const EncodedColumn> GetColumn(size_t column_index);

private:
    struct Column {
        uint32_t column_id = 0;
        duckdb::LogicalType type;
        bool has_filter = false;
    };

    struct RowGroup {
        const proto::Segment* segment = nullptr;
        uint32_t row_group_index = 0;
        uint32_t row_count = 0;
        std::vector<ColumnCache::ColumnFuture> columns;
    };

    void RequestColumns(bool includes_unfiltered_columns);
    ColumnCache::ColumnFuture RequestColumn(const RowGroup& row_group, const Column& column);

    ScanTask& task_;
    std::vector<Column> columns_;
    std::deque<RowGroup> row_groups_{1};  ///< Starts with the current one, which is initially a placeholder.
    bool has_read_unfiltered_column_ = false;
};

}  // namespace splitplan
