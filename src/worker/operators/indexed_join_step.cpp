#include "worker/operators/indexed_join_step.hpp"

#include <algorithm>

#include "worker/operators/filter_fusion.hpp"
#include "worker/operators/lookup_join.hpp"

namespace splitplan {
namespace {

class IndexedJoinStep final : public ScanStep, private ProbeBatch {
public:
    IndexedJoinStep(ScanPipeline& pipeline, const LookupPlan& plan, const BuildSide& build_side)
        : child_(pipeline.PrepareLastStep()),
          batch_(pipeline.GetBatch()),
          matcher_(pipeline.GetContext(), plan, build_side, pipeline.GetTask().build_scheduler),
          child_rows_(batch_.GetSourceCount()) {
        BindBuildColumns(pipeline, build_side,
                         batch_.AddSource(/*has_null_row=*/plan.join_type == duckdb::JoinType::LEFT ||
                                          plan.join_type == duckdb::JoinType::ANTI));
        for (const JoinLookup& lookup : plan.lookups) {
            const KeyIndex* key_index = matcher_.GetKeyIndex(probes_.size());
            Probe& probe = probes_.emplace_back();
            if (key_index != nullptr) {
                probe.keys.emplace(pipeline, *key_index, AddOperands(pipeline, lookup.keys));
            }
            probe.bound_slots = AddOperands(pipeline, lookup.bounds);
            if (lookup.residual) {
                probe.select_rows = CreateRowPredicate(pipeline, pipeline.ResolveExpression(*lookup.residual));
            }
        }
    }

    bool ReadBatch() override {
        const RowPairs* pairs = nullptr;
        while ((pairs = matcher_.FindPairs(*this)) == nullptr) {
            if (!child_.ReadBatch()) {
                return false;
            }
            matcher_.StartBatch(*this, batch_.GetRowCount());
            for (size_t source_index = 0; source_index < child_rows_.size(); ++source_index) {
                std::copy_n(batch_.GetRows(source_index), batch_.GetRowCount(), child_rows_[source_index].data());
            }
        }
        SetRows(*pairs);
        return true;
    }

private:
    struct Probe {
        std::optional<JoinProbe> keys;
        std::vector<Slot> bound_slots;
        ScanPipeline::RowPredicate select_rows;
    };

    static std::vector<Slot> AddOperands(ScanPipeline& pipeline,
                                         const duckdb::vector<duckdb::JoinCondition>& comparisons) {
        std::vector<Slot> slots(comparisons.size());
        std::ranges::transform(comparisons, slots.begin(),
                               [&](const auto& comparison) { return pipeline.AddExpression(*comparison.left); });
        return slots;
    }

    void LookUpKeys(size_t lookup_index, const KeyIndex& /*index*/, uint32_t* key_ids) override {
        if (const auto& keys = probes_[lookup_index].keys) {
            keys->LookUpKeys(key_ids);
        }
    }

    duckdb::Vector& EvaluateBound(size_t lookup_index, size_t bound_index) override {
        return batch_.GetVector(probes_[lookup_index].bound_slots[bound_index]);
    }

    size_t SelectPairs(size_t lookup_index, const RowPairs& pairs, uint32_t* indexes) override {
        SetRows(pairs);
        return probes_[lookup_index].select_rows(indexes);
    }

    void SetRows(const RowPairs& pairs) {
        for (size_t source_index = 0; source_index < child_rows_.size(); ++source_index) {
            std::ranges::transform(std::span(pairs.probe_indexes).first(pairs.count), batch_.GetRows(source_index),
                                   [&rows = child_rows_[source_index]](uint32_t index) { return rows[index]; });
        }
        std::copy_n(pairs.build_rows.begin(), pairs.count, batch_.GetRows(child_rows_.size()));
        batch_.SetRowCount(pairs.count);
    }

    ScanStep& child_;
    ScanBatch& batch_;
    JoinMatcher matcher_;
    std::vector<VectorArray<uint32_t>> child_rows_;  ///< By source. The join's own source follows them.
    std::vector<Probe> probes_;                      ///< By lookup.
};

}  // namespace

void AddIndexedJoin(ScanPipeline& pipeline, const LookupPlan& plan, const BuildSide& build_side) {
    pipeline.AddStep(std::make_unique<IndexedJoinStep>(pipeline, plan, build_side));
}

void BindBuildColumns(ScanPipeline& pipeline, const BuildSide& build_side, size_t source_index) {
    for (const auto& [binding, column_index] : build_side.column_indexes) {
        const auto load_storage = std::bind_front(&InputRelation::GetColumn, build_side.input, column_index);
        pipeline.BindColumn(binding, pipeline.GetBatch().AddStoredColumn(build_side.input->GetTypes()[column_index],
                                                                         source_index, load_storage));
    }
}

}  // namespace splitplan
