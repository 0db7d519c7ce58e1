#include "worker/operators/radix_join.hpp"

#include <duckdb/execution/operator/join/physical_join.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

#include <algorithm>

#include "base/fast_path_metrics.hpp"
#include "plan/join_properties.hpp"
#include "plan/plan_leaves.hpp"
#include "plan/value_summaries.hpp"
#include "worker/operators/radix_join_state.hpp"

namespace splitplan {
namespace {

class PhysicalRadixJoin final : public duckdb::PhysicalJoin {
public:
    PhysicalRadixJoin(duckdb::PhysicalPlan& plan, duckdb::LogicalOperator& join, RadixJoinDefinition definition,
                      JoinResources resources)
        : PhysicalJoin(plan, join, duckdb::PhysicalOperatorType::EXTENSION, definition.join_type,
                       join.estimated_cardinality),
          definition_(std::move(definition)),
          resources_(std::move(resources)) {}

    [[nodiscard]] std::string GetName() const override { return "RADIX_JOIN"; }
    [[nodiscard]] bool IsSink() const override { return true; }
    [[nodiscard]] bool IsSource() const override { return true; }

    [[nodiscard]] duckdb::InsertionOrderPreservingMap<std::string> ParamsToString() const override {
        duckdb::InsertionOrderPreservingMap<std::string> parameters;
        parameters["Join Type"] = duckdb::JoinTypeToString(join_type);
        parameters["Conditions"] = definition_.description;
        return parameters;
    }

    duckdb::unique_ptr<duckdb::GlobalSinkState> GetGlobalSinkState(duckdb::ClientContext& context) const override {
        return duckdb::make_uniq<SinkState>(definition_, resources_);
    }

    duckdb::SinkResultType Sink(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                duckdb::OperatorSinkInput& input) const override {
        GetState().AppendBuildRows(chunk);
        return duckdb::SinkResultType::NEED_MORE_INPUT;
    }

    duckdb::SinkFinalizeType Finalize(duckdb::Pipeline& pipeline, duckdb::Event& event, duckdb::ClientContext& context,
                                      duckdb::OperatorSinkFinalizeInput& input) const override {
        GetState().FinishBuild();
        return !GetState().HasBuildRows() && EmptyResultIfRHSIsEmpty() ? duckdb::SinkFinalizeType::NO_OUTPUT_POSSIBLE
                                                                       : duckdb::SinkFinalizeType::READY;
    }

    duckdb::unique_ptr<duckdb::OperatorState> GetOperatorState(duckdb::ExecutionContext& context) const override {
        return duckdb::make_uniq<duckdb::CachingOperatorState>();
    }

    duckdb::OperatorResultType ExecuteInternal(duckdb::ExecutionContext& context, duckdb::DataChunk& input,
                                               duckdb::DataChunk& chunk, duckdb::GlobalOperatorState& /*global_state*/,
                                               duckdb::OperatorState& /*state*/) const override {
        return GetState().ProbeChunk(input, chunk) ? duckdb::OperatorResultType::HAVE_MORE_OUTPUT
                                                   : duckdb::OperatorResultType::NEED_MORE_INPUT;
    }

    duckdb::SourceResultType GetData(duckdb::ExecutionContext& context, duckdb::DataChunk& chunk,
                                     duckdb::OperatorSourceInput& input) const override {
        return GetState().ReadRemainingRows(chunk) ? duckdb::SourceResultType::HAVE_MORE_OUTPUT
                                                   : duckdb::SourceResultType::FINISHED;
    }

private:
    struct SinkState final : duckdb::GlobalSinkState {
        SinkState(const RadixJoinDefinition& definition, const JoinResources& resources)
            : join(definition, resources) {}

        RadixJoinState join;
    };

    [[nodiscard]] RadixJoinState& GetState() const { return sink_state->Cast<SinkState>().join; }

    RadixJoinDefinition definition_;
    JoinResources resources_;
};

class LogicalRadixJoin final : public duckdb::LogicalExtensionOperator {
public:
    LogicalRadixJoin(duckdb::LogicalComparisonJoin& join, TableIndexAllocator& indexes, uint64_t build_row_count,
                     JoinResources resources)
        : bindings_(join.GetColumnBindings()),
          output_types_(join.types),
          definition_{.join_type = join.join_type,
                      .output_columns = std::vector<RadixJoinDefinition::OutputColumn>(bindings_.size()),
                      .expected_build_row_count = build_row_count,
                      .description = join.ParamsToString()["Conditions"]},
          resources_(std::move(resources)) {
        SetEstimatedCardinality(join.estimated_cardinality);
        for (const duckdb::JoinCondition& condition : join.conditions) {
            definition_.keys.columns.push_back(definition_.keys.columns.size());
            definition_.keys.are_nulls_equal.push_back(condition.comparison != duckdb::ExpressionType::COMPARE_EQUAL);
        }
        for (const size_t side : {kLeftSide, kRightSide}) {
            ExpressionList columns = ListInputColumns(join, side);
            children.push_back(
                MakeProjection(indexes.AllocateIndex(), std::move(columns), std::move(join.children[side])));
            children[side]->ResolveOperatorTypes();
        }
        definition_.probe_types = children[kLeftSide]->types;
        definition_.build_types = children[kRightSide]->types;
    }

    BindingList GetColumnBindings() override { return bindings_; }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        auto& left = planner.CreatePlan(*children[kLeftSide]);
        auto& right = planner.CreatePlan(*children[kRightSide]);
        auto& join = planner.Make<PhysicalRadixJoin>(*this, std::move(definition_), resources_);
        join.children.push_back(left);
        join.children.push_back(right);
        return join;
    }

protected:
    void ResolveTypes() override { types = output_types_; }

private:
    /// Returns the keys of `side`, followed by its other output columns. Records where each output column is.
    ExpressionList ListInputColumns(duckdb::LogicalComparisonJoin& join, size_t side) {
        ExpressionList columns;
        duckdb::column_binding_map_t<uint32_t> column_indexes;
        for (duckdb::JoinCondition& condition : join.conditions) {
            if (const auto binding = GetReferencedBinding(*GetOperand(condition, side))) {
                column_indexes.emplace(*binding, columns.size());
            }
            columns.push_back(std::move(GetOperand(condition, side)));
        }
        const BindingList child_bindings = join.children[side]->GetColumnBindings();
        for (size_t index = 0; index < bindings_.size(); ++index) {
            if (!FindBinding(child_bindings, bindings_[index])) {
                continue;
            }
            const auto [entry, is_new] = column_indexes.emplace(bindings_[index], columns.size());
            if (is_new) {
                columns.push_back(MakeColumnReference(output_types_[index], bindings_[index]));
            }
            using Source = RadixJoinDefinition::Source;
            definition_.output_columns[index] = {.source = side == kLeftSide ? Source::kProbe : Source::kBuild,
                                                 .index = entry->second};
        }
        return columns;
    }

    BindingList bindings_;
    duckdb::vector<duckdb::LogicalType> output_types_;
    RadixJoinDefinition definition_;
    JoinResources resources_;
};

bool HasSupportedJoinType(duckdb::LogicalComparisonJoin& join) {
    if (join.join_type != duckdb::JoinType::MARK) {
        return join.join_type != duckdb::JoinType::SINGLE && IsEquiJoin(join);
    }
    const auto is_null_safe = [](const duckdb::JoinCondition& condition) {
        return condition.comparison == duckdb::ExpressionType::COMPARE_NOT_DISTINCT_FROM;
    };
    return join.mark_types.empty() && !HasResidualPredicate(join) &&
           (IsMembershipTest(join) || std::ranges::all_of(join.conditions, is_null_safe));
}

bool CanUseRadixJoin(duckdb::LogicalOperator& node) {
    if (node.type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) {
        return false;
    }
    auto& join = node.Cast<duckdb::LogicalComparisonJoin>();
    const auto is_supported_key = [&](const duckdb::JoinCondition& condition) {
        // Without build rows, DuckDB outputs the probe rows and does not evaluate their keys.
        return condition.left->return_type == condition.right->return_type &&
               HasBitwiseEquality(condition.left->return_type) &&
               !(condition.left->CanThrow() && PreservesUnmatchedRows(join.join_type, kLeftSide));
    };
    if (join.conditions.empty() || !HasSupportedJoinType(join) ||
        !std::ranges::all_of(join.conditions, is_supported_key)) {
        return false;
    }
    join.ResolveOperatorTypes();
    const BindingList bindings = join.GetColumnBindings();
    const BindingList probe_bindings = join.children[kLeftSide]->GetColumnBindings();
    const BindingList build_bindings = join.children[kRightSide]->GetColumnBindings();
    for (size_t index = 0; index < bindings.size(); ++index) {
        // Two copies of one subtree can have the same bindings.
        if (FindBinding(build_bindings, bindings[index]) &&
            (join.types[index].IsNested() || FindBinding(probe_bindings, bindings[index]))) {
            return false;
        }
    }
    return true;
}

/// Returns 0 unless `plan` only projects an input of `row_counts`.
uint64_t CountKnownRows(duckdb::LogicalOperator& plan, const std::map<uint32_t, uint64_t>& row_counts) {
    if (const auto* input = dynamic_cast<LogicalInput*>(&plan); input && row_counts.contains(input->input_id)) {
        return row_counts.at(input->input_id);
    }
    return plan.type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION ? CountKnownRows(*plan.children[0], row_counts)
                                                                        : 0;
}

void AddSubtreeRadixJoins(OperatorPointer& plan, TableIndexAllocator& indexes,
                          const std::map<uint32_t, uint64_t>& row_counts, const JoinResources& resources) {
    for (OperatorPointer& child : plan->children) {
        AddSubtreeRadixJoins(child, indexes, row_counts, resources);
    }
    if (CanUseRadixJoin(*plan)) {
        CountFastPathUse("radix_joins");
        const uint64_t build_row_count = CountKnownRows(*plan->children[kRightSide], row_counts);
        plan = duckdb::make_uniq<LogicalRadixJoin>(plan->Cast<duckdb::LogicalComparisonJoin>(), indexes,
                                                   build_row_count, resources);
        plan->ResolveOperatorTypes();
    }
}

}  // namespace

void AddRadixJoins(OperatorPointer& plan, const std::map<uint32_t, uint64_t>& row_counts,
                   const JoinResources& resources) {
    TableIndexAllocator indexes(*plan);
    AddSubtreeRadixJoins(plan, indexes, row_counts, resources);
}

}  // namespace splitplan
