// Iterates over the row groups of a task's splits and obtains their columns from the cache.
#pragma once

#include <deque>
#include <optional>

#include "scan/column_filter.hpp"
#include "scan/column_request.hpp"
#include "storage/deletion_vector.hpp"
#include "worker/operators/scan_task.hpp"

namespace splitplan {

/// Requests columns ahead of their use, so that loads overlap with each other and with the scan. Columns without a
/// filter are requested only while row groups have rows that pass the filters. Skips the row groups whose statistics
/// rule out every row. Not thread-safe.
class RowGroupCursor {
public:
    /// Throws INVALID_PLAN if a split lies outside its segment.
    explicit RowGroupCursor(ScanTask& task);

    /// Returns the index of the column.
    size_t AddColumn(uint32_t column_id, const duckdb::LogicalType& type);
    /// `filter` must outlive the iteration.
    void AddFilter(size_t column_index, const ColumnFilter& filter);
    /// Makes GetBounds available for the column, and defers its loads until its values are first read.
    void RequestBounds(size_t column_index);
    /// Returns a lower bound on the ranks of the rows of a row group from the bounds of one column.
    using RankBound = std::function<int64_t(const std::optional<ColumnBounds>& bounds)>;
    /// Visits the row groups in ascending order of `find_lowest_rank`, until that exceeds `get_max_rank()`.
    void OrderRowGroups(size_t column_index, RankBound find_lowest_rank, std::function<int64_t()> get_max_rank);
    /// Releases the current row group. Returns the row count of the next one, or nullopt after the last.
    std::optional<uint32_t> AdvanceRowGroup();
    /// Returns true if the statistics show that all rows of the current row group pass the column's filters.
    [[nodiscard]] bool DoAllRowsPass(size_t column_index) const {
        return !row_groups_.front().needs_filtering[column_index];
    }
    [[nodiscard]] const std::optional<ColumnBounds>& GetBounds(size_t column_index) const {
        return row_groups_.front().bounds[column_index];
    }
    /// Returns the deleted rows of the current row group. Its row count, statistics and columns include them.
    [[nodiscard]] std::vector<DeletedRange> ListDeletedRanges() const {
        return splitplan::ListDeletedRanges(*row_groups_.front().segment, row_groups_.front().row_group_index);
    }
    /// The reader of the current row group keeps it up to date.
    [[nodiscard]] ScanPosition& GetPosition() { return position_; }
    /// Waits for a column of the current row group. It can be read until AdvanceRowGroup.
    std::shared_ptr<const EncodedColumn> GetColumn(size_t column_index);
    /// See LookUpRows. Returns nullopt if the column of the current row group has no secondary index yet.
    std::optional<std::vector<uint32_t>> TryLookUpRows(size_t column_index, std::span<const uint32_t> fingerprints);

private:
    struct Column {
        uint32_t column_id = 0;
        duckdb::LogicalType type;
        std::vector<const ColumnFilter*> filters;
        bool needs_bounds = false;
        /// A column with a filter or requested bounds is assumed to have no other use until one is observed.
        bool is_read_after_filters = true;
    };

    struct RowGroup {
        const proto::Segment* segment = nullptr;
        uint32_t row_group_index = 0;
        uint32_t row_count = 0;
        int64_t lowest_rank = INT64_MIN;
        ColumnCache::ColumnFuture statistics;
        // By column index.
        std::vector<std::optional<ColumnBounds>> bounds;
        std::vector<bool> needs_filtering;
        std::vector<std::unique_ptr<ColumnRequest>> columns;
    };

    struct Ordering {
        size_t column_index = 0;
        RankBound find_lowest_rank;
        std::function<int64_t()> get_max_rank;
        bool is_applied = false;
    };

    void RequestStatistics(RowGroup& row_group);
    std::optional<ColumnBounds> AwaitBounds(const RowGroup& row_group, const Column& column);
    void SortCandidates(const Ordering& ordering);
    /// Moves row groups from `candidates_` to `row_groups_`, unless they are pruned.
    void SelectRowGroups();
    /// Sets `needs_filtering`. Returns false if no row can pass the filters.
    bool ApplyStatistics(RowGroup& row_group);
    void RequestColumns(bool includes_unfiltered_columns);
    std::unique_ptr<ColumnRequest> RequestColumn(const RowGroup& row_group, const Column& column);

    ScanTask& task_;
    CacheClient cache_client_;
    ScanPosition position_;
    std::vector<Column> columns_;
    std::deque<RowGroup> row_groups_{1};  ///< Starts with the current one, which is initially a placeholder.
    std::deque<RowGroup> candidates_;     ///< Those that follow `row_groups_`.
    std::optional<Ordering> ordering_;
    bool uses_statistics_ = false;
    bool has_read_unfiltered_column_ = false;
};

}  // namespace splitplan
