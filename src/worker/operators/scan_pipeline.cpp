#include "worker/operators/scan_pipeline.hpp"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "plan/determinism.hpp"
#include "plan/row_changes.hpp"
#include "worker/operators/expression_cache.hpp"
#include "worker/operators/row_ids.hpp"
#include "worker/task_profiler.hpp"

namespace splitplan {
namespace {

class PredicateStep final : public ScanStep {
public:
    PredicateStep(ScanStep& child, ScanBatch& batch, ScanPipeline::RowPredicate predicate,
                  std::function<bool()> is_uniform_in_runs)
        : child_(child),
          batch_(batch),
          predicate_(std::move(predicate)),
          is_uniform_in_runs_(std::move(is_uniform_in_runs)) {}

    bool IsUniformInRuns() override { return is_uniform_in_runs_ && child_.IsUniformInRuns() && is_uniform_in_runs_(); }

    bool ReadBatch() override {
        VectorArray<uint32_t> indexes;
        while (child_.ReadBatch()) {
            if (const size_t row_count = predicate_(indexes.data()); row_count > 0) {
                batch_.KeepRows({indexes.data(), row_count});
                return true;
            }
        }
        return false;
    }

private:
    ScanStep& child_;
    ScanBatch& batch_;
    ScanPipeline::RowPredicate predicate_;
    std::function<bool()> is_uniform_in_runs_;
};

class ProfilingStep final : public ScanStep {
public:
    ProfilingStep(ScanStep& child, const ScanBatch& batch, RowSelector& selector, proto::OperatorProfile& profile)
        : child_(child), batch_(batch), selector_(selector), profile_(profile) {}

    bool IsUniformInRuns() override { return child_.IsUniformInRuns(); }

    bool ReadBatch() override {
        const TaskProfiler::Scope scope(&profile_);
        if (!child_.ReadBatch()) {
            return false;
        }
        profile_.set_row_count(profile_.row_count() + selector_.CountRepresentedRows());
        // A step passes on row indexes instead of values.
        profile_.set_byte_count(profile_.byte_count() + (batch_.GetRowCount() * source_count_ * sizeof(uint32_t)));
        return true;
    }

private:
    ScanStep& child_;
    const ScanBatch& batch_;
    RowSelector& selector_;
    proto::OperatorProfile& profile_;
    size_t source_count_ = batch_.GetSourceCount();
};

}  // namespace

bool HasVolatileExpression(const duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& expressions) {
    return std::ranges::any_of(expressions, [](const auto& expression) { return IsVolatile(*expression); });
}

ScanPipeline::ScanPipeline(duckdb::ClientContext& context, ScanTask& task, const LogicalRemoteScan& scan)
    : context_(context),
      task_(task),
      cursor_(task),
      batch_(context, task.options.use_vector_arithmetic),
      selector_(batch_, cursor_, task) {
    for (size_t index = 0; index < scan.bindings.size(); ++index) {
        if (scan.column_ids[index] != LogicalRemoteScan::kPlaceholderColumnId &&
            scan.column_ids[index] != kRowIdColumnId) {
            const size_t column_index = cursor_.AddColumn(scan.column_ids[index], scan.column_types[index]);
            scanned_column_ids_.push_back(scan.column_ids[index]);
            BindColumn(scan.bindings[index],
                       batch_.AddStoredColumn(scan.column_types[index], RowSelector::kRowGroupSource,
                                              std::bind_front(&RowGroupCursor::GetColumn, &cursor_, column_index)));
        }
    }
    for (size_t index = 0; index < scan.bindings.size(); ++index) {
        if (scan.column_ids[index] == LogicalRemoteScan::kPlaceholderColumnId) {
            BindColumn(scan.bindings[index],
                       AddExpression(duckdb::BoundConstantExpression(duckdb::Value(scan.column_types[index]))));
        } else if (scan.column_ids[index] == kRowIdColumnId) {
            const Slot slot = batch_.AddStoredColumn(scan.column_types[index], RowSelector::kRowGroupSource,
                                                     [this] { return EncodeRowIds(cursor_.GetRowGroup()); });
            BindColumn(scan.bindings[index], slot);
            cache_resets_.emplace_back([this, slot] { batch_.ReleaseStorage(slot); });
        }
    }
    scan_profile_ = ProfileLastStep();
    if (scan_profile_ != nullptr) {
        scan_profile_->set_name("SCAN");
        scan_profile_->set_details(scan.table.name());
    }
}

std::optional<Slot> ScanPipeline::FindScannedColumn(uint32_t column_id) const {
    const Slot slot = std::ranges::find(scanned_column_ids_, column_id) - scanned_column_ids_.begin();
    return IsScannedColumn(slot) ? std::optional(slot) : std::nullopt;
}

Slot ScanPipeline::GetSlot(duckdb::ColumnBinding binding) const {
    const auto entry = binding_slots_.find(binding);
    if (entry == binding_slots_.end()) {
        throw Error(ErrorCode::kInvalidPlan, "no operator produces column binding {}", binding.ToString());
    }
    return entry->second;
}

duckdb::unique_ptr<duckdb::Expression> ScanPipeline::ResolveExpression(const duckdb::Expression& expression) const {
    auto copy = expression.Copy();
    duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
        copy, [&](duckdb::BoundColumnRefExpression& reference, duckdb::unique_ptr<duckdb::Expression>& owner) {
            const Slot slot = GetSlot(reference.binding);
            owner = duckdb::make_uniq<duckdb::BoundReferenceExpression>(batch_.GetType(slot), slot);
        });
    return copy;
}

Slot ScanPipeline::AddExpression(const duckdb::Expression& expression) {
    return AddResolvedExpression(ResolveExpression(expression));
}

Slot ScanPipeline::AddResolvedExpression(duckdb::unique_ptr<duckdb::Expression> expression) {
    const Slot first_slot = batch_.GetColumnCount();
    const Slot result_slot = batch_.AddComputedColumn(std::move(expression));
    for (Slot slot = first_slot; slot < batch_.GetColumnCount(); ++slot) {
        if (task_.options.use_row_group_constants) {
            constants_.AddColumn(slot);
        }
        if (auto reset_cache = AddExpressionCache(*this, slot)) {
            cache_resets_.push_back(std::move(reset_cache));
        }
    }
    return result_slot;
}

ScanStep& ScanPipeline::PrepareLastStep() {
    if (!unevaluated_slots_.empty()) {
        const std::vector<Slot> slots = std::exchange(unevaluated_slots_, {});
        const auto evaluate_slots = [this, slots](uint32_t* /*indexes*/) {
            for (const Slot slot : slots) {
                batch_.GetVector(slot);
            }
            return batch_.GetRowCount();
        };
        AddPredicate(evaluate_slots, [this, slots] { return selector_.AreConstantInRuns(slots); });
    }
    return GetLastStep();
}

void ScanPipeline::AddStep(std::unique_ptr<ScanStep> step) {
    steps_.push_back(std::move(step));
    ProfileLastStep();
}

proto::OperatorProfile* ScanPipeline::ProfileLastStep() {
    TaskProfiler* profiler = TaskProfiler::FindOperatorProfiler();
    if (profiler == nullptr) {
        return nullptr;
    }
    proto::OperatorProfile& profile = profiler->AddFusedOperator();
    steps_.push_back(std::make_unique<ProfilingStep>(GetLastStep(), batch_, selector_, profile));
    return &profile;
}

void ScanPipeline::AddPredicate(RowPredicate predicate, std::function<bool()> is_uniform_in_runs) {
    AddStep(std::make_unique<PredicateStep>(PrepareLastStep(), batch_, std::move(predicate),
                                            std::move(is_uniform_in_runs)));
}

bool ScanPipeline::ReadChunk(const std::vector<Slot>& output_slots, duckdb::DataChunk& chunk) {
    while (!std::exchange(has_started_, true) || !GetLastStep().ReadBatch()) {
        if (!StartNextRowGroup()) {
            return false;
        }
    }
    cursor_.PrefetchRows(output_slots, {batch_.GetRows(RowSelector::kRowGroupSource), batch_.GetRowCount()});
    for (size_t index = 0; index < output_slots.size(); ++index) {
        chunk.data[index].Reference(batch_.GetVector(output_slots[index]));
    }
    chunk.SetCardinality(batch_.GetRowCount());
    return true;
}

bool ScanPipeline::StartNextRowGroup() {
    const TaskProfiler::Scope scope(scan_profile_);
    task_.yield_cpu();
    const auto row_count = cursor_.AdvanceRowGroup();
    if (!row_count) {
        return false;
    }
    for (Slot slot = 0; IsScannedColumn(slot); ++slot) {
        batch_.ReleaseStorage(slot);
    }
    constants_.StartRowGroup();
    for (const auto& reset_cache : cache_resets_) {
        reset_cache();
    }
    if (!cursor_.IsRevisiting()) {
        selector_.SelectRuns(*row_count);
    }
    for (const auto& step : steps_) {
        step->StartRowGroup();
    }
    return true;
}

}  // namespace splitplan
