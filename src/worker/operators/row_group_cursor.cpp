#include "worker/operators/row_group_cursor.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "scan/secondary_index.hpp"

namespace splitplan {
namespace {

/// Limits on the row groups that are requested ahead. A task retains their columns even if the cache evicts them.
constexpr size_t kMaxRequestedRowGroupCount = 16;
constexpr uint64_t kMaxRequestedValueCount = 8'000'000;

}  // namespace

RowGroupCursor::RowGroupCursor(ScanTask& task)
    : task_(task),
      cache_client_{.cache = task.column_cache,
                    .scheduler = {.yield_cpu = task.yield_cpu, .run_blocking = task.run_blocking},
                    .get_priority = task.get_load_priority} {
    for (const proto::Split& split : task.splits) {
        const auto& row_counts = split.segment().row_group_row_counts();
        const uint64_t end_index = uint64_t{split.first_row_group()} + split.row_group_count();
        if (std::cmp_greater(end_index, row_counts.size())) {
            throw Error(ErrorCode::kInvalidPlan, "a split ends at row group {}, but object_key={} has {}", end_index,
                        split.segment().object_key(), row_counts.size());
        }
        for (uint32_t index = split.first_row_group(); index < end_index; ++index) {
            candidates_.push_back({.segment = &split.segment(),
                                   .row_group_index = index,
                                   .row_count = row_counts[static_cast<int>(index)]});
        }
    }
}

size_t RowGroupCursor::AddColumn(uint32_t column_id, const duckdb::LogicalType& type) {
    columns_.push_back({.column_id = column_id, .type = type});
    return columns_.size() - 1;
}

void RowGroupCursor::AddFilter(size_t column_index, const ColumnFilter& filter) {
    columns_[column_index].filters.push_back(&filter);
    RequestBounds(column_index);
}

void RowGroupCursor::RequestBounds(size_t column_index) {
    Column& column = columns_[column_index];
    column.needs_bounds = HasColumnBounds(column.type);
    column.is_read_after_filters = false;
    uses_statistics_ |= column.needs_bounds;
}

void RowGroupCursor::OrderRowGroups(size_t column_index, RankBound find_lowest_rank,
                                    std::function<int64_t()> get_max_rank) {
    if (HasColumnBounds(columns_[column_index].type) && candidates_.size() > 1) {
        ordering_ = {.column_index = column_index,
                     .find_lowest_rank = std::move(find_lowest_rank),
                     .get_max_rank = std::move(get_max_rank)};
    }
}

void RowGroupCursor::RequestStatistics(RowGroup& row_group) {
    if (!row_group.statistics.valid()) {
        row_group.statistics = task_.column_cache.RequestColumn(
            *row_group.segment,
            {.row_group_index = row_group.row_group_index, .column_id = kStatisticsColumnId, .type = kStatisticsType},
            task_.get_load_priority);
    }
}

std::optional<ColumnBounds> RowGroupCursor::AwaitBounds(const RowGroup& row_group, const Column& column) {
    const auto& file_column_ids = row_group.segment->column_ids();
    const size_t index = std::ranges::find(file_column_ids, column.column_id) - file_column_ids.begin();
    return ReadColumnBounds(*cache_client_.AwaitResult(row_group.statistics)->column, index, column.type);
}

void RowGroupCursor::SortCandidates(const Ordering& ordering) {
    std::ranges::for_each(candidates_, std::bind_front(&RowGroupCursor::RequestStatistics, this));
    for (RowGroup& candidate : candidates_) {
        candidate.lowest_rank = ordering.find_lowest_rank(AwaitBounds(candidate, columns_[ordering.column_index]));
    }
    std::ranges::stable_sort(candidates_, {}, &RowGroup::lowest_rank);
}

std::optional<uint32_t> RowGroupCursor::AdvanceRowGroup() {
    for (const auto& request : row_groups_.front().columns) {
        if (request) {
            request->FinishUse();
        }
    }
    position_ = {};
    if (ordering_ && !std::exchange(ordering_->is_applied, true)) {
        SortCandidates(*ordering_);
    }
    SelectRowGroups();
    if (row_groups_.size() == 1 || (ordering_ && row_groups_[1].lowest_rank > ordering_->get_max_rank())) {
        return std::nullopt;
    }
    row_groups_.pop_front();
    RequestColumns(std::exchange(has_read_unfiltered_column_, false));
    return row_groups_.front().row_count;
}

void RowGroupCursor::SelectRowGroups() {
    while (!candidates_.empty() && row_groups_.size() <= kMaxRequestedRowGroupCount) {
        for (RowGroup& candidate : std::views::take(candidates_, kMaxRequestedRowGroupCount)) {
            if (uses_statistics_) {
                RequestStatistics(candidate);
            }
        }
        if (ApplyStatistics(candidates_.front())) {
            row_groups_.push_back(std::move(candidates_.front()));
        }
        candidates_.pop_front();
    }
}

bool RowGroupCursor::ApplyStatistics(RowGroup& row_group) {
    for (const Column& column : columns_) {
        std::optional<ColumnBounds>& bounds = row_group.bounds.emplace_back();
        if (column.needs_bounds) {
            bounds = AwaitBounds(row_group, column);
        }
        bool needs_filtering = false;
        for (const ColumnFilter* filter : column.filters) {
            const FilterOutcome outcome = bounds ? filter->TestBounds(*bounds) : FilterOutcome::kSomeRows;
            if (outcome == FilterOutcome::kNoRows) {
                return false;
            }
            needs_filtering |= outcome != FilterOutcome::kAllRows;
        }
        row_group.needs_filtering.push_back(needs_filtering);
    }
    return true;
}

std::shared_ptr<const EncodedColumn> RowGroupCursor::GetColumn(size_t column_index) {
    if (DoAllRowsPass(column_index)) {
        const bool is_new_use = !std::exchange(columns_[column_index].is_read_after_filters, true);
        if (!std::exchange(has_read_unfiltered_column_, true) || is_new_use) {
            RequestColumns(/*includes_unfiltered_columns=*/true);
        }
    }
    return row_groups_.front().columns[column_index]->AwaitView(position_);
}

std::optional<std::vector<uint32_t>> RowGroupCursor::TryLookUpRows(size_t column_index,
                                                                   std::span<const uint32_t> fingerprints) {
    const RowGroup& row_group = row_groups_.front();
    const ColumnChunkId index_id{.row_group_index = row_group.row_group_index,
                                 .column_id = columns_[column_index].column_id,
                                 .type = columns_[column_index].type,
                                 .is_secondary_index = true};
    if (!task_.column_cache.PrepareSecondaryIndex(*row_group.segment, index_id)) {
        return std::nullopt;
    }
    ColumnRequest request(cache_client_, *row_group.segment, index_id);
    const ScanPosition index_position;
    auto rows = LookUpRows(*request.AwaitView(index_position), GetColumn(column_index)->GetRowCount(), fingerprints);
    request.FinishUse();
    return rows;
}

void RowGroupCursor::RequestColumns(bool includes_unfiltered_columns) {
    uint64_t value_count = 0;
    for (RowGroup& row_group : row_groups_) {
        row_group.columns.resize(columns_.size());
        for (size_t index = 0; index < columns_.size(); ++index) {
            const bool is_needed = row_group.needs_filtering[index] ||
                                   (includes_unfiltered_columns && columns_[index].is_read_after_filters);
            if (is_needed && !row_group.columns[index]) {
                row_group.columns[index] = RequestColumn(row_group, columns_[index]);
            }
            value_count += row_group.columns[index] ? row_group.row_count : 0;
        }
        if (value_count >= kMaxRequestedValueCount) {
            return;
        }
    }
}

std::unique_ptr<ColumnRequest> RowGroupCursor::RequestColumn(const RowGroup& row_group, const Column& column) {
    auto request = std::make_unique<ColumnRequest>(
        cache_client_, *row_group.segment,
        ColumnChunkId{
            .row_group_index = row_group.row_group_index, .column_id = column.column_id, .type = column.type});
    proto::ExecutionStatistics& statistics = task_.statistics;
    if (request->IsHit()) {
        statistics.set_cache_hit_count(statistics.cache_hit_count() + 1);
    } else {
        statistics.set_cache_miss_count(statistics.cache_miss_count() + 1);
    }
    return request;
}

}  // namespace splitplan
