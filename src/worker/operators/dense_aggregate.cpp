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
          coder_(pipeline, group_slots),
          chunk_aggregator_(pipeline, coder_, accumulators_),
          first_rows_(batch_.GetSourceCount()) {
        for (const AccumulatorDefinition& definition : aggregates) {
            accumulators_.emplace_back(batch_, definition);
        }
        if (pipeline.GetTask().options.use_run_kernels) {
            pipeline.GetSelector().OfferChunks(std::bind_front(&DenseAggregate::TryAcceptChunks, this));
        }
    }

    void StartRowGroup() override {
        for (size_t group = 0; !is_sparse_ && group < group_cells_.size(); ++group) {
            cell_groups_[group_cells_[group]] = kNoMatch;
        }
        group_cells_.clear();
        row_counts_.clear();
        std::ranges::for_each(first_rows_, &std::vector<uint32_t>::clear);
        std::ranges::for_each(accumulators_, &Accumulator::ClearGroups);
        written_group_count_ = 0;
        has_rows_ = false;
        reads_chunks_ = false;
        coder_.ClearConstants();
    }

    bool ReadBatch() override {
        while (child_.ReadBatch()) {
            if (reads_chunks_) {
                chunk_aggregator_.AccumulateBatch(std::bind_front(&DenseAggregate::AssignCellRows, this));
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
        return WriteGroups();
    }

private:
    [[nodiscard]] uint64_t GetMaxGroupCount() const {
        return std::min(kMaxCellCount, kMaxStateCount / (accumulators_.size() + 1));
    }

    [[nodiscard]] bool ShouldHashCells() const {
        return group_cells_.size() < GetMaxGroupCount() &&
               (hashed_row_count_ < kHashedSampleRowCount || 8 * hashed_group_count_ <= 7 * hashed_row_count_);
    }

    bool TryAcceptChunks(const RowSelector::RunStatistics& statistics) {
        if (child_.IsUniformInRuns()) {
            has_rows_ = true;
            AllocateCells();
            reads_chunks_ = cell_count_ > 0 && chunk_aggregator_.BindRowGroup(statistics);
        }
        if (reads_chunks_ && !std::exchange(has_read_chunks_, true)) {
            CountFastPathUse("run_kernels");
        }
        return reads_chunks_;
    }

    uint32_t AssignCellRows(const ChunkAggregator::CellRows& rows, size_t batch_index) {
        if (cell_groups_[rows.cell] == kNoMatch) {
            AddGroup(rows.cell, batch_index);
            first_rows_[RowSelector::kRowGroupSource].back() = rows.first_row;
        }
        row_counts_[cell_groups_[rows.cell]] += rows.row_count;
        return cell_groups_[rows.cell];
    }

    void AllocateCells() {
        const uint64_t cell_count = coder_.BindRowGroup(UINT32_MAX);
        is_sparse_ = cell_count > GetMaxGroupCount();
        cell_count_ = is_sparse_ ? 0 : cell_count;
        if (is_sparse_) {
            sparse_cells_.ClearGroups();
        }
        replica_count_ = cell_count_ <= kMaxReplicatedCellCount && !accumulators_.empty() ? kReplicaCount : 1;
        cell_groups_.resize(std::max(cell_groups_.size(), cell_count_ * replica_count_), kNoMatch);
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
        assignment.group_count = group_cells_.size();
        for (Accumulator& accumulator : accumulators_) {
            accumulator.UpdateGroups(assignment);
        }
    }

    // These overwrite `cells` with groups, and count the rows of each group.

    GroupAssignment AssignRuns(uint32_t* cells, std::span<const uint32_t> run_ends) {
        uint32_t begin = 0;
        for (size_t index = 0; index < run_ends.size(); ++index) {
            const uint32_t cell = cells[begin];
            if (cell_groups_[cell] == kNoMatch) {
                AddGroup(cell, begin);
            }
            cells[index] = cell_groups_[cell];
            row_counts_[cells[index]] += run_ends[index] - std::exchange(begin, run_ends[index]);
        }
        return {.groups = {cells, run_ends.size()}, .run_ends = run_ends.data()};
    }

    GroupAssignment AssignSparseRows(uint32_t* cells, uint32_t row_count) {
        const size_t initial_group_count = group_cells_.size();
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
        hashed_group_count_ += group_cells_.size() - initial_group_count;
        return assignment;
    }

    /// Like AssignRows, without a branch on whether a row starts a group.
    template <typename Function>
    GroupAssignment AssignRowsToNewGroups(uint32_t* cells, uint32_t row_count, const Function& find_group) {
        const auto first_group = static_cast<uint32_t>(group_cells_.size());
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
        group_cells_.insert(group_cells_.end(), new_cells.data(), new_cells.data() + new_count);
        row_counts_.resize(group_cells_.size());
        for (size_t source_index = 0; source_index < first_rows_.size(); ++source_index) {
            first_rows_[source_index].resize(group_cells_.size());
            std::transform(new_indexes.data(), new_indexes.data() + new_count,
                           first_rows_[source_index].data() + first_group,
                           [rows = batch_.GetRows(source_index)](uint32_t index) { return rows[index]; });
        }
        for (int64_t* row_counts = row_counts_.data(); const uint32_t group : std::span(cells, row_count)) {
            ++row_counts[group];
        }
        return {.groups = {cells, row_count}};
    }

    GroupAssignment AssignRows(uint32_t* cells, uint32_t row_count) {
        if (cell_count_ >= kMinBranchFreeCellCount) {
            return AssignRowsToNewGroups(cells, row_count,
                                         [&](uint32_t index) -> uint32_t& { return cell_groups_[cells[index]]; });
        }
        const uint32_t replica_mask = replica_count_ - 1;
        const auto cell_count = static_cast<uint32_t>(cell_count_);
        for (uint32_t index = 0; replica_mask > 0 && index < row_count; ++index) {
            cells[index] += (index & replica_mask) * cell_count;
        }
        const uint32_t* cell_groups = cell_groups_.data();
        int64_t* row_counts = row_counts_.data();
        for (size_t index = 0; index < row_count; ++index) {
            const uint32_t cell = cells[index];
            if (cell_groups[cell] == kNoMatch) [[unlikely]] {
                AddGroup(cell, index);
                row_counts = row_counts_.data();
            }
            cells[index] = cell_groups[cell];
            ++row_counts[cells[index]];
        }
        return {.groups = {cells, row_count}};
    }

    [[gnu::noinline]] void AddGroup(uint32_t cell, size_t row_index) {
        cell_groups_[cell] = group_cells_.size();
        group_cells_.push_back(cell);
        row_counts_.push_back(0);
        for (size_t source_index = 0; source_index < first_rows_.size(); ++source_index) {
            first_rows_[source_index].push_back(batch_.GetRows(source_index)[row_index]);
        }
    }

    /// Fills the batch with the first row of each of the next groups, on which the group expressions are evaluated.
    bool WriteGroups() {
        const size_t group_count = std::min(kVectorSize, group_cells_.size() - written_group_count_);
        if (group_count == 0) {
            return false;
        }
        for (size_t source_index = 0; source_index < first_rows_.size(); ++source_index) {
            std::copy_n(first_rows_[source_index].data() + written_group_count_, group_count,
                        batch_.GetRows(source_index));
        }
        batch_.SetRowCount(group_count);
        for (Accumulator& accumulator : accumulators_) {
            accumulator.WriteGroups(written_group_count_, row_counts_);
        }
        written_group_count_ += group_count;
        return true;
    }

    ScanStep& child_;
    ScanBatch& batch_;
    GroupCoder coder_;
    std::deque<Accumulator> accumulators_;
    ChunkAggregator chunk_aggregator_;
    bool reads_chunks_ = false;
    bool has_read_chunks_ = false;  ///< In any row group.
    bool has_rows_ = false;
    uint64_t cell_count_ = 0;
    uint32_t replica_count_ = 1;
    std::vector<uint32_t> cell_groups_;  ///< kNoMatch for a cell without rows.
    bool is_sparse_ = false;             ///< If set, `sparse_cells_` replaces `cell_groups_`, and `cell_count_` is 0.
    SparseCells sparse_cells_;
    uint64_t hashed_row_count_ = 0;
    uint64_t hashed_group_count_ = 0;
    std::vector<uint32_t> group_cells_;
    std::vector<int64_t> row_counts_;                ///< By group.
    std::vector<std::vector<uint32_t>> first_rows_;  ///< By source and group.
    size_t written_group_count_ = 0;
};

}  // namespace

void AddDenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                       const std::vector<AccumulatorDefinition>& aggregates) {
    CountFastPathUse("dense_aggregation");
    pipeline.AddStep(std::make_unique<DenseAggregate>(pipeline, group_slots, aggregates));
}

}  // namespace splitplan
