#include "duckdb_compat/buffered_limits.hpp"

#include <duckdb/execution/operator/aggregate/physical_streaming_window.hpp>
#include <duckdb/execution/operator/helper/physical_limit_percent.hpp>
#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parallel/meta_pipeline.hpp>
#include <duckdb/parallel/pipeline.hpp>
#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <algorithm>
#include <set>

#include "duckdb_compat/pass_through.hpp"

namespace splitplan {
namespace {

using duckdb::LimitNodeType;
using enum duckdb::LogicalOperatorType;

/// Returns true only if Pipeline::IsOrderDependent reaches a limit above `node` in each of its pipelines.
bool HasOrderedPipelines(const duckdb::PhysicalOperator& node) {
    using enum duckdb::OrderPreservationType;
    // A positional join is a source that also continues its left input's pipeline.
    if (node.OperatorOrder() == NO_ORDER || node.type == duckdb::PhysicalOperatorType::POSITIONAL_JOIN) {
        return false;
    }
    if (node.IsSource()) {
        return node.SourceOrder() != NO_ORDER;
    }
    bool is_ordered = !node.IsSink();
    for (const duckdb::PhysicalOperator& child : node.children) {
        is_ordered = is_ordered && HasOrderedPipelines(child);
    }
    return is_ordered;
}

/// DuckDB caches no small chunks in an order-dependent pipeline.
bool HasBuffer(const duckdb::PhysicalOperator& node, bool is_pipeline_ordered) {
    if (const auto* window = dynamic_cast<const duckdb::PhysicalStreamingWindow*>(&node)) {
        return std::ranges::any_of(window->select_list, [](const auto& call) {
            return call->type == duckdb::ExpressionType::WINDOW_LEAD ||
                   call->type == duckdb::ExpressionType::WINDOW_LAG;
        });
    }
    return node.RequiresFinalExecute() &&
           (!is_pipeline_ordered || dynamic_cast<const duckdb::CachingPhysicalOperator*>(&node) == nullptr);
}

/// LIMIT 100% is a sink that keeps its input's rows and order. It joins no pipeline unless a later operator buffers,
/// so that an outer limit can end the input early.
class PhysicalLimitBuffer final : public duckdb::PhysicalLimitPercent {
public:
    PhysicalLimitBuffer(duckdb::PhysicalPlan& plan, PhysicalOperator& limit)
        : PhysicalLimitPercent(plan, limit.types, duckdb::BoundLimitNode::ConstantPercentage(100),
                               duckdb::BoundLimitNode(), limit.estimated_cardinality) {
        children.push_back(limit);
    }

    [[nodiscard]] duckdb::OrderPreservationType SourceOrder() const override {
        return duckdb::OrderPreservationType::FIXED_ORDER;
    }

    void BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& meta_pipeline) override {
        const bool is_ordered = HasOrderedPipelines(children[0]);
        const auto has_buffer = [&](const PhysicalOperator& node) { return HasBuffer(node, is_ordered); };
        if (std::ranges::any_of(meta_pipeline.GetState().GetPipelineOperators(current), has_buffer)) {
            PhysicalLimitPercent::BuildPipelines(current, meta_pipeline);
        } else {
            children[0].get().BuildPipelines(current, meta_pipeline);
        }
    }
};

class LogicalLimitBuffer final : public LogicalPassThrough {
public:
    using LogicalPassThrough::LogicalPassThrough;

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        auto& limit = planner.CreatePlan(*children[0]);
        return limit.IsSink() ? limit : planner.Make<PhysicalLimitBuffer>(limit);
    }
};

bool CanEndPipeline(const duckdb::LogicalOperator& node) {
    if (node.type != LOGICAL_LIMIT) {
        return false;
    }
    const LimitNodeType type = node.Cast<duckdb::LogicalLimit>().limit_val.Type();
    return type == LimitNodeType::CONSTANT_VALUE || type == LimitNodeType::EXPRESSION_VALUE;
}

/// Returns false if the pipeline of child `child_index` has no operator with a buffer after that child.
bool CanBufferInput(const duckdb::LogicalOperator& node, size_t child_index, bool can_buffer_output) {
    static const std::set kSinkTypes = {LOGICAL_ORDER_BY,     LOGICAL_TOP_N,   LOGICAL_INSERT,  LOGICAL_CREATE_TABLE,
                                        LOGICAL_COPY_TO_FILE, LOGICAL_EXPLAIN, LOGICAL_PREPARE, LOGICAL_EXECUTE};
    if (kSinkTypes.contains(node.type) || CanEndPipeline(node) ||
        (node.type == LOGICAL_MATERIALIZED_CTE && child_index == 0)) {
        return false;
    }
    const bool is_unbuffered = node.type == LOGICAL_PROJECTION || node.type == LOGICAL_LIMIT ||
                               node.type == LOGICAL_MATERIALIZED_CTE ||
                               (node.type == LOGICAL_UNION && node.Cast<duckdb::LogicalSetOperation>().setop_all);
    return can_buffer_output || !is_unbuffered;
}

void MaterializeLimits(OperatorPointer& plan, bool can_buffer_output) {
    for (size_t index = 0; index < plan->children.size(); ++index) {
        MaterializeLimits(plan->children[index], CanBufferInput(*plan, index, can_buffer_output));
    }
    if (can_buffer_output && CanEndPipeline(*plan)) {
        plan = duckdb::make_uniq<LogicalLimitBuffer>(std::move(plan));
    }
}

}  // namespace

void MaterializeInnerLimits(const PassContext& /*context*/, OperatorPointer& plan) {
    MaterializeLimits(plan, /*can_buffer_output=*/false);
}

}  // namespace splitplan
