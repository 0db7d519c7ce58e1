#include "worker/operators/top_n_threshold.hpp"

#include <duckdb/common/radix.hpp>

#include <queue>

#include "planner/determinism.hpp"

namespace splitplan {
namespace {

/// With a larger limit, maintaining the threshold costs more than it saves.
constexpr uint64_t kMaxRowLimit = 1 << 17;

/// Maps each value to a *rank* that does not decrease along the sort order, and passes a row unless `row_limit` earlier
/// rows have a lower rank.
class ThresholdPredicate {
public:
    ThresholdPredicate(ScanBatch& batch, Slot slot, const duckdb::BoundOrderByNode& order, size_t row_limit)
        : batch_(batch),
          slot_(slot),
          inversion_mask_(order.type == duckdb::OrderType::DESCENDING ? -1 : 0),
          null_rank_(order.null_order == duckdb::OrderByNullType::NULLS_FIRST ? INT64_MIN : INT64_MAX),
          is_double_(batch.GetType(slot).id() == duckdb::LogicalTypeId::DOUBLE),
          lowest_ranks_({}, std::vector<int64_t>(row_limit, INT64_MAX)) {}

    [[nodiscard]] int64_t GetThreshold() const { return lowest_ranks_.top(); }

    /// `index` counts the rows that passed the last call of SelectRows.
    [[nodiscard]] int64_t GetPassedRank(size_t index) const { return passed_ranks_[index]; }

    [[nodiscard]] int64_t FindLowestRank(const std::optional<ColumnBounds>& bounds) const {
        return bounds ? std::min({ComputeRank(bounds->range.minimum), ComputeRank(bounds->range.maximum),
                                  bounds->can_have_nulls ? null_rank_ : INT64_MAX})
                      : INT64_MIN;
    }

    /// Removes most rows by their codes. Requires a scanned, integer-ordered column.
    size_t SelectCandidates(uint32_t* indexes) {
        const int64_t bound = GetThreshold() ^ inversion_mask_;
        const auto filter =
            inversion_mask_ == 0 ? CreateRangeFilter(INT64_MIN, bound) : CreateRangeFilter(bound, INT64_MAX);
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
            const int64_t rank = keys.IsNull(index) ? null_rank_ : ComputeRank(keys.values[index]);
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
    [[nodiscard]] int64_t ComputeRank(int64_t word) const {
        if (is_double_) {
            word = static_cast<int64_t>(duckdb::Radix::EncodeDouble(std::bit_cast<double>(word)) / 2);
        }
        return word ^ inversion_mask_;
    }

    ScanBatch& batch_;
    Slot slot_;
    int64_t inversion_mask_;
    int64_t null_rank_;
    bool is_double_;
    std::priority_queue<int64_t> lowest_ranks_;
    VectorArray<int64_t> passed_ranks_{};
};

/// Holds the rows that pass the threshold until the row group ends or they fill a batch, and tests them again. So the
/// other columns are read once, and for fewer rows.
class DeferringStep final : public ScanStep {
public:
    DeferringStep(ScanStep& child, ScanBatch& batch, std::shared_ptr<const ThresholdPredicate> predicate)
        : child_(child), batch_(batch), predicate_(std::move(predicate)), source_count_(batch.GetSourceCount()) {}

    bool ReadBatch() override {
        size_t row_count = 0;
        while (row_count == 0 && (next_index_ < ranks_.size() || CollectRows())) {
            for (; next_index_ < ranks_.size() && row_count < kVectorSize; ++next_index_) {
                for (size_t source = 0; source < source_count_; ++source) {
                    batch_.GetRows(source)[row_count] = rows_[(next_index_ * source_count_) + source];
                }
                row_count += ranks_[next_index_] <= predicate_->GetThreshold() ? 1 : 0;
            }
        }
        batch_.SetRowCount(row_count);
        return row_count > 0;
    }

private:
    /// Returns false at the end of the row group.
    bool CollectRows() {
        ranks_.clear();
        rows_.clear();
        next_index_ = 0;
        while (ranks_.size() < kVectorSize && child_.ReadBatch()) {
            for (size_t index = 0; index < batch_.GetRowCount(); ++index) {
                ranks_.push_back(predicate_->GetPassedRank(index));
                for (size_t source = 0; source < source_count_; ++source) {
                    rows_.push_back(batch_.GetRows(source)[index]);
                }
            }
        }
        return !ranks_.empty();
    }

    ScanStep& child_;
    ScanBatch& batch_;
    std::shared_ptr<const ThresholdPredicate> predicate_;
    size_t source_count_;
    std::vector<int64_t> ranks_;
    std::vector<uint32_t> rows_;  ///< For each of `ranks_`, its row in every source.
    size_t next_index_ = 0;
};

}  // namespace

void FuseTopNThreshold(ScanPipeline& pipeline, const duckdb::LogicalTopN& top_n) {
    if (!pipeline.GetTask().options.use_top_n_threshold || top_n.orders.empty() || top_n.limit == 0 ||
        std::max(top_n.limit, top_n.offset) > kMaxRowLimit) {
        return;
    }
    const duckdb::Expression& key = *top_n.orders[0].expression;
    if (!IsVolatile(key) &&
        (IsIntegerOrdered(key.return_type) || key.return_type.id() == duckdb::LogicalTypeId::DOUBLE)) {
        const Slot slot = pipeline.AddExpression(key);
        const auto predicate = std::make_shared<ThresholdPredicate>(pipeline.GetBatch(), slot, top_n.orders[0],
                                                                    top_n.limit + top_n.offset);
        if (pipeline.IsScannedColumn(slot) && IsIntegerOrdered(key.return_type)) {
            pipeline.AddPredicate(std::bind_front(&ThresholdPredicate::SelectCandidates, predicate));
        }
        pipeline.AddPredicate(std::bind_front(&ThresholdPredicate::SelectRows, predicate));
        pipeline.AddStep(std::make_unique<DeferringStep>(pipeline.GetLastStep(), pipeline.GetBatch(), predicate));
        if (pipeline.IsScannedColumn(slot)) {
            pipeline.GetCursor().OrderRowGroups(slot, std::bind_front(&ThresholdPredicate::FindLowestRank, predicate),
                                                std::bind_front(&ThresholdPredicate::GetThreshold, predicate));
        }
    }
}

}  // namespace splitplan
