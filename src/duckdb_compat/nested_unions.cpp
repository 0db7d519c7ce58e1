#include "duckdb_compat/nested_unions.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/execution/operator/helper/physical_result_collector.hpp>
#include <duckdb/execution/operator/set/physical_union.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parallel/meta_pipeline.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include "duckdb_compat/pass_through.hpp"

namespace splitplan {
namespace {

/// Builds nothing, and records the pipeline that it was to continue.
class PipelineRecorder final : public duckdb::PhysicalOperator {
public:
    explicit PipelineRecorder(duckdb::PhysicalPlan& plan)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, {}, 0) {}

    void BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& /*meta_pipeline*/) override {
        pipeline = &current;
    }

    duckdb::Pipeline* pipeline = nullptr;
};

/// DuckDB ends a union by assigning the batch index of the right input's pipeline, and by making that input's sinks
/// wait for the left input. Where either is harmful, this builds the right input afterwards.
class PhysicalOrderedUnion final : public duckdb::PhysicalUnion {
public:
    PhysicalOrderedUnion(duckdb::PhysicalPlan& plan, PhysicalUnion& original)
        : PhysicalUnion(plan, original.types, original.children[0], original.children[1],
                        original.estimated_cardinality, original.allow_out_of_order),
          recorder_(plan) {}

    void BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& meta_pipeline) override {
        const auto sink = meta_pipeline.GetSink();
        const bool is_streamed = sink && sink->type == duckdb::PhysicalOperatorType::RESULT_COLLECTOR &&
                                 sink->Cast<duckdb::PhysicalResultCollector>().IsStreaming();
        if (!is_streamed && (!sink || !sink->RequiredPartitionInfo().batch_index)) {
            PhysicalUnion::BuildPipelines(current, meta_pipeline);
            return;
        }
        PhysicalOperator& right_input = children[1];
        children[1] = recorder_;
        const absl::Cleanup restore_input = [&] { children[1] = right_input; };
        PhysicalUnion::BuildPipelines(current, meta_pipeline);
        right_input.BuildPipelines(*recorder_.pipeline, meta_pipeline);
    }

private:
    PipelineRecorder recorder_;
};

/// Its child is a UNION ALL.
class LogicalOrderedUnion final : public LogicalPassThrough {
public:
    using LogicalPassThrough::LogicalPassThrough;

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalOrderedUnion>(planner.CreatePlan(*children[0]).Cast<duckdb::PhysicalUnion>());
    }
};

bool IsUnionAll(const duckdb::LogicalOperator& node) {
    return node.type == duckdb::LogicalOperatorType::LOGICAL_UNION &&
           node.Cast<duckdb::LogicalSetOperation>().setop_all;
}

}  // namespace

void OrderNestedUnionBatches(const PassContext& context, OperatorPointer& plan) {
    for (auto& child : plan->children) {
        OrderNestedUnionBatches(context, child);
    }
    if (IsUnionAll(*plan)) {
        plan = duckdb::make_uniq<LogicalOrderedUnion>(std::move(plan));
    }
}

}  // namespace splitplan
