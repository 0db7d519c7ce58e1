#include "worker/operators/top_n_threshold.hpp"

#include <duckdb/common/radix.hpp>
#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <queue>

#include "base/fast_path_metrics.hpp"
#include "plan/determinism.hpp"
#include "plan/pass_runner.hpp"
#include "staging/rank_limit.hpp"

namespace splitplan {
namespace {

/// With a larger limit, maintaining the threshold costs more than it saves.
constexpr uint64_t kMaxRowLimit = 1 << 17;

/// Maps each value of a sort key to a *rank* that does not decrease along the sort order.
class RankCoder {
public:
    explicit RankCoder(const duckdb::BoundOrderByNode& order)
        : inversion_mask_(order.type == duckdb::OrderType::DESCENDING ? -1 : 0),
          null_rank_(order.null_order == duckdb::OrderByNullType::NULLS_FIRST ? INT64_MIN : INT64_MAX),
          is_double_(order.expression->return_type.id() == duckdb::LogicalTypeId::DOUBLE) {}

    static bool SupportsKey(const duckdb::Expression& key) {
        return !IsVolatile(key) &&
               (IsIntegerOrdered(key.return_type) || key.return_type.id() == duckdb::LogicalTypeId::DOUBLE);
    }

protected:
    [[nodiscard]] int64_t ComputeRank(int64_t word) const {
        if (is_double_) {
            word = static_cast<int64_t>(duckdb::Radix::EncodeDouble(std::bit_cast<double>(word)) / 2);
        }
        return word ^ inversion_mask_;
    }

    [[nodiscard]] int64_t ComputeRank(const IntegerVector& keys, size_t index) const {
        return keys.IsNull(index) ? null_rank_ : ComputeRank(keys.values[index]);
    }

    int64_t inversion_mask_;
    int64_t null_rank_;
    bool is_double_;
};

/// Passes a row unless `row_limit` rows have a lower rank among the adjacent earlier rows of its partition.
class PartitionThresholdPredicate : RankCoder {
public:
    PartitionThresholdPredicate(ScanBatch& batch, std::vector<Slot> partition_slots, Slot slot,
                                const duckdb::BoundOrderByNode& order, size_t row_limit)
        : RankCoder(order),
          batch_(batch),
          partition_slots_(std::move(partition_slots)),
          slot_(slot),
          row_limit_(row_limit) {}

    size_t SelectRows(uint32_t* indexes) {
        const size_t input_row_count = batch_.GetRowCount();
        VectorArray<uint8_t> starts_partition{};
        for (size_t key_index = 0; key_index < partition_slots_.size(); ++key_index) {
            const IntegerVector& keys = batch_.GetIntegers(partition_slots_[key_index]);
            const auto get_key = [&](size_t index) { return std::pair(keys.values[index], keys.IsNull(index)); };
            const bool is_first_new = std::exchange(last_keys_[key_index], get_key(input_row_count - 1)) != get_key(0);
            starts_partition[0] |= static_cast<uint8_t>(is_first_new);
            for (size_t index = 1; index < input_row_count; ++index) {
                starts_partition[index] |= static_cast<uint8_t>(keys.values[index] != keys.values[index - 1]);
            }
            for (size_t index = 1; keys.has_null_flags && index < input_row_count; ++index) {
                starts_partition[index] |= keys.null_flags[index] ^ keys.null_flags[index - 1];
            }
        }
        const IntegerVector& keys = batch_.GetIntegers(slot_);
        size_t row_count = 0;
        int64_t threshold = GetThreshold();
        for (size_t index = 0; index < input_row_count; ++index) {
            if (starts_partition[index] != 0) {
                lowest_ranks_.clear();
                threshold = INT64_MAX;
            }
            if (const int64_t rank = ComputeRank(keys, index); rank <= threshold) {
                indexes[row_count++] = index;
                AddRank(rank);
                threshold = GetThreshold();
            }
        }
        return row_count;
    }

private:
    [[nodiscard]] int64_t GetThreshold() const {
        return lowest_ranks_.size() < row_limit_ ? INT64_MAX : lowest_ranks_[0];
    }

    void AddRank(int64_t rank) {
        if (lowest_ranks_.size() == row_limit_) {
            std::ranges::pop_heap(lowest_ranks_);
            lowest_ranks_.back() = rank;
            std::ranges::push_heap(lowest_ranks_);
            return;
        }
        lowest_ranks_.push_back(rank);
        if (lowest_ranks_.size() == row_limit_) {
            std::ranges::make_heap(lowest_ranks_);
        }
    }

    ScanBatch& batch_;
    std::vector<Slot> partition_slots_;
    std::vector<std::pair<int64_t, bool>> last_keys_{partition_slots_.size()};  ///< With true for a NULL.
    Slot slot_;
    size_t row_limit_;
    std::vector<int64_t> lowest_ranks_;  ///< A heap once it has `row_limit_` ranks.
};

/// Passes a row unless `row_limit` earlier rows have a lower rank.
class ThresholdPredicate : RankCoder {
public:
    ThresholdPredicate(ScanBatch& batch, Slot slot, const duckdb::BoundOrderByNode& order, size_t row_limit)
        : RankCoder(order), batch_(batch), slot_(slot), lowest_ranks_({}, std::vector<int64_t>(row_limit, INT64_MAX)) {}

    [[nodiscard]] int64_t GetThreshold() const { return lowest_ranks_.top(); }

    /// `index` counts the rows that passed the last call of SelectRows.
    [[nodiscard]] int64_t GetPassedRank(size_t index) const { return passed_ranks_[index]; }

    [[nodiscard]] int64_t FindLowestRank(const std::optional<ColumnBounds>& bounds) const {
        return bounds ? std::min({ComputeRank(bounds->range.minimum), ComputeRank(bounds->range.maximum),
                                  bounds->can_have_nulls ? null_rank_ : INT64_MAX})
                      : INT64_MIN;
    }

    // The next three methods require a scanned, integer-ordered column.

    [[nodiscard]] ValueRange GetPassingRange() const {
        const int64_t bound = GetThreshold() ^ inversion_mask_;
        return inversion_mask_ == 0 ? ValueRange{.maximum = bound} : ValueRange{.minimum = bound};
    }

    /// Returns nullopt if NULLs of the current row group pass too, or every row does.
    [[nodiscard]] std::optional<ValueRange> FindZoneRange() const {
        if (GetThreshold() == INT64_MAX || (null_rank_ <= GetThreshold() && batch_.GetStorage(slot_).HasNulls())) {
            return std::nullopt;
        }
        return GetPassingRange();
    }

    /// Removes most rows by their codes.
    size_t SelectCandidates(uint32_t* indexes) {
        const auto filter = CreateRangeFilter(GetPassingRange().minimum, GetPassingRange().maximum);
        const EncodedColumn& column = batch_.GetStorage(slot_);
        const bool passes_nulls = column.HasNulls() && null_rank_ <= GetThreshold();
        const FilterOutcome outcome = passes_nulls ? FilterOutcome::kNotApplicable : filter->BindColumn(column);
        if (outcome == FilterOutcome::kSomeRows) {
            return filter->SelectRows(column, batch_.GetSelection(slot_), indexes);
        }
        return outcome == FilterOutcome::kNoRows ? 0 : batch_.GetRowCount();
    }

    size_t SelectRows(uint32_t* indexes) {
        const IntegerVector& keys = batch_.GetIntegers(slot_);
        size_t row_count = 0;
        int64_t threshold = lowest_ranks_.top();
        for (size_t index = 0; index < batch_.GetRowCount(); ++index) {
            const int64_t rank = ComputeRank(keys, index);
            if (rank <= threshold) {
                passed_ranks_[row_count] = rank;
                indexes[row_count++] = index;
                if (rank < threshold) {
                    lowest_ranks_.pop();
                    lowest_ranks_.push(rank);
                    threshold = lowest_ranks_.top();
                }
            }
        }
        return row_count;
    }

private:
    ScanBatch& batch_;
    Slot slot_;
    std::priority_queue<int64_t> lowest_ranks_;
    VectorArray<int64_t> passed_ranks_{};
};

/// Holds the rows that pass the threshold until the scan ends, and then revisits the row groups of those that still
/// pass. So the other columns are read only for about `row_limit` rows. If too many rows tie, it holds the further ones
/// only until they fill a batch.
class DeferringStep final : public ScanStep {
public:
    DeferringStep(ScanPipeline& pipeline, std::shared_ptr<const ThresholdPredicate> predicate, size_t row_limit)
        : child_(pipeline.GetLastStep()),
          batch_(pipeline.GetBatch()),
          cursor_(pipeline.GetCursor()),
          predicate_(std::move(predicate)),
          max_held_row_count_(4 * (row_limit + kVectorSize)) {
        cursor_.EnableRevisits(std::bind_front(&DeferringStep::ListRevisits, this));
    }

    void StartRowGroup() override {
        if (cursor_.IsRevisiting()) {
            current_ = std::move(held_row_groups_.front());
            held_row_groups_.pop_front();
            next_index_ = 0;
        }
    }

    bool ReadBatch() override {
        size_t row_count = 0;
        while (row_count == 0 && (next_index_ < current_.ranks.size() || CollectRows())) {
            for (; next_index_ < current_.ranks.size() && row_count < kVectorSize; ++next_index_) {
                for (size_t source = 0; source < source_count_; ++source) {
                    batch_.GetRows(source)[row_count] = current_.rows[(next_index_ * source_count_) + source];
                }
                row_count += current_.ranks[next_index_] <= predicate_->GetThreshold() ? 1 : 0;
            }
        }
        batch_.SetRowCount(row_count);
        return row_count > 0;
    }

private:
    struct HeldRows {
        RequestedRowGroup row_group;
        std::vector<int64_t> ranks;
        std::vector<uint32_t> rows;  ///< For each of `ranks`, its row in every source.
    };

    /// Returns false if the row group has no further rows to output now.
    bool CollectRows() {
        current_ = {.row_group = cursor_.GetRowGroup()};
        next_index_ = 0;
        while (!cursor_.IsRevisiting() && (holds_rows_ || current_.ranks.size() < kVectorSize) && child_.ReadBatch()) {
            for (size_t index = 0; index < batch_.GetRowCount(); ++index) {
                current_.ranks.push_back(predicate_->GetPassedRank(index));
                for (size_t source = 0; source < source_count_; ++source) {
                    current_.rows.push_back(batch_.GetRows(source)[index]);
                }
            }
            held_row_count_ += batch_.GetRowCount();
            if (holds_rows_ && held_row_count_ > max_held_row_count_) {
                RemoveFailingRows();
                holds_rows_ = held_row_count_ <= max_held_row_count_ / 2;
            }
        }
        if (holds_rows_ && !current_.ranks.empty() && cursor_.HasNextRowGroup()) {
            held_row_groups_.push_back(std::exchange(current_, {}));
        }
        return !current_.ranks.empty();
    }

    void RemoveFailingRows() {
        held_row_count_ = KeepPassingRows(current_);
        for (HeldRows& held : held_row_groups_) {
            held_row_count_ += KeepPassingRows(held);
        }
        std::erase_if(held_row_groups_, [](const HeldRows& held) { return held.ranks.empty(); });
    }

    /// Returns their count.
    size_t KeepPassingRows(HeldRows& held) const {
        size_t row_count = 0;
        for (size_t index = 0; index < held.ranks.size(); ++index) {
            held.ranks[row_count] = held.ranks[index];
            for (size_t source = 0; source < source_count_; ++source) {
                held.rows[(row_count * source_count_) + source] = held.rows[(index * source_count_) + source];
            }
            row_count += held.ranks[index] <= predicate_->GetThreshold() ? 1 : 0;
        }
        held.ranks.resize(row_count);
        held.ranks.shrink_to_fit();
        held.rows.resize(row_count * source_count_);
        held.rows.shrink_to_fit();
        return row_count;
    }

    std::vector<RowGroupCursor::Revisit> ListRevisits() {
        RemoveFailingRows();
        std::vector<RowGroupCursor::Revisit> revisits;
        for (const HeldRows& held : held_row_groups_) {
            revisits.push_back({.row_group = held.row_group});
            for (size_t index = RowSelector::kRowGroupSource; index < held.rows.size(); index += source_count_) {
                revisits.back().rows.push_back(held.rows[index]);
            }
        }
        return revisits;
    }

    ScanStep& child_;
    ScanBatch& batch_;
    RowGroupCursor& cursor_;
    std::shared_ptr<const ThresholdPredicate> predicate_;
    size_t max_held_row_count_;
    size_t source_count_ = batch_.GetSourceCount();
    bool holds_rows_ = true;
    size_t held_row_count_ = 0;
    std::deque<HeldRows> held_row_groups_;
    HeldRows current_;
    size_t next_index_ = 0;  ///< In `current_`.
};

}  // namespace

void FuseTopNThreshold(ScanPipeline& pipeline, const duckdb::LogicalTopN& top_n) {
    if (!pipeline.GetTask().options.use_top_n_threshold || top_n.orders.empty() || top_n.limit == 0 ||
        std::max(top_n.limit, top_n.offset) > kMaxRowLimit) {
        return;
    }
    const duckdb::Expression& key = *top_n.orders[0].expression;
    if (RankCoder::SupportsKey(key)) {
        CountFastPathUse("top_n_threshold");
        const Slot slot = pipeline.AddExpression(key);
        const auto predicate = std::make_shared<ThresholdPredicate>(pipeline.GetBatch(), slot, top_n.orders[0],
                                                                    top_n.limit + top_n.offset);
        if (pipeline.IsScannedColumn(slot) && IsIntegerOrdered(key.return_type)) {
            pipeline.AddPredicate(std::bind_front(&ThresholdPredicate::SelectCandidates, predicate));
            pipeline.GetSelector().SetZoneFilter(slot, std::bind_front(&ThresholdPredicate::FindZoneRange, predicate));
        }
        pipeline.AddPredicate(std::bind_front(&ThresholdPredicate::SelectRows, predicate));
        pipeline.AddStep(std::make_unique<DeferringStep>(pipeline, predicate, top_n.limit + top_n.offset));
        if (pipeline.IsScannedColumn(slot)) {
            pipeline.GetCursor().OrderRowGroups(slot, std::bind_front(&ThresholdPredicate::FindLowestRank, predicate),
                                                std::bind_front(&ThresholdPredicate::GetThreshold, predicate));
        }
    }
}

void FuseRankThreshold(ScanPipeline& pipeline, duckdb::LogicalOperator& filter) {
    const auto limit = staging::FindRankLimit(filter);
    const auto& cluster_column_ids = pipeline.GetTask().scan.table().cluster_column_ids();
    if (!limit || cluster_column_ids.empty() || PassRunner(pipeline.GetContext()).IsDisabled("rank_threshold")) {
        return;
    }
    const auto& call = filter.children[0]->expressions[0]->Cast<duckdb::BoundWindowExpression>();
    const auto is_cluster_column = [&](const ExpressionPointer& key) {
        const auto binding = GetReferencedBinding(*key);
        return binding && pipeline.GetSlot(*binding) == pipeline.FindScannedColumn(cluster_column_ids[0]);
    };
    if (!RankCoder::SupportsKey(*call.orders[0].expression) ||
        !std::ranges::all_of(call.partitions, IsIntegerOrdered, &duckdb::Expression::return_type) ||
        std::ranges::none_of(call.partitions, is_cluster_column)) {
        return;
    }
    CountFastPathUse("rank_threshold");
    std::vector<Slot> partition_slots;
    for (const ExpressionPointer& key : call.partitions) {
        partition_slots.push_back(pipeline.AddExpression(*key));
    }
    const auto predicate = std::make_shared<PartitionThresholdPredicate>(
        pipeline.GetBatch(), std::move(partition_slots), pipeline.AddExpression(*call.orders[0].expression),
        call.orders[0], limit->max_rank);
    pipeline.AddPredicate(std::bind_front(&PartitionThresholdPredicate::SelectRows, predicate));
}

}  // namespace splitplan
