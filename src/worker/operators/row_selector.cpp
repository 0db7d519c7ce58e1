#include "worker/operators/row_selector.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "containment/execution_guard.hpp"
#include "scan/secondary_index.hpp"
#include "scan/zone_pruning.hpp"

namespace splitplan {
namespace {

uint32_t GetLength(const RowRun& run) { return run.end - run.begin; }

/// `rows` must ascend.
bool IsContiguous(const uint32_t* rows, size_t count) { return count > 0 && rows[count - 1] - rows[0] == count - 1; }

/// A run with deleted rows in its middle becomes several runs with the same key_id.
void RemoveDeletedRows(const std::vector<DeletedRange>& deleted_ranges, std::vector<RowRun>& runs) {
    if (deleted_ranges.empty()) {
        return;
    }
    for (RowRun run : std::exchange(runs, {})) {
        for (auto deleted = std::ranges::upper_bound(deleted_ranges, run.begin, {}, &DeletedRange::end);
             deleted != deleted_ranges.end() && deleted->begin < run.end; ++deleted) {
            if (deleted->begin > run.begin) {
                runs.emplace_back(run).end = deleted->begin;
            }
            run.begin = deleted->end;
        }
        if (run.begin < run.end) {
            runs.push_back(run);
        }
    }
}

/// Reduces `runs` to the ascending `rows`.
void KeepRows(const std::vector<uint32_t>& rows, std::vector<RowRun>& runs) {
    for (const RowRun& run : std::exchange(runs, {})) {
        for (auto row = std::ranges::lower_bound(rows, run.begin); row != rows.end() && *row < run.end; ++row) {
            runs.push_back({.begin = *row, .end = *row + 1, .key_id = run.key_id});
        }
    }
}

/// A filter on a dictionary of up to this size is cheap to bind, and can rule out the row group.
constexpr double kMaxEagerEntryCount = 1024;
/// From this length, the rows of a run are filtered by themselves, because consecutive codes unpack faster.
constexpr uint32_t kMinLongRunLength = 128;
constexpr size_t kMaxBatchChunkCount = 128;
/// Filtering a chunk takes less time than a cache miss, so a row group's first chunk prefetches this many runs.
constexpr int kPrefetchedRunCount = 32;
constexpr double kMaxUsefulPassRate = 0.9;

}  // namespace

const CodeArray& DimensionLookup::GetCodeArray(const EncodedColumn& column, const BuildScheduler& scheduler) const {
    const CodeArray* array = nullptr;
    // The array is shared, and counts toward the budget of its relation.
    ExecutionGuard::RunExempt([&] { array = &input->GetCodeArray(key_column, column, scheduler); });
    return *array;
}

RowSelector::RowSelector(ScanBatch& batch, RowGroupCursor& cursor, ScanTask& task)
    : batch_(batch), cursor_(cursor), task_(task) {
    batch.AddSource(/*has_null_row=*/false);  // kRowGroupSource
    batch.AddSource(/*has_null_row=*/false);  // kKeyIdSource
}

const FilterOutcome& RowSelector::AddFilter(Slot slot, std::unique_ptr<ColumnFilter> filter) {
    cursor_.AddFilter(slot, *filter);
    filters_.push_back({.slot = slot, .predicate = std::move(filter)});
    return filters_.back().outcome;
}

const FilterOutcome& RowSelector::AddRangeFilter(Slot slot, ValueRange range) {
    const FilterOutcome& outcome = AddFilter(slot, CreateRangeFilter(range.minimum, range.maximum));
    filters_.back().range = range;
    return outcome;
}

void RowSelector::AddOptionalRanges(Slot slot, std::vector<ValueRange> ranges) {
    ValueRange passing;
    bool has_key_filter = false;
    for (const Filter& filter : filters_) {
        if (filter.slot == slot) {
            passing.minimum = std::max(passing.minimum, filter.range.minimum);
            passing.maximum = std::min(passing.maximum, filter.range.maximum);
            has_key_filter |= filter.predicate->GetKeyIndex() != nullptr;
        }
    }
    const auto contains_passing = [&](ValueRange range) {
        return range.minimum <= passing.minimum && passing.maximum <= range.maximum;
    };
    // A key filter does not imply every range, but it is usually their source.
    if (std::ranges::none_of(ranges, contains_passing)) {
        AddFilter(slot, CreateRangeSetFilter(std::move(ranges), /*tests_rows=*/!has_key_filter));
    }
}

const FilterOutcome* RowSelector::AddKeyFilter(Slot slot, const KeyIndex& index) {
    if (!task_.options.use_key_filters) {
        return nullptr;
    }
    const auto filter =
        std::ranges::find_if(filters_, [&](const Filter& added) { return added.IsKeyFilter(slot, index); });
    return filter != filters_.end() ? &filter->outcome : &AddFilter(slot, CreateKeyFilter(index));
}

void RowSelector::RequestKeyIds(Slot slot, const KeyIndex& index) {
    if (!key_id_filter_.predicate) {
        key_id_filter_ = {.slot = slot, .predicate = CreateKeyFilter(index)};
    }
}

const uint32_t* RowSelector::FindKeyIds(Slot slot, const KeyIndex& index) const {
    return run_filter_ != nullptr && run_filter_->IsKeyFilter(slot, index) ? batch_.GetRows(kKeyIdSource) : nullptr;
}

void RowSelector::SelectRuns(uint32_t row_count) {
    reads_chunks_.reset();
    active_filters_.clear();
    run_filter_ = nullptr;
    deferred_filters_.clear();
    passed_row_count_ = 0;
    for (Filter& filter : filters_) {
        if (cursor_.DoAllRowsPass(filter.slot)) {
            filter.outcome = FilterOutcome::kAllRows;
        } else if (batch_.GetStorage(filter.slot).GetEncoding() == ColumnEncoding::kDictionary) {
            filter.outcome = FilterOutcome::kNotApplicable;
            // The join looks up the dictionary again, so a key filter must remove rows to pay for its own lookups.
            if (filter.predicate->GetKeyIndex() == nullptr || filter.GetPassRate() <= kMaxUsefulPassRate ||
                static_cast<double>(batch_.GetStorage(filter.slot).GetFrame().null_code) <= kMaxEagerEntryCount) {
                deferred_filters_.push_back(&filter);
            }
        } else if (!BindFilter(filter)) {
            return;
        }
    }
    runs_ = {{.begin = 0, .end = row_count}};
    ChooseRunFilter();
    const auto indexed_rows = task_.options.use_secondary_indexes ? TryUseSecondaryIndex() : std::nullopt;
    if (indexed_rows && indexed_rows->empty()) {
        position_.run_row_count = CountRows(runs_);
        return;
    }
    if (!indexed_rows && !deferred_filters_.empty()) {
        const auto candidate_count = static_cast<double>(CountRows(runs_)) / std::max(1U, task_.slice.count());
        double pass_rate = 1;
        for (const Filter* filter : active_filters_) {
            pass_rate *= filter == run_filter_ ? 1 : filter->GetPassRate();
        }
        if (!BindDeferredFilters(candidate_count * pass_rate, candidate_count)) {
            return;
        }
        ChooseRunFilter();
    }
    std::erase(active_filters_, run_filter_);
    if (task_.options.use_run_index) {
        SplitRunsByKey(row_count);
    }
    KeepSlice(task_.slice, row_count, runs_);
    if (const auto& sample = cursor_.GetSample()) {
        RemoveDeletedRows(sample->ListSkippedRanges(cursor_.GetRowGroup()), runs_);
    }
    position_.run_row_count = CountRows(runs_);
    if (indexed_rows) {
        deferred_filters_.clear();
        KeepRows(*indexed_rows, runs_);
    }
    if (task_.options.use_zone_maps) {
        std::erase_if(active_filters_, [&](const Filter* filter) {
            return PruneZones(batch_.GetStorage(filter->slot), *filter->predicate, runs_);
        });
        ApplyZoneFilter();
    }
    RemoveDeletedRows(cursor_.ListDeletedRanges(), runs_);
    position_.remaining_runs = runs_;
}

void RowSelector::ApplyZoneFilter() {
    const auto range = find_zone_range_ && !runs_.empty() ? find_zone_range_() : std::nullopt;
    if (!range) {
        return;
    }
    const EncodedColumn& column = batch_.GetStorage(zone_filter_slot_);
    const auto filter = CreateRangeFilter(range->minimum, range->maximum);
    if (const FilterOutcome outcome = filter->BindColumn(column); outcome == FilterOutcome::kNoRows) {
        runs_.clear();
    } else if (outcome == FilterOutcome::kSomeRows) {
        PruneZones(column, *filter, runs_);
    }
}

bool RowSelector::BindFilter(Filter& filter) {
    filter.outcome = filter.predicate->BindColumn(batch_.GetStorage(filter.slot));
    if (filter.outcome == FilterOutcome::kSomeRows) {
        active_filters_.push_back(&filter);
    } else if (filter.outcome == FilterOutcome::kAllRows && filter.predicate->GetKeyIndex() != nullptr) {
        filter.tested_row_count += batch_.GetStorage(filter.slot).GetRowCount();
        filter.passed_row_count += batch_.GetStorage(filter.slot).GetRowCount();
    }
    return filter.outcome != FilterOutcome::kNoRows;
}

bool RowSelector::BindDeferredFilters(double row_count, double candidate_count) {
    bool has_rows = true;
    std::erase_if(deferred_filters_, [&](Filter* filter) {
        const EncodedColumn& column = batch_.GetStorage(filter->slot);
        // A filter with a run index saves the other filters' tests too.
        const bool is_worthwhile =
            static_cast<double>(column.GetFrame().null_code) <=
            std::max(kMaxEagerEntryCount, std::max(row_count, column.HasRunIndex() ? candidate_count : 0));
        has_rows = has_rows && (!is_worthwhile || BindFilter(*filter));
        return is_worthwhile;
    });
    return has_rows;
}

void RowSelector::ChooseRunFilter() {
    for (const Filter* filter : active_filters_) {
        if (task_.options.use_run_index && filter != run_filter_ && TryFindRuns(*filter) &&
            (run_filter_ == nullptr || CountRows(candidate_runs_) < CountRows(runs_))) {
            run_filter_ = filter;
            runs_.swap(candidate_runs_);
        }
    }
}

std::optional<std::vector<uint32_t>> RowSelector::TryUseSecondaryIndex() {
    for (const Filter& filter : filters_) {
        if (&filter == run_filter_ || filter.outcome == FilterOutcome::kAllRows ||
            !batch_.GetStorage(filter.slot).IsPaged()) {
            continue;
        }
        const EncodedColumn& column = batch_.GetStorage(filter.slot);
        const uint64_t max_key_count = std::min(CountRows(runs_), column.GetFrame().null_code) / kRowsPerIndexLookup;
        if (const auto fingerprints = filter.predicate->ListFingerprints(column, max_key_count);
            !fingerprints.empty()) {
            return cursor_.TryLookUpRows(filter.slot, fingerprints);
        }
    }
    return std::nullopt;
}

bool RowSelector::TryFindRuns(const Filter& filter) {
    const EncodedColumn& column = batch_.GetStorage(filter.slot);
    candidate_runs_.clear();
    return column.HasRunIndex() && filter.predicate->TryFindRuns(column, candidate_runs_);
}

void RowSelector::SplitRunsByKey(uint32_t row_count) {
    if (run_filter_ != nullptr || !key_id_filter_.predicate) {
        return;
    }
    const EncodedColumn& column = batch_.GetStorage(key_id_filter_.slot);
    if (!column.HasRunIndex() || key_id_filter_.predicate->BindColumn(column) != FilterOutcome::kSomeRows ||
        !TryFindRuns(key_id_filter_)) {
        return;
    }
    run_filter_ = &key_id_filter_;
    runs_ = {{.begin = 0, .end = row_count, .key_id = kNoMatch}};
    for (const RowRun& run : candidate_runs_) {
        runs_.back().end = run.begin;
        runs_.push_back(run);
        runs_.push_back({.begin = run.end, .end = row_count, .key_id = kNoMatch});
    }
}

const DimensionLookup* RowSelector::FindLookup(size_t source_index) const {
    const auto lookup = std::ranges::find(lookups_, source_index, &DimensionLookup::source_index);
    return lookup != lookups_.end() ? &*lookup : nullptr;
}

const DimensionLookup* RowSelector::FindVaryingLookup(size_t source_index) {
    const DimensionLookup* lookup = FindLookup(source_index);
    const bool is_varying = lookup != nullptr && FindKeyIds(lookup->key_slot, *lookup->index) == nullptr &&
                            !IsConstantInRuns(lookup->key_slot);
    return is_varying ? lookup : nullptr;
}

bool RowSelector::IsConstantInRuns(Slot slot) {
    if (const duckdb::Expression* expression = batch_.GetExpression(slot)) {
        return batch_.IsConstant(slot) || AreConstantInRuns(ListReferencedSlots(*expression));
    }
    if (batch_.GetSourceIndex(slot) != kRowGroupSource) {
        return FindVaryingLookup(batch_.GetSourceIndex(slot)) == nullptr;
    }
    const bool has_key_runs =
        run_filter_ != nullptr && run_filter_ != &key_id_filter_ && run_filter_->predicate->GetKeyIndex() != nullptr;
    if (has_key_runs && run_filter_->slot == slot) {
        return true;
    }
    const EncodedColumn& column = batch_.GetStorage(slot);
    return column.HasNarrowCodes() && column.GetFrame().null_code == (column.HasNulls() ? 0 : 1);
}

bool RowSelector::AreConstantInRuns(const std::vector<Slot>& slots) {
    return std::ranges::all_of(slots, std::bind_front(&RowSelector::IsConstantInRuns, this));
}

bool RowSelector::TryStartChunks() {
    const std::span<const RowRun> runs(std::ranges::find_if(position_.remaining_runs, GetLength),
                                       position_.remaining_runs.end());
    if (!accepts_chunks_ || runs.empty() || CountRows(runs_) < kMinLongRunLength / 2 * runs_.size() ||
        FilterChunk(runs).row_count == 0) {
        return false;
    }
    RunStatistics statistics{.run_count = static_cast<double>(runs_.size()),
                             .row_count = static_cast<double>(CountRows(runs_))};
    for (const Filter* filter : active_filters_) {
        statistics.pass_rate *= filter->GetPassRate();
    }
    return accepts_chunks_(statistics);
}

RunChunk RowSelector::FilterChunk(std::span<const RowRun> runs) {
    const uint32_t length = std::min(GetLength(runs[0]), RowMask::kMaxRowCount);
    RunChunk chunk{.rows = runs[0], .mask = RowMask::SelectFirstRows(length), .row_count = length};
    chunk.rows.end = chunk.rows.begin + length;
    const bool ends_run = chunk.rows.end == runs[0].end && runs.size() > 1;
    const std::array chunk_and_next{chunk.rows, RowRun{.begin = ends_run ? runs[1].begin : chunk.rows.end}};
    alignas(64) VectorArray<uint32_t> codes;
    alignas(64) ByteCodeArray bytes;
    for (Filter* filter : active_filters_) {
        if (chunk.row_count == 0) {
            break;
        }
        const EncodedColumn& column = batch_.GetStorage(filter->slot);
        const auto range = column.HasNarrowCodes() ? filter->predicate->FindCodeRange() : std::nullopt;
        const bool has_bytes = !range || column.GetCodeBitWidth() <= kMaxByteCodeBitWidth;
        if (range) {
            const PackedArray packed_codes = column.GetCodes(std::span<const RowRun>(&chunk.rows, 1));
            for (const RowRun& run : std::views::take(runs, reads_chunks_.has_value() ? 0 : kPrefetchedRunCount)) {
                packed_codes.PrefetchValues(run.begin, std::min(run.end, run.begin + RowMask::kMaxRowCount));
            }
            has_bytes ? UnpackByteCodes(packed_codes, chunk_and_next, bytes)
                      : UnpackFirstRun(packed_codes, chunk_and_next, codes.data());
        } else {
            VectorArray<uint32_t> indexes;
            const RowSelection selection = SelectRange(chunk.rows.begin, length, codes);
            const size_t count = filter->predicate->SelectRows(column, selection, indexes.data());
            std::fill_n(bytes.data(), length, 1);
            std::for_each_n(indexes.data(), count, [&](uint32_t index) { bytes[index] = 0; });
        }
        filter->tested_row_count += chunk.row_count;
        chunk.row_count = has_bytes ? MaskCodesInRange({bytes.data(), length}, range.value_or(CodeRange{}), chunk.mask)
                                    : MaskCodesInRange({codes.data(), length}, *range, chunk.mask);
        filter->passed_row_count += chunk.row_count;
    }
    return chunk;
}

bool RowSelector::ReadChunks() {
    chunks_.clear();
    std::span<RowRun>& runs = position_.remaining_runs;
    for (size_t index = 0; !runs.empty() && chunks_.size() < kMaxBatchChunkCount; ++index) {
        if (index % kMaxBatchChunkCount == 0) {
            task_.yield_cpu();
        }
        const RunChunk chunk = FilterChunk(runs);
        task_.statistics.set_rows_scanned(task_.statistics.rows_scanned() + GetLength(chunk.rows));
        position_.visited_row_count += GetLength(chunk.rows);
        runs[0].begin = chunk.rows.end;
        runs = runs.subspan(GetLength(runs[0]) == 0 ? 1 : 0);
        if (chunk.row_count > 0) {
            batch_.GetRows(kRowGroupSource)[chunks_.size()] = chunk.rows.begin + chunk.mask.FindFirstRow();
            batch_.GetRows(kKeyIdSource)[chunks_.size()] = chunk.rows.key_id;
            chunks_.push_back(chunk);
        }
    }
    batch_.SetRowCount(chunks_.size());
    return !chunks_.empty();
}

std::span<const RunChunk* const> RowSelector::ListBatchChunks() {
    batch_chunks_.clear();
    for (const RunChunk& chunk : chunks_) {
        const size_t index = batch_chunks_.size();
        if (index < batch_.GetRowCount() && batch_.GetRows(kRowGroupSource)[index] < chunk.rows.end) {
            batch_chunks_.push_back(&chunk);
        }
    }
    return batch_chunks_;
}

uint64_t RowSelector::CountRepresentedRows() {
    uint64_t row_count = batch_.GetRowCount();
    for (const RunChunk* chunk : ListBatchChunks()) {
        row_count += chunk->row_count - 1;
    }
    return row_count;
}

bool RowSelector::ReadBatch() {
    if (!reads_chunks_) {
        reads_chunks_ = TryStartChunks();
    }
    if (*reads_chunks_) {
        return ReadChunks();
    }
    uint32_t* rows = batch_.GetRows(kRowGroupSource);
    size_t row_count = 0;
    if (!position_.remaining_runs.empty() && !BindDeferredFilters(2 * static_cast<double>(passed_row_count_), 0)) {
        position_.remaining_runs = {};
    }
    while (row_count < kVectorSize / 2 && !position_.remaining_runs.empty()) {
        task_.yield_cpu();
        const size_t run_length = GetLength(position_.remaining_runs.front());
        const size_t capacity =
            std::min(kVectorSize - row_count, run_length < kMinLongRunLength ? SIZE_MAX : run_length);
        const size_t candidate_count =
            ExpandRuns(position_.remaining_runs, capacity, rows + row_count, batch_.GetRows(kKeyIdSource) + row_count);
        position_.visited_row_count += candidate_count;
        task_.statistics.set_rows_scanned(task_.statistics.rows_scanned() + candidate_count);
        row_count += FilterCandidates(row_count, candidate_count);
    }
    passed_row_count_ += row_count;
    batch_.SetRowCount(row_count, IsContiguous(rows, row_count));
    return row_count > 0;
}

size_t RowSelector::FilterCandidates(size_t first_index, size_t count) {
    uint32_t* rows = batch_.GetRows(kRowGroupSource) + first_index;
    VectorArray<uint32_t> indexes;
    std::ranges::sort(active_filters_, {}, &Filter::GetPassRate);
    for (Filter* filter : active_filters_) {
        if (count == 0) {
            break;
        }
        const RowSelection selection{.rows = rows, .count = count, .is_contiguous = IsContiguous(rows, count)};
        count = filter->predicate->SelectRows(batch_.GetStorage(filter->slot), selection, indexes.data());
        filter->tested_row_count += static_cast<double>(selection.count);
        filter->passed_row_count += static_cast<double>(count);
        if (count < selection.count) {
            CompactValues({indexes.data(), count}, rows);
            if (run_filter_ != nullptr) {
                CompactValues({indexes.data(), count}, batch_.GetRows(kKeyIdSource) + first_index);
            }
        }
    }
    return count;
}

}  // namespace splitplan
