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

class DenseAggregate final : public ScanStep {
public:
    DenseAggregate(ScanPipeline& pipeline, const std::vector<Slot>& group_slots,
                   const std::vector<AccumulatorDefinition>& aggregates)
        : child_(pipeline.GetLastStep()),
          batch_(pipeline.GetBatch()),
          coder_(batch_, group_slots),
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
            alignas(64) VectorArray<uint32_t> groups;
            FindGroups(groups.data());
            for (Accumulator& accumulator : accumulators_) {
                accumulator.UpdateGroups(groups.data(), group_cells_.size());
            }
        }
        return WriteGroups();
    }

private:
    void AllocateCells() {
        cell_count_ = coder_.BindRowGroup(std::min(kMaxCellCount, kMaxStateCount / (accumulators_.size() + 1)));
        replica_count_ = cell_count_ <= kMaxReplicatedCellCount && !accumulators_.empty() ? kReplicaCount : 1;
        cell_groups_.resize(std::max(cell_groups_.size(), cell_count_ * replica_count_), kNoMatch);
    }

    /// Writes the group of each row of the batch, and counts the row in it.
    void FindGroups(uint32_t* groups) {
        const auto row_count = static_cast<uint32_t>(batch_.GetRowCount());
        const uint32_t replica_mask = replica_count_ - 1;
        for (uint32_t index = 0; index < row_count; ++index) {
            groups[index] = index & replica_mask;
        }
        coder_.ComputeCells(groups);
        const uint32_t* cell_groups = cell_groups_.data();
        int64_t* row_counts = row_counts_.data();
        for (size_t index = 0; index < row_count; ++index) {
            const uint32_t cell = groups[index];
            if (cell_groups[cell] == kNoMatch) [[unlikely]] {
                AddGroup(cell, index);
                row_counts = row_counts_.data();
            }
            groups[index] = cell_groups[cell];
            ++row_counts[groups[index]];
        }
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
