#include "worker/operators/row_group_cursor.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "scan/secondary_index.hpp"
#include "scan/zone_pruning.hpp"

namespace splitplan {
namespace {

/// Limits on the row groups that are requested ahead. A task retains their columns even if the cache evicts them.
constexpr size_t kMaxRequestedRowGroupCount = 16;
constexpr uint64_t kMaxRequestedBytes = 64 << 20;
constexpr uint64_t kBytesPerUnloadedValue = 8;
/// With one in this many candidates, nearly every page of the candidates is needed.
constexpr uint64_t kMaxCandidatesPerDenseRow = 16;
/// Pages are requested ahead for at most this multiple of the finished rows, which bounds the cost of a wrong guess.
constexpr uint64_t kPrefetchGrowth = 8;
constexpr uint64_t kMaxPrefetchedBytes = 4 << 20;
/// Further pages are requested once those ahead are below the limits by this factor, so that batches are large.
constexpr uint64_t kRefillFactor = 4;
/// A filter is bound twice only to a dictionary with at least this many rows per entry.
constexpr uint64_t kMinRowsPerPredictedEntry = 256;

std::vector<RowRun> MakeSingleRowRuns(std::span<const uint32_t> rows) {
    std::vector<RowRun> runs(rows.size());
    std::ranges::transform(rows, runs.begin(), [](uint32_t row) { return RowRun{.begin = row, .end = row + 1}; });
    return runs;
}

}  // namespace

void KeepSlice(const proto::RowSlice& slice, uint32_t row_count, std::vector<RowRun>& runs) {
    if (slice.count() <= 1) {
        return;
    }
    const auto get_boundary = [&](uint64_t index) {
        return static_cast<uint32_t>(std::min<uint64_t>(row_count, row_count * index / slice.count()));
    };
    const uint32_t begin = get_boundary(slice.index());
    const uint32_t end = get_boundary(slice.index() + uint64_t{1});
    for (RowRun& run : runs) {
        run.begin = std::max(run.begin, begin);
        run.end = std::min(run.end, end);
    }
    std::erase_if(runs, [](const RowRun& run) { return run.begin >= run.end; });
}

bool RowGroupCursor::Column::IsReadDensely() const {
    return read_row_count > 0 && read_row_count * kMaxCandidatesPerDenseRow >= run_row_count;
}

RowGroupCursor::RowGroupCursor(ScanTask& task)
    : task_(task),
      cache_client_(task.column_cache, {.yield_cpu = task.yield_cpu, .run_blocking = task.run_blocking},
                    task.get_load_priority) {
    for (const proto::Split& split : task.splits) {
        const auto& row_counts = split.segment().row_group_row_counts();
        const uint64_t end_index = uint64_t{split.first_row_group()} + split.row_group_count();
        if (std::cmp_greater(end_index, row_counts.size())) {
            throw Error(ErrorCode::kInvalidPlan, "a split ends at row group {}, but object_key={} has {}", end_index,
                        split.segment().object_key(), row_counts.size());
        }
        const CacheKey segment_key = ColumnCache::MakeSegmentKey(split.segment());
        for (uint32_t index = split.first_row_group(); index < end_index; ++index) {
            candidates_.push_back({{.segment = &split.segment(), .segment_key = segment_key, .row_group_index = index},
                                   row_counts[static_cast<int>(index)]});
        }
    }
}

size_t RowGroupCursor::AddColumn(uint32_t column_id, const duckdb::LogicalType& type) {
    columns_.push_back({{.chunk_id = {.column_id = column_id, .type = type}}});
    return columns_.size() - 1;
}

void RowGroupCursor::AddFilter(size_t column_index, ColumnFilter& filter) {
    columns_[column_index].filters.push_back(&filter);
    RequestBounds(column_index);
}

void RowGroupCursor::RequestBounds(size_t column_index) {
    Column& column = columns_[column_index];
    column.needs_bounds = HasColumnBounds(column.chunk_id.type);
    column.is_read_after_filters = false;
    uses_statistics_ |= column.needs_bounds;
}

void RowGroupCursor::SetSample(const RowSample& sample) {
    sample_ = sample;
    std::erase_if(candidates_, [&](const RowGroup& candidate) { return !sample.HasRows(candidate); });
}

void RowGroupCursor::OrderRowGroups(size_t column_index, RankBound find_lowest_rank,
                                    std::function<int64_t()> get_max_rank) {
    if (HasColumnBounds(columns_[column_index].chunk_id.type) && candidates_.size() > 1) {
        ordering_ = {.column_index = column_index,
                     .find_lowest_rank = std::move(find_lowest_rank),
                     .get_max_rank = std::move(get_max_rank)};
    }
}

void RowGroupCursor::EnableRevisits(std::function<std::vector<Revisit>()> list_revisits) {
    list_revisits_ = std::move(list_revisits);
    for (Column& column : columns_) {
        column.is_read_after_filters = false;
    }
}

void RowGroupCursor::StartRevisits() {
    row_groups_.resize(1);
    candidates_.clear();
    for (auto& [row_group, rows] : std::exchange(list_revisits_, nullptr)()) {
        std::ranges::sort(rows);
        candidates_.push_back(
            {row_group, row_group.segment->row_group_row_counts(static_cast<int>(row_group.row_group_index))});
        candidates_.back().revisited_rows = std::move(rows);
    }
    for (Column& column : columns_) {
        column.filters.clear();
        column.is_read_after_filters = false;
    }
    SelectRowGroups();
}

void RowGroupCursor::RequestStatistics(RowGroup& row_group) {
    if (row_group.statistics || row_group.pending_statistics.valid()) {
        return;
    }
    row_group.statistics = task_.column_cache.FindColumn(
        ColumnCache::CombineKeys(row_group.segment_key, row_group.row_group_index, statistics_column_.key));
    if (row_group.statistics) {
        row_group.statistics->column->PrefetchHeader();
    } else {
        ColumnChunkId chunk_id = statistics_column_.chunk_id;
        chunk_id.row_group_index = row_group.row_group_index;
        row_group.pending_statistics =
            task_.column_cache.RequestColumn(*row_group.segment, chunk_id, task_.get_load_priority);
    }
}

std::optional<ColumnBounds> RowGroupCursor::AwaitBounds(RowGroup& row_group, const Column& column) {
    if (!row_group.statistics) {
        row_group.statistics = cache_client_.AwaitResult(row_group.pending_statistics);
    }
    const auto& file_column_ids = row_group.segment->column_ids();
    const size_t index = std::ranges::find(file_column_ids, column.chunk_id.column_id) - file_column_ids.begin();
    return ReadColumnBounds(*row_group.statistics->column, index, column.chunk_id.type);
}

void RowGroupCursor::SortCandidates(const Ordering& ordering) {
    std::ranges::for_each(candidates_, std::bind_front(&RowGroupCursor::RequestStatistics, this));
    for (RowGroup& candidate : candidates_) {
        candidate.lowest_rank = ordering.find_lowest_rank(AwaitBounds(candidate, columns_[ordering.column_index]));
    }
    std::ranges::stable_sort(candidates_, {}, &RowGroup::lowest_rank);
}

void RowGroupCursor::FinishRowGroup() {
    RowGroup& row_group = row_groups_.front();
    for (size_t index = 0; index < row_group.columns.size(); ++index) {
        auto& request = row_group.columns[index].request;
        if (const CachedColumn* result = request ? request->GetResult() : nullptr) {
            columns_[index].max_chunk_bytes =
                std::max(columns_[index].max_chunk_bytes.value_or(0), result->memory_bytes);
        }
        if (const auto row_count = request ? request->FinishUse() : std::nullopt) {
            columns_[index].run_row_count += position_.run_row_count;
            columns_[index].read_row_count += std::min(*row_count, position_.run_row_count);
        }
    }
    finished_row_count_ += position_.run_row_count > 0 ? row_group.row_count : 0;
    position_ = {};
}

std::optional<uint32_t> RowGroupCursor::AdvanceRowGroup() {
    FinishRowGroup();
    if (ordering_ && !std::exchange(ordering_->is_applied, true)) {
        SortCandidates(*ordering_);
    }
    SelectRowGroups();
    if (!HasNextRowGroup() && list_revisits_) {
        StartRevisits();
    }
    if (!HasNextRowGroup()) {
        return std::nullopt;
    }
    row_groups_.pop_front();
    RequestColumns(std::exchange(has_read_unfiltered_column_, false));
    PrefetchRowGroups();
    return row_groups_.front().row_count;
}

void RowGroupCursor::PrefetchRowGroups() {
    const uint64_t max_row_count = kPrefetchGrowth * finished_row_count_;
    uint64_t byte_count = 0;
    uint64_t row_count = 0;
    bool is_refilling = false;
    for (size_t index = 0; index < row_groups_.size() && row_groups_[index].requested_bytes > 0; ++index) {
        RowGroup& row_group = row_groups_[index];
        if (!row_group.prefetched_bytes) {
            const uint64_t factor = std::exchange(is_refilling, true) ? 1 : kRefillFactor;
            if (factor * byte_count >= kMaxPrefetchedBytes || factor * index > kMaxRequestedRowGroupCount ||
                (factor * row_count) + row_group.row_count > max_row_count ||
                (ordering_ && row_group.lowest_rank > ordering_->get_max_rank())) {
                break;
            }
            row_group.prefetched_bytes = TryPrefetchRowGroup(row_group);
        }
        if (!row_group.prefetched_bytes) {
            break;
        }
        byte_count += *row_group.prefetched_bytes;
        row_count += row_group.row_count;
    }
    cache_client_.SubmitReads();
}

std::optional<uint64_t> RowGroupCursor::TryPrefetchRowGroup(RowGroup& row_group) {
    std::vector<ColumnRequest*> requests;
    for (size_t index = 0; index < columns_.size(); ++index) {
        if (auto& request = row_group.columns[index].request) {
            const CachedColumn* result = request->FindResult();
            if (result == nullptr) {
                return std::nullopt;
            }
            if (result->file && (columns_[index].IsReadDensely() || !row_group.revisited_rows.empty())) {
                requests.push_back(&*request);
            }
        }
    }
    const std::vector<RowRun> runs = requests.empty() ? std::vector<RowRun>() : PredictRuns(row_group);
    uint64_t byte_count = 0;
    for (ColumnRequest* request : requests) {
        byte_count += request->PrefetchRows(runs);
    }
    return byte_count;
}

std::vector<RowRun> RowGroupCursor::PredictRuns(RowGroup& row_group) {
    if (!row_group.revisited_rows.empty()) {
        return MakeSingleRowRuns(row_group.revisited_rows);
    }
    if (sample_) {
        return {};
    }
    std::vector<RowRun> runs = {{.end = row_group.row_count}};
    for (size_t index = 0; index < columns_.size(); ++index) {
        auto& request = row_group.columns[index].request;
        if (!request || !row_group.columns[index].needs_filtering || !task_.options.use_run_index) {
            continue;
        }
        const EncodedColumn& column = *request->AwaitView(position_);
        if (!column.HasRunIndex()) {
            continue;
        }
        if (column.GetEncoding() == ColumnEncoding::kDictionary &&
            column.GetFrame().null_code * kMinRowsPerPredictedEntry > row_group.row_count) {
            return {};
        }
        for (ColumnFilter* filter : columns_[index].filters) {
            const FilterOutcome outcome = filter->BindColumn(column);
            std::vector<RowRun> filter_runs;
            if (outcome == FilterOutcome::kNoRows ||
                (outcome == FilterOutcome::kSomeRows && filter->TryFindRuns(column, filter_runs) &&
                 CountRows(filter_runs) < CountRows(runs))) {
                runs.swap(filter_runs);
            }
        }
    }
    KeepSlice(task_.slice, row_group.row_count, runs);
    return runs;
}

void RowGroupCursor::PrefetchRows(std::span<const size_t> column_indexes, std::span<const uint32_t> rows) {
    for (const size_t index : column_indexes) {
        if (index >= columns_.size()) {
            continue;
        }
        ColumnRequest& request = UseColumn(index);
        const CachedColumn* result = request.FindResult();
        if (result != nullptr && result->file && !columns_[index].IsReadDensely() && std::ranges::is_sorted(rows)) {
            request.PrefetchRows(MakeSingleRowRuns(rows));
        }
    }
    if (IsRevisiting()) {
        PrefetchRowGroups();
    }
    cache_client_.SubmitReads();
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
    row_group.columns = std::vector<ColumnChunk>(columns_.size());
    for (size_t index = 0; index < columns_.size(); ++index) {
        const Column& column = columns_[index];
        auto& [bounds, needs_filtering, request] = row_group.columns[index];
        if (column.needs_bounds) {
            bounds = AwaitBounds(row_group, column);
        }
        for (const ColumnFilter* filter : column.filters) {
            const FilterOutcome outcome = bounds ? filter->TestBounds(*bounds) : FilterOutcome::kSomeRows;
            if (outcome == FilterOutcome::kNoRows) {
                return false;
            }
            needs_filtering |= outcome != FilterOutcome::kAllRows;
        }
    }
    return true;
}

std::shared_ptr<const EncodedColumn> RowGroupCursor::GetColumn(size_t column_index) {
    return UseColumn(column_index).AwaitView(position_);
}

ColumnRequest& RowGroupCursor::UseColumn(size_t column_index) {
    if (DoAllRowsPass(column_index)) {
        const bool is_new_use = !std::exchange(columns_[column_index].is_read_after_filters, true);
        request_version_ += is_new_use ? 1 : 0;
        if (!std::exchange(has_read_unfiltered_column_, true) || is_new_use) {
            RequestColumns(/*includes_unfiltered_columns=*/true);
        }
    }
    // NOLINTNEXTLINE(bugprone-unchecked-optional-access): RequestColumns covers the current row group.
    return *row_groups_.front().columns[column_index].request;
}

std::optional<std::vector<uint32_t>> RowGroupCursor::TryLookUpRows(size_t column_index,
                                                                   std::span<const uint32_t> fingerprints) {
    const RowGroup& row_group = row_groups_.front();
    ColumnChunkId index_id = columns_[column_index].chunk_id;
    index_id.row_group_index = row_group.row_group_index;
    index_id.is_secondary_index = true;
    if (!task_.column_cache.PrepareSecondaryIndex(*row_group.segment, index_id)) {
        return std::nullopt;
    }
    const RequestedColumn index_column{.chunk_id = index_id};
    ColumnRequest request(cache_client_, row_group, index_column);
    const ScanPosition index_position;
    auto rows = LookUpRows(*request.AwaitView(index_position), GetColumn(column_index)->GetRowCount(), fingerprints);
    request.FinishUse();
    return rows;
}

void RowGroupCursor::RequestColumns(bool includes_unfiltered_columns) {
    uint64_t byte_count = 0;
    for (RowGroup& row_group : row_groups_) {
        for (size_t index = 0; row_group.request_version != request_version_ && index < columns_.size(); ++index) {
            const ColumnChunk& chunk = row_group.columns[index];
            if (!chunk.request &&
                (chunk.needs_filtering || (includes_unfiltered_columns && columns_[index].is_read_after_filters))) {
                RequestColumn(row_group, index);
            }
        }
        if (includes_unfiltered_columns) {
            row_group.request_version = request_version_;
        }
        byte_count += row_group.requested_bytes;
        if (byte_count >= std::min(kMaxRequestedBytes, task_.column_cache.GetTaskShareBytes())) {
            return;
        }
    }
}

void RowGroupCursor::RequestColumn(RowGroup& row_group, size_t column_index) {
    const CachedColumn* result =
        row_group.columns[column_index].request.emplace(cache_client_, row_group, columns_[column_index]).FindResult();
    // A nested column is never read by page, and its size is unknown until one of its chunks is loaded.
    const Column& column = columns_[column_index];
    const uint64_t estimated_bytes =
        std::max(kBytesPerUnloadedValue * row_group.row_count,
                 column.max_chunk_bytes.value_or(column.chunk_id.type.IsNested() ? kMaxRequestedBytes : 0));
    row_group.requested_bytes += result != nullptr ? result->memory_bytes : estimated_bytes;
    row_group.prefetched_bytes.reset();
    proto::ExecutionStatistics& statistics = task_.statistics;
    if (result != nullptr) {
        statistics.set_cache_hit_count(statistics.cache_hit_count() + 1);
    } else {
        statistics.set_cache_miss_count(statistics.cache_miss_count() + 1);
    }
}

}  // namespace splitplan
