#include "worker/operators/dense_aggregate.hpp"

#include "worker/operators/group_coder.hpp"

namespace splitplan {
namespace {

/// These limit a task to about 20 MiB of states.
constexpr uint64_t kMaxCellCount = 1 << 19;
constexpr uint64_t kMaxStateCount = 1 << 20;

/// Consecutive rows often belong to one group, and each update of its state would wait for the preceding one. With few
/// cells, consecutive rows therefore use different copies of each cell.
constexpr uint64_t kMaxReplicatedCellCount = 512;
constexpr uint32_t kReplicaCount = 4;
/// From this mean number of consecutive rows per cell, a state is updated once per run.
constexpr size_t kMinRunLength = 12;

class DenseAggregate final : public ScanStep {
public:
    DenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                   const std::vector<AccumulatorDefinition>& aggregates)
        : child_(pipeline.GetLastStep()),
          batch_(pipeline.GetBatch()),
          coder_(pipeline, group_slots),
          first_rows_(batch_.GetSourceCount()) {
        for (const AccumulatorDefinition& definition : aggregates) {
            accumulators_.emplace_back(batch_, definition);
        }
    }

    void StartRowGroup() override {
        for (const uint32_t cell : group_cells_) {
            cell_groups_[cell] = kNoMatch;
        }
        group_cells_.clear();
        row_counts_.clear();
        std::ranges::for_each(first_rows_, &std::vector<uint32_t>::clear);
        std::ranges::for_each(accumulators_, &Accumulator::ClearGroups);
        written_group_count_ = 0;
        has_rows_ = false;
        coder_.ClearConstants();
    }

    bool ReadBatch() override {
        while (child_.ReadBatch()) {
            if (!std::exchange(has_rows_, true)) {
                AllocateCells();
            }
            bool can_accumulate = cell_count_ > 0;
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
    void AllocateCells() {
        cell_count_ = coder_.BindRowGroup(std::min(kMaxCellCount, kMaxStateCount / (accumulators_.size() + 1)));
        replica_count_ = cell_count_ <= kMaxReplicatedCellCount && !accumulators_.empty() ? kReplicaCount : 1;
        cell_groups_.resize(std::max(cell_groups_.size(), cell_count_ * replica_count_), kNoMatch);
    }

    void AccumulateBatch() {
        const auto row_count = static_cast<uint32_t>(batch_.GetRowCount());
        alignas(64) VectorArray<uint32_t> cells{};
        coder_.ComputeCells(cells.data());
        VectorArray<uint32_t> run_ends;
        const size_t run_count = FindRunEnds({cells.data(), row_count}, row_count / kMinRunLength, run_ends.data());
        GroupAssignment assignment = run_count > 0 ? AssignRuns(cells.data(), {run_ends.data(), run_count})
                                                   : AssignRows(cells.data(), row_count);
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

    GroupAssignment AssignRows(uint32_t* cells, uint32_t row_count) {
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
            accumulator.WriteGroups(written_group_count_, {row_counts_.data() + written_group_count_, group_count});
        }
        written_group_count_ += group_count;
        return true;
    }

    ScanStep& child_;
    ScanBatch& batch_;
    GroupCoder coder_;
    std::deque<Accumulator> accumulators_;
    bool has_rows_ = false;
    uint64_t cell_count_ = 0;
    uint32_t replica_count_ = 1;
    std::vector<uint32_t> cell_groups_;  ///< kNoMatch for a cell without rows.
    std::vector<uint32_t> group_cells_;
    std::vector<int64_t> row_counts_;                ///< By group.
    std::vector<std::vector<uint32_t>> first_rows_;  ///< By source and group.
    size_t written_group_count_ = 0;
};

}  // namespace

void AddDenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                       const std::vector<AccumulatorDefinition>& aggregates) {
    pipeline.AddStep(std::make_unique<DenseAggregate>(pipeline, group_slots, aggregates));
}

}  // namespace splitplan
