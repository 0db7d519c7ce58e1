// Ends the branches of fragments as stages, and connects them to their consumers by exchanges.
#pragma once

#include <map>
#include <optional>

#include "plan/partition_keys.hpp"
#include "plan/plan_leaves.hpp"
#include "staging/fragment.hpp"
#include "staging/stage_planner.hpp"

namespace splitplan::staging {

/// Reduces a subset of the partial results that enter an exchange, such as partial aggregates, to fewer rows with the
/// same columns that stand for them.
using PartialMerger = std::function<Fragment(Fragment partial_results)>;

/// The state of one PlanStages call. Not thread-safe.
class StageBuilder {
public:
    StageBuilder(duckdb::ClientContext& context, const StagePlannerOptions& options, duckdb::LogicalOperator& plan);

    [[nodiscard]] duckdb::ClientContext& GetContext() const { return context_; }
    [[nodiscard]] const StagePlannerOptions& GetOptions() const { return options_; }
    [[nodiscard]] uint64_t GetInputRowCount(uint32_t input_id) const { return inputs_.at(input_id).row_count; }
    [[nodiscard]] bool IsUpload(uint32_t input_id) const {
        return inputs_.at(input_id).description.has_upload_digest();
    }
    [[nodiscard]] ColumnCounts GetColumnCounts(LogicalRemoteScan& scan, uint32_t column_id) const;
    [[nodiscard]] double EstimateDistinctCount(uint32_t input_id, size_t column_index) const;
    /// Returns the fraction of the rows of `scan` that pass its key filters.
    [[nodiscard]] double EstimateKeySelectivity(LogicalRemoteScan& scan,
                                                const proto::KeyFilter* excluded_filter = nullptr) const;
    duckdb::idx_t AllocateTableIndex() { return table_indexes_.AllocateIndex(); }

    /// Replaces the client's estimates by the row counts of the uploads and of the segments that each scan reads.
    void SetLeafRowCounts(duckdb::LogicalOperator& plan) const;

    /// Decides whether the stages of `plan`, whose scans are final, use relays. It must precede the first stage.
    void ChooseRelays(duckdb::LogicalOperator& plan);

    /// Makes each branch output exactly the fragment's columns, in order.
    Fragment AlignColumns(Fragment fragment);

    /// Adds a column for each of `keys` that is not a column reference, and replaces the key by a reference to it.
    Fragment MaterializeKeys(Fragment fragment, const KeyList& keys);

    /// Combines aligned branches without scans by UNION ALL. If one is partitioned, every task repeats the complete
    /// ones.
    Fragment MergeBranches(Fragment fragment);

    /// Returns a complete fragment. With `row_limit`, it can omit all but that many rows of each branch.
    Fragment GatherRows(Fragment fragment, std::optional<uint64_t> row_limit = std::nullopt,
                        const PartialMerger& merger = {});

    /// Returns a complete fragment whose plan is one LogicalInput with the fragment's own bindings. Every copy of it
    /// yields the same rows.
    Fragment BroadcastRows(Fragment fragment);

    /// Returns a fragment that is hash-partitioned by `keys`, which are materialized first.
    Fragment ShuffleRows(Fragment fragment, const KeyList& keys, const PartialMerger& merger = {});

    /// Like ShuffleRows, for the side of a join that its tasks do not hold in memory.
    Fragment ShuffleProbeRows(Fragment fragment, const KeyList& keys);

    /// Shuffles by the last column, a UINTEGER, so that its values ascend with the indexes of the consumer's tasks.
    Fragment ShuffleRanges(Fragment fragment);

    /// Returns a fragment in which rows with equal `keys` are in one task, by the cheapest exchange, if any.
    Fragment ColocateRows(Fragment fragment, const KeyList& keys, const PartialMerger& merger = {});

    /// Returns an input with exactly the fragment's columns that several consumers can read. It is partitioned if
    /// large. `distinct_counts` is empty or has an estimate for each column.
    OperatorPointer ShareRows(Fragment fragment, const std::vector<double>& distinct_counts = {});

    /// Sets the ExpectedRowCount of the stage whose output `rows` is, if there is one.
    void ExpectRowCount(const Fragment& rows, const std::vector<uint64_t>& leaf_indexes, double minimum,
                        double maximum);

    /// Adds the stage that yields `result` and returns all stages.
    proto::StagePlan FinishPlan(Fragment result);

private:
    struct Input {
        proto::StageInput description;
        uint64_t row_count = 0;
        std::vector<uint64_t> distinct_counts;
        bool holds_extracted_upload_keys = false;  ///< The planner has chosen its key filters from actual counts.
    };

    void RegisterUpload(const LogicalInput& leaf);
    /// Adds a stage with the distinct keys that `filters` read from `input_id`, and makes them read that stage.
    void ExtractKeyColumns(uint32_t input_id, std::vector<proto::KeyFilter>& filters);
    /// Removes the filters from shuffles on a column that `plan` joins to a broadcast with no more keys.
    void RemoveRedundantKeyFilters(duckdb::LogicalOperator& plan, LogicalRemoteScan& scan) const;
    /// Avoids sending every worker a large input with few distinct keys that only the key filters of `plan` read.
    void ShrinkKeyFilterInputs(duckdb::LogicalOperator& plan);
    proto::Stage& AddStage(duckdb::LogicalOperator& plan, double row_count);
    /// Ends the aligned `branch` of `fragment` as a stage, and replaces its plan by an input that reads the stage.
    proto::Stage& CutBranch(const Fragment& fragment, Branch& branch, const BindingList& partition_columns);
    /// `leaf` reads the output of `stage`.
    void AddOutputMerger(const proto::Stage& stage, LogicalInput& leaf, const PartialMerger& merger);
    /// Like CutBranch, but a merge stage follows the returned one if the plan uses relays.
    proto::Stage& AddExchange(const Fragment& fragment, Branch& branch, const BindingList& partition_columns,
                              const PartialMerger& merger = {});

    duckdb::ClientContext& context_;
    const StagePlannerOptions& options_;
    TableIndexAllocator table_indexes_;
    std::map<uint32_t, Input> inputs_;
    uint32_t next_input_id_ = 0;
    proto::StagePlan stage_plan_;
};

/// Returns true if rows of `fragment` with equal `keys` are in one task.
bool IsColocated(const Fragment& fragment, const KeyList& keys);

}  // namespace splitplan::staging
