// Iterates over the row groups of a task's splits and obtains their columns from the cache.
#pragma once

#include <deque>
#include <optional>

#include "scan/column_filter.hpp"
#include "scan/column_request.hpp"
#include "storage/deletion_vector.hpp"
#include "worker/operators/row_sample.hpp"
#include "worker/operators/scan_task.hpp"

namespace splitplan {

/// Limits `runs` to the task's slice of a row group of `row_count` rows.
void KeepSlice(const proto::RowSlice& slice, uint32_t row_count, std::vector<RowRun>& runs);

/// Requests columns ahead of their use, so that loads overlap with each other and with the scan. Columns without a
/// filter are requested only while row groups have rows that pass the filters. Skips the row groups whose statistics
/// rule out every row. For columns on disk of which it has needed most candidate rows so far, it reads the pages of
/// several row groups in one batch. Not thread-safe.
class RowGroupCursor {
public:
    /// Throws INVALID_PLAN if a split lies outside its segment.
    explicit RowGroupCursor(ScanTask& task);

    /// Returns the index of the column. Call it before the iteration.
    size_t AddColumn(uint32_t column_id, const duckdb::LogicalType& type);
    [[nodiscard]] size_t GetColumnCount() const { return columns_.size(); }
    /// `filter` must outlive the iteration. AdvanceRowGroup can bind it to another column.
    void AddFilter(size_t column_index, ColumnFilter& filter);
    /// Makes GetBounds available for the column, and defers its loads until its values are first read.
    void RequestBounds(size_t column_index);
    /// Omits the row groups without a row of `sample`. Call it at most once, before the iteration.
    void SetSample(const RowSample& sample);
    [[nodiscard]] const std::optional<RowSample>& GetSample() const { return sample_; }
    /// Returns a lower bound on the ranks of the rows of a row group from the bounds of one column.
    using RankBound = std::function<int64_t(const std::optional<ColumnBounds>& bounds)>;
    /// Visits the row groups in ascending order of `find_lowest_rank`, until that exceeds `get_max_rank()`.
    void OrderRowGroups(size_t column_index, RankBound find_lowest_rank, std::function<int64_t()> get_max_rank);
    struct Revisit {
        RequestedRowGroup row_group;
        std::vector<uint32_t> rows;  ///< Those that will be read.
    };
    /// After the last row group, visits those that `list_revisits` then returns again, in that order and without
    /// filters. Defers the loads of each column until its values are first read.
    void EnableRevisits(std::function<std::vector<Revisit>()> list_revisits);
    [[nodiscard]] bool IsRevisiting() const { return !row_groups_.front().revisited_rows.empty(); }
    [[nodiscard]] const RequestedRowGroup& GetRowGroup() const { return row_groups_.front(); }
    /// Returns false if at most revisits follow the current row group.
    [[nodiscard]] bool HasNextRowGroup() const {
        return row_groups_.size() > 1 && (!ordering_ || row_groups_[1].lowest_rank <= ordering_->get_max_rank());
    }
    /// Releases the current row group. Returns the row count of the next one, or nullopt after the last.
    std::optional<uint32_t> AdvanceRowGroup();
    /// Returns true if the statistics show that all rows of the current row group pass the column's filters.
    [[nodiscard]] bool DoAllRowsPass(size_t column_index) const {
        return !row_groups_.front().columns[column_index].needs_filtering;
    }
    [[nodiscard]] const std::optional<ColumnBounds>& GetBounds(size_t column_index) const {
        return row_groups_.front().columns[column_index].bounds;
    }
    /// Requires HasNextRowGroup.
    [[nodiscard]] const std::optional<ColumnBounds>& GetNextBounds(size_t column_index) const {
        return row_groups_[1].columns[column_index].bounds;
    }
    /// Returns the deleted rows of the current row group. Its row count, statistics and columns include them.
    [[nodiscard]] std::vector<DeletedRange> ListDeletedRanges() const {
        return splitplan::ListDeletedRanges(*row_groups_.front().segment, row_groups_.front().row_group_index);
    }
    /// The reader of the current row group keeps it up to date.
    [[nodiscard]] ScanPosition& GetPosition() { return position_; }
    /// Waits for a column of the current row group. It can be read until AdvanceRowGroup.
    std::shared_ptr<const EncodedColumn> GetColumn(size_t column_index);
    /// Requests the columns, and starts one batch of reads for `rows` of the current row group in those of which few
    /// rows are needed. It ignores indexes that name no column.
    void PrefetchRows(std::span<const size_t> column_indexes, std::span<const uint32_t> rows);
    /// See LookUpRows. Returns nullopt if the column of the current row group has no secondary index yet.
    std::optional<std::vector<uint32_t>> TryLookUpRows(size_t column_index, std::span<const uint32_t> fingerprints);

private:
    struct Column : RequestedColumn {
        std::vector<ColumnFilter*> filters;
        bool needs_bounds = false;
        /// A column with a filter or requested bounds is assumed to have no other use until one is observed.
        bool is_read_after_filters = true;
        // Sums over the finished row groups that requested the column.
        uint64_t run_row_count = 0;
        uint64_t read_row_count = 0;
        std::optional<uint64_t> max_chunk_bytes;  ///< Of the results for the finished row groups.

        [[nodiscard]] bool IsReadDensely() const;
    };

    struct ColumnChunk {
        std::optional<ColumnBounds> bounds;
        bool needs_filtering = false;
        std::optional<ColumnRequest> request;
    };

    struct RowGroup : RequestedRowGroup {
        uint32_t row_count = 0;
        int64_t lowest_rank = INT64_MIN;
        std::shared_ptr<const CachedColumn> statistics;
        ColumnCache::ColumnFuture pending_statistics;
        uint64_t requested_bytes = 0;
        uint32_t request_version = 0;  ///< The `request_version_` for which all needed columns are requested.
        std::optional<uint64_t> prefetched_bytes;  ///< Set once its pages have been requested.
        std::vector<ColumnChunk> columns;
        std::vector<uint32_t> revisited_rows;  ///< Ascending.
    };

    struct Ordering {
        size_t column_index = 0;
        RankBound find_lowest_rank;
        std::function<int64_t()> get_max_rank;
        bool is_applied = false;
    };

    void RequestStatistics(RowGroup& row_group);
    std::optional<ColumnBounds> AwaitBounds(RowGroup& row_group, const Column& column);
    void SortCandidates(const Ordering& ordering);
    /// Moves row groups from `candidates_` to `row_groups_`, unless they are pruned.
    void SelectRowGroups();
    /// Sets `needs_filtering`. Returns false if no row can pass the filters.
    bool ApplyStatistics(RowGroup& row_group);
    void FinishRowGroup();
    void StartRevisits();
    /// Returns the request for a column of the current row group, which is about to be read.
    ColumnRequest& UseColumn(size_t column_index);
    /// Once most of the pages that were requested ahead are used, requests those of further row groups.
    void PrefetchRowGroups();
    /// Returns the bytes of the requested pages, or nullopt if a column's head is not in memory yet.
    std::optional<uint64_t> TryPrefetchRowGroup(RowGroup& row_group);
    /// Returns the rows that the run indexes will select, or none if finding them is costly. Rebinds the filters.
    std::vector<RowRun> PredictRuns(RowGroup& row_group);
    void RequestColumns(bool includes_unfiltered_columns);
    void RequestColumn(RowGroup& row_group, size_t column_index);

    ScanTask& task_;
    CacheClient cache_client_;
    ScanPosition position_;
    RequestedColumn statistics_column_{.chunk_id = {.column_id = kStatisticsColumnId, .type = kStatisticsType}};
    std::vector<Column> columns_;
    std::deque<RowGroup> row_groups_{1};  ///< Starts with the current one, which is initially a placeholder.
    std::deque<RowGroup> candidates_;     ///< Those that follow `row_groups_`.
    std::optional<Ordering> ordering_;
    std::optional<RowSample> sample_;
    std::function<std::vector<Revisit>()> list_revisits_;
    uint64_t finished_row_count_ = 0;  ///< Of the finished row groups that had candidates.
    uint32_t request_version_ = 1;     ///< Incremented when another column turns out to be read after the filters.
    bool uses_statistics_ = false;
    bool has_read_unfiltered_column_ = false;
};

}  // namespace splitplan
