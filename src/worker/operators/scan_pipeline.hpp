// A scan with the operators that are fused into it.
#pragma once

#include <duckdb/planner/column_binding_map.hpp>

#include "plan/plan_leaves.hpp"
#include "worker/operators/row_group_constants.hpp"
#include "worker/operators/row_group_cursor.hpp"
#include "worker/operators/row_selector.hpp"

namespace splitplan {

/// Such expressions, like random(), are never fused.
bool HasVolatileExpression(const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& expressions);

/// The predicate `slot IN (keys of index)`.
struct KeyCondition {
    Slot slot = 0;
    const KeyIndex* index = nullptr;
};

/// Built from the scan upward, one logical operator at a time, and then read once. Not thread-safe.
class ScanPipeline {
public:
    /// Writes the ascending indexes of the batch's rows that pass, unless all do. Returns their count.
    using RowPredicate = std::function<size_t(uint32_t* indexes)>;

    ScanPipeline(duckdb::ClientContext& context, ScanTask& task, const LogicalRemoteScan& scan);

    [[nodiscard]] duckdb::ClientContext& GetContext() const { return context_; }
    [[nodiscard]] ScanTask& GetTask() const { return task_; }
    [[nodiscard]] ScanBatch& GetBatch() { return batch_; }
    [[nodiscard]] RowGroupCursor& GetCursor() { return cursor_; }
    [[nodiscard]] RowSelector& GetSelector() { return selector_; }
    [[nodiscard]] const RowGroupConstants& GetConstants() const { return constants_; }
    [[nodiscard]] bool IsScannedColumn(Slot slot) const { return slot < scanned_column_ids_.size(); }
    [[nodiscard]] std::optional<Slot> FindScannedColumn(uint32_t column_id) const;

    void BindColumn(duckdb::ColumnBinding binding, Slot slot) { binding_slots_[binding] = slot; }
    /// Throws INVALID_PLAN for an unknown binding.
    [[nodiscard]] Slot GetSlot(duckdb::ColumnBinding binding) const;
    /// Returns a copy of `expression` that refers to slots instead of bindings.
    [[nodiscard]] duckdb::unique_ptr<duckdb::Expression> ResolveExpression(const duckdb::Expression& expression) const;
    Slot AddExpression(const duckdb::Expression& expression);
    /// Like AddExpression, for a result of ResolveExpression.
    Slot AddResolvedExpression(duckdb::unique_ptr<duckdb::Expression> expression);
    /// Ensures that `slot` is evaluated for all rows of the last step, so that later steps cannot hide its errors.
    void RequireEvaluation(Slot slot) { unevaluated_slots_.push_back(slot); }

    [[nodiscard]] const KeyIndex& GetKeyIndex(const InputRelation& input,
                                              const std::vector<uint32_t>& key_columns) const {
        return input.GetKeyIndex(key_columns, task_.build_scheduler);
    }
    /// Returns an input that lives as long as the pipeline.
    const InputRelation& AddConstantInput(const duckdb::ColumnDataCollection& rows) {
        return constant_inputs_.emplace_back(rows);
    }
    /// The conditions that the columns of mark joins hold, by slot.
    [[nodiscard]] std::map<Slot, KeyCondition>& GetMarkConditions() { return mark_conditions_; }

    [[nodiscard]] ScanStep& GetLastStep() { return steps_.empty() ? selector_ : *steps_.back(); }
    /// Like GetLastStep, for a step that removes rows. It first appends the evaluations that are required.
    ScanStep& PrepareLastStep();
    void AddStep(std::unique_ptr<ScanStep> step);
    /// `is_uniform_in_runs`, if set, tells whether `predicate` treats all rows of a run of the row group alike.
    void AddPredicate(RowPredicate predicate, std::function<bool()> is_uniform_in_runs = {});

    [[nodiscard]] bool HasStarted() const { return has_started_; }
    /// Makes `chunk` reference the next rows of `output_slots`. Returns false at the end of the last split.
    bool ReadChunk(const std::vector<Slot>& output_slots, duckdb::DataChunk& chunk);

private:
    bool StartNextRowGroup();
    /// If the task profiles operators, appends a step that measures the last one.
    proto::OperatorProfile* ProfileLastStep();

    duckdb::ClientContext& context_;
    ScanTask& task_;
    std::deque<InputRelation> constant_inputs_;
    std::map<Slot, KeyCondition> mark_conditions_;
    RowGroupCursor cursor_;
    ScanBatch batch_;
    RowSelector selector_;
    RowGroupConstants constants_{context_, batch_, cursor_};
    std::vector<std::unique_ptr<ScanStep>> steps_;
    std::vector<uint32_t> scanned_column_ids_;  ///< By slot.
    duckdb::column_binding_map_t<Slot> binding_slots_;
    std::vector<Slot> unevaluated_slots_;
    std::vector<std::function<void()>> cache_resets_;
    proto::OperatorProfile* scan_profile_ = nullptr;
    bool has_started_ = false;
};

}  // namespace splitplan
