// The first step of a fused scan: finds the rows of a row group that pass the filters on encoded columns.
#pragma once

#include "scan/column_filter.hpp"
#include "worker/operators/row_group_cursor.hpp"
#include "worker/operators/scan_batch.hpp"
#include "worker/operators/scan_step.hpp"

namespace splitplan {

/// Consecutive rows of one run.
struct RunChunk {
    RowRun rows;
    RowMask mask;            ///< The rows that pass the filters.
    uint32_t row_count = 0;  ///< Of `mask`.
};

/// A join of a scanned column with the unique key of a dimension that satisfies CodeArray::SupportsKeys. The run
/// kernels read the dimension's columns for each row of a chunk, so the key need not be constant in runs.
struct DimensionLookup {
    size_t source_index = 0;
    Slot key_slot = 0;
    const InputRelation* input = nullptr;
    uint32_t key_column = 0;
    const KeyIndex* index = nullptr;

    /// `column` must belong to `input` and have narrow codes.
    [[nodiscard]] const CodeArray& GetCodeArray(const EncodedColumn& column, const BuildScheduler& scheduler) const;
};

/// The filter that selects the fewest rows through a run index supplies the candidates. The others test them, in
/// ascending order of their observed pass rates. A filter on a dictionary evaluates every entry, so it is left to the
/// later steps until the rows that pass the other filters are expected to outnumber the entries. Not thread-safe.
class RowSelector final : public ScanStep {
public:
    /// The source of `batch` that holds the row numbers within the row group.
    static constexpr size_t kRowGroupSource = 0;
    /// The sources from this index belong to joins.
    static constexpr size_t kSourceCount = 2;

    struct RunStatistics {
        double run_count = 0;
        double row_count = 0;  ///< Of the runs, before the other filters.
        double pass_rate = 1;
    };
    using ChunkPolicy = std::function<bool(const RunStatistics&)>;

    /// `batch` must have no sources. The slot of a scanned column must equal its index in `cursor`.
    RowSelector(ScanBatch& batch, RowGroupCursor& cursor, ScanTask& task);

    /// `slot` must be a scanned column. The result holds the filter's outcome for the current row group.
    const FilterOutcome& AddFilter(Slot slot, std::unique_ptr<ColumnFilter> filter);
    const FilterOutcome& AddRangeFilter(Slot slot, ValueRange range);
    /// Removes most rows outside the ascending `ranges`, unless the filters that `slot` has do so already.
    void AddOptionalRanges(Slot slot, std::vector<ValueRange> ranges);
    /// At the start of each row group, removes the zones of `slot` outside the range that `find_range` returns, and
    /// possibly its NULLs. A later step must test the other rows.
    void SetZoneFilter(Slot slot, std::function<std::optional<ValueRange>()> find_range) {
        zone_filter_slot_ = slot;
        find_zone_range_ = std::move(find_range);
    }
    /// Like AddFilter, but adds each filter once. Returns nullptr if key filters are disabled.
    const FilterOutcome* AddKeyFilter(Slot slot, const KeyIndex& index);
    /// Removes no rows, but lets FindKeyIds use the run index of `slot` if no filter uses a run index.
    void RequestKeyIds(Slot slot, const KeyIndex& index);
    /// Returns the key id in `index` of `slot`, or kNoMatch, for each row of the batch, or nullptr if they are
    /// unknown.
    [[nodiscard]] const uint32_t* FindKeyIds(Slot slot, const KeyIndex& index) const;

    void AddDimensionLookup(const DimensionLookup& lookup) { lookups_.push_back(lookup); }
    /// Returns the lookup that supplies `source_index`, or nullptr.
    [[nodiscard]] const DimensionLookup* FindLookup(size_t source_index) const;
    /// Returns nullptr also if the lookup's key is constant in the runs of the row group.
    const DimensionLookup* FindVaryingLookup(size_t source_index);

    /// Takes the place of StartRowGroup.
    void SelectRuns(uint32_t row_count);
    bool ReadBatch() override;

    /// `accepts_chunks` runs before the first batch of some row groups. If it returns true, each row of that row
    /// group's batches is the first row of a RunChunk that passes, and stands for all that do.
    void OfferChunks(ChunkPolicy accepts_chunks) { accepts_chunks_ = std::move(accepts_chunks); }
    /// Returns the chunk of each row that remains in the batch, or nothing if the batch has single rows.
    std::span<const RunChunk* const> ListBatchChunks();
    uint64_t CountRepresentedRows();
    bool IsUniformInRuns() override { return true; }
    /// Requires that the steps that produce the column are uniform in runs.
    bool IsConstantInRuns(Slot slot);
    bool AreConstantInRuns(const std::vector<Slot>& slots);

private:
    static constexpr size_t kKeyIdSource = 1;

    struct Filter {
        Slot slot = 0;
        std::unique_ptr<ColumnFilter> predicate;
        FilterOutcome outcome = FilterOutcome::kNotApplicable;
        ValueRange range;  ///< Contains the values that pass.
        double tested_row_count = 1;
        double passed_row_count = 0;

        [[nodiscard]] double GetPassRate() const { return passed_row_count / tested_row_count; }
        [[nodiscard]] bool IsKeyFilter(Slot key_slot, const KeyIndex& index) const {
            return slot == key_slot && predicate->GetKeyIndex() == &index;
        }
    };

    /// Returns false if no row of the row group passes.
    bool BindFilter(Filter& filter);
    /// Binds those that pay off if `row_count` of `candidate_count` rows reach them. Returns false as BindFilter does.
    bool BindDeferredFilters(double row_count, double candidate_count);
    void ChooseRunFilter();
    void ApplyZoneFilter();
    /// Returns ascending rows that include all that pass one filter, or nullopt if no secondary index pays off.
    std::optional<std::vector<uint32_t>> TryUseSecondaryIndex();
    /// Sets `candidate_runs_`.
    bool TryFindRuns(const Filter& filter);
    void SplitRunsByKey(uint32_t row_count);
    /// Removes the failing rows among the `count` rows from `first_index` of the batch. Returns the remaining count.
    size_t FilterCandidates(size_t first_index, size_t count);
    bool TryStartChunks();
    bool ReadChunks();
    /// Filters the first rows of `runs`.
    RunChunk FilterChunk(std::span<const RowRun> runs);

    ScanBatch& batch_;
    RowGroupCursor& cursor_;
    ScanTask& task_;
    std::deque<Filter> filters_;
    std::vector<Filter*> active_filters_;
    std::vector<Filter*> deferred_filters_;
    uint64_t passed_row_count_ = 0;  ///< In the current row group.
    ChunkPolicy accepts_chunks_;
    std::optional<bool> reads_chunks_;  ///< Unset until the row group's first batch.
    std::vector<RunChunk> chunks_;
    std::vector<const RunChunk*> batch_chunks_;
    Slot zone_filter_slot_ = 0;
    std::function<std::optional<ValueRange>()> find_zone_range_;
    std::vector<DimensionLookup> lookups_;
    Filter key_id_filter_;
    const Filter* run_filter_ = nullptr;
    std::vector<RowRun> runs_;
    std::vector<RowRun> candidate_runs_;
    ScanPosition& position_ = cursor_.GetPosition();
};

}  // namespace splitplan
