#include "worker/operators/dense_aggregate.hpp"

#include "base/fast_path_metrics.hpp"
#include "worker/operators/chunk_aggregator.hpp"
#include "worker/operators/group_coder.hpp"
#include "worker/operators/sparse_cells.hpp"

namespace splitplan {
namespace {

/// These limit a task to about 20 MiB of states.
constexpr uint64_t kMaxCellCount = 1 << 19;
constexpr uint64_t kMaxStateCount = 1 << 20;

/// Consecutive rows often belong to one group, and each update of its state would wait for the preceding one. With few
/// cells, consecutive rows therefore use different copies of each cell.
constexpr uint64_t kMaxReplicatedCellCount = 512;
constexpr uint32_t kReplicaCount = 4;
/// With this many cells, new groups remain frequent throughout a row group.
constexpr uint64_t kMinBranchFreeCellCount = 1 << 16;
/// After this many rows, a task hashes cells only while that removes an eighth of the rows.
constexpr uint64_t kHashedSampleRowCount = 1 << 15;
/// From this mean number of consecutive rows per cell, a state is updated once per run.
constexpr size_t kMinRunLength = 12;

class DenseAggregate final : public ScanStep {
public:
    DenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                   const std::vector<AccumulatorDefinition>& aggregates)
        : child_(pipeline.GetLastStep()),
          batch_(pipeline.GetBatch()),
          pipeline_(pipeline),
          group_slots_(group_slots),
          coder_(pipeline, group_slots),
          groups_(batch_),
          chunk_aggregator_(pipeline, coder_, groups_, accumulators_) {
        for (const AccumulatorDefinition& definition : aggregates) {
            accumulators_.emplace_back(batch_, definition);
            has_summaries_ |= definition.summary_slot.has_value();
            if (definition.summary_kind == SummaryKind::kSet && definition.argument_slot &&
                pipeline.GetTask().options.use_shared_bitmaps) {
                set_bitmaps_.emplace_back(&accumulators_.back(),
                                          SharedBitmaps(pipeline, groups_, *definition.argument_slot));
            }
        }
        if (pipeline.GetTask().options.use_run_kernels) {
            pipeline.GetSelector().OfferChunks(std::bind_front(&DenseAggregate::TryAcceptChunks, this));
        }
    }

    void StartRowGroup() override {
        if (!std::exchange(keeps_groups_, false)) {
            groups_.ClearGroups(/*clears_cells=*/!is_sparse_);
            std::ranges::for_each(accumulators_, &Accumulator::ClearGroups);
        }
        written_group_count_ = 0;
        has_rows_ = false;
        reads_chunks_ = false;
    }

    bool ReadBatch() override {
        while (child_.ReadBatch()) {
            if (reads_chunks_) {
                chunk_aggregator_.AccumulateBatch();
                continue;
            }
            if (!std::exchange(has_rows_, true)) {
                AllocateCells();
            }
            bool can_accumulate = cell_count_ > 0 || (is_sparse_ && ShouldHashCells());
            for (Accumulator& accumulator : accumulators_) {
                can_accumulate &= accumulator.LoadBatch();
            }
            if (!can_accumulate) {
                std::ranges::for_each(accumulators_, &Accumulator::WriteRows);
                return true;
            }
            AccumulateBatch();
        }
        if (written_group_count_ == 0) {
            chunk_aggregator_.FinishRowGroup();
            keeps_groups_ = CanKeepGroups();
        }
        if (keeps_groups_ && !std::exchange(has_kept_groups_, true)) {
            CountFastPathUse("shared_groups");
        }
        return !keeps_groups_ && WriteGroups();
    }

private:
    /// Returns true if the cells of the next row group stand for the same groups, and their keys need no scanned row.
    [[nodiscard]] bool CanKeepGroups() const {
        return pipeline_.GetTask().options.use_shared_groups && groups_.GetGroupCount() > 0 && !is_sparse_ &&
               pipeline_.GetCursor().HasNextRowGroup() &&
               std::ranges::all_of(accumulators_, &Accumulator::HasSpareCapacity) &&
               std::ranges::all_of(group_slots_,
                                   [&](Slot slot) { return pipeline_.GetConstants().IsUnchangedInNextRowGroup(slot); });
    }

    [[nodiscard]] uint64_t GetMaxGroupCount() const {
        return std::min(kMaxCellCount, kMaxStateCount / (accumulators_.size() + 1));
    }

    [[nodiscard]] bool ShouldHashCells() const {
        return groups_.GetGroupCount() < GetMaxGroupCount() &&
               (hashed_row_count_ < kHashedSampleRowCount || 8 * hashed_group_count_ <= 7 * hashed_row_count_);
    }

    bool TryAcceptChunks(const RowSelector::RunStatistics& statistics) {
        if (child_.IsUniformInRuns()) {
            has_rows_ = true;
            AllocateCells();
            reads_chunks_ = cell_count_ > 0 && chunk_aggregator_.BindRowGroup(
                                                   statistics, static_cast<uint32_t>(cell_count_), replica_count_);
        }
        if (reads_chunks_ && !std::exchange(has_read_chunks_, true)) {
            CountFastPathUse("run_kernels");
        }
        return reads_chunks_;
    }

    void AllocateCells() {
        const uint64_t cell_count = coder_.BindRowGroup(UINT32_MAX);
        is_sparse_ = cell_count > GetMaxGroupCount();
        cell_count_ = is_sparse_ ? 0 : cell_count;
        if (is_sparse_) {
            sparse_cells_.ClearGroups();
        } else {
            coder_.OrderJoinedDigitsFirst();
        }
        if (groups_.GetGroupCount() == 0) {
            for (auto& [accumulator, bitmaps] : set_bitmaps_) {
                accumulator->SetSharing(cell_count > 0 && bitmaps.BindDigits(coder_) ? &bitmaps : nullptr);
            }
        }
        const bool uses_replicas = cell_count_ <= kMaxReplicatedCellCount && !accumulators_.empty() && !has_summaries_;
        replica_count_ = uses_replicas ? kReplicaCount : 1;
        groups_.cell_groups.resize(std::max(groups_.cell_groups.size(), cell_count_ * replica_count_), kNoMatch);
    }

    void AccumulateBatch() {
        const auto row_count = static_cast<uint32_t>(batch_.GetRowCount());
        alignas(64) VectorArray<uint32_t> cells{};
        coder_.ComputeCells(cells.data());
        VectorArray<uint32_t> run_ends;
        GroupAssignment assignment;
        if (is_sparse_) {
            assignment = AssignSparseRows(cells.data(), row_count);
        } else if (const size_t run_count =
                       FindRunEnds({cells.data(), row_count}, row_count / kMinRunLength, run_ends.data())) {
            assignment = AssignRuns(cells.data(), {run_ends.data(), run_count});
        } else {
            assignment = AssignRows(cells.data(), row_count);
        }
        assignment.group_count = groups_.GetGroupCount();
        for (Accumulator& accumulator : accumulators_) {
            accumulator.UpdateGroups(assignment);
        }
    }

    // These overwrite `cells` with groups, and count the rows of each group.

    GroupAssignment AssignRuns(uint32_t* cells, std::span<const uint32_t> run_ends) {
        uint32_t begin = 0;
        for (size_t index = 0; index < run_ends.size(); ++index) {
            const uint32_t cell = cells[begin];
            if (groups_.cell_groups[cell] == kNoMatch) {
                groups_.AddGroup(cell, begin);
            }
            cells[index] = groups_.cell_groups[cell];
            groups_.row_counts[cells[index]] += run_ends[index] - std::exchange(begin, run_ends[index]);
        }
        return {.groups = {cells, run_ends.size()}, .run_ends = run_ends.data()};
    }

    GroupAssignment AssignSparseRows(uint32_t* cells, uint32_t row_count) {
        const size_t initial_group_count = groups_.GetGroupCount();
        GroupAssignment assignment;
        if (std::is_sorted(cells, cells + row_count)) {
            // Each run of equal cells becomes a group, without a lookup.
            uint32_t run_cell = 0;
            uint32_t run_group = kNoMatch;
            assignment = AssignRowsToNewGroups(cells, row_count, [&](uint32_t index) -> uint32_t& {
                return run_group |= -static_cast<uint32_t>(std::exchange(run_cell, cells[index]) != cells[index]);
            });
        } else {
            assignment = AssignRowsToNewGroups(
                cells, row_count, [&](uint32_t index) -> uint32_t& { return sparse_cells_.FindGroup(cells[index]); });
        }
        hashed_row_count_ += row_count;
        hashed_group_count_ += groups_.GetGroupCount() - initial_group_count;
        return assignment;
    }

    /// Like AssignRows, without a branch on whether a row starts a group.
    template <typename Function>
    GroupAssignment AssignRowsToNewGroups(uint32_t* cells, uint32_t row_count, const Function& find_group) {
        const auto first_group = static_cast<uint32_t>(groups_.GetGroupCount());
        VectorArray<uint32_t> new_cells;
        VectorArray<uint32_t> new_indexes;
        uint32_t new_count = 0;
        for (uint32_t index = 0; index < row_count; ++index) {
            const uint32_t cell = cells[index];
            uint32_t& cell_group = find_group(index);
            const uint32_t group = cell_group;
            cells[index] = cell_group = std::min(group, first_group + new_count);
            new_cells[new_count] = cell;
            new_indexes[new_count] = index;
            new_count += static_cast<uint32_t>(group == kNoMatch);
        }
        groups_.group_cells.insert(groups_.group_cells.end(), new_cells.data(), new_cells.data() + new_count);
        groups_.row_counts.resize(groups_.GetGroupCount());
        for (size_t source_index = 0; source_index < groups_.first_rows.size(); ++source_index) {
            groups_.first_rows[source_index].resize(groups_.GetGroupCount());
            std::transform(new_indexes.data(), new_indexes.data() + new_count,
                           groups_.first_rows[source_index].data() + first_group,
                           [rows = batch_.GetRows(source_index)](uint32_t index) { return rows[index]; });
        }
        for (int64_t* row_counts = groups_.row_counts.data(); const uint32_t group : std::span(cells, row_count)) {
            ++row_counts[group];
        }
        return {.groups = {cells, row_count}};
    }

    GroupAssignment AssignRows(uint32_t* cells, uint32_t row_count) {
        if (cell_count_ >= kMinBranchFreeCellCount) {
            return AssignRowsToNewGroups(
                cells, row_count, [&](uint32_t index) -> uint32_t& { return groups_.cell_groups[cells[index]]; });
        }
        const uint32_t replica_mask = replica_count_ - 1;
        const auto cell_count = static_cast<uint32_t>(cell_count_);
        for (uint32_t index = 0; replica_mask > 0 && index < row_count; ++index) {
            cells[index] += (index & replica_mask) * cell_count;
        }
        const uint32_t* cell_groups = groups_.cell_groups.data();
        int64_t* row_counts = groups_.row_counts.data();
        for (size_t index = 0; index < row_count; ++index) {
            const uint32_t cell = cells[index];
            if (cell_groups[cell] == kNoMatch) [[unlikely]] {
                groups_.AddGroup(cell, index);
                row_counts = groups_.row_counts.data();
            }
            cells[index] = cell_groups[cell];
            ++row_counts[cells[index]];
        }
        return {.groups = {cells, row_count}};
    }

    /// Fills the batch with the first row of each of the next groups, on which the group expressions are evaluated.
    bool WriteGroups() {
        const size_t group_count = std::min(kVectorSize, groups_.GetGroupCount() - written_group_count_);
        if (group_count == 0) {
            return false;
        }
        for (size_t source_index = 0; source_index < groups_.first_rows.size(); ++source_index) {
            std::copy_n(groups_.first_rows[source_index].data() + written_group_count_, group_count,
                        batch_.GetRows(source_index));
        }
        batch_.SetRowCount(group_count);
        for (Accumulator& accumulator : accumulators_) {
            accumulator.WriteGroups(written_group_count_, groups_.row_counts);
        }
        written_group_count_ += group_count;
        return true;
    }

    ScanStep& child_;
    ScanBatch& batch_;
    ScanPipeline& pipeline_;
    std::vector<Slot> group_slots_;
    GroupCoder coder_;
    DenseGroups groups_;
    std::deque<Accumulator> accumulators_;
    std::vector<std::pair<Accumulator*, SharedBitmaps>> set_bitmaps_;
    ChunkAggregator chunk_aggregator_;
    bool reads_chunks_ = false;
    bool has_read_chunks_ = false;  ///< In any row group.
    bool has_summaries_ = false;
    bool keeps_groups_ = false;  ///< For the next row group.
    bool has_kept_groups_ = false;
    bool has_rows_ = false;
    uint64_t cell_count_ = 0;
    uint32_t replica_count_ = 1;
    bool is_sparse_ = false;  ///< If set, `sparse_cells_` replaces `groups_.cell_groups`, and `cell_count_` is 0.
    SparseCells sparse_cells_;
    uint64_t hashed_row_count_ = 0;
    uint64_t hashed_group_count_ = 0;
    size_t written_group_count_ = 0;
};

}  // namespace

void AddDenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                       const std::vector<AccumulatorDefinition>& aggregates) {
    CountFastPathUse("dense_aggregation");
    pipeline.AddStep(std::make_unique<DenseAggregate>(pipeline, group_slots, aggregates));
}

}  // namespace splitplan
