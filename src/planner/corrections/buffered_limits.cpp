#include "planner/corrections/buffered_limits.hpp"

#include <duckdb/planner/operator/logical_limit.hpp>
#include <duckdb/planner/operator/logical_set_operation.hpp>

#include <set>

namespace splitplan {
namespace {

using duckdb::LimitNodeType;
using enum duckdb::LogicalOperatorType;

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
        // A percentage is a sink that keeps its input's rows, order and bindings.
        auto sink = duckdb::make_uniq<duckdb::LogicalLimit>(duckdb::BoundLimitNode::ConstantPercentage(100),
                                                            duckdb::BoundLimitNode());
        sink->types = plan->types;
        sink->estimated_cardinality = plan->estimated_cardinality;
        sink->has_estimated_cardinality = plan->has_estimated_cardinality;
        sink->AddChild(std::move(plan));
        plan = std::move(sink);
    }
}

}  // namespace

void MaterializeInnerLimits(const PassContext& /*context*/, OperatorPointer& plan) {
    MaterializeLimits(plan, /*can_buffer_output=*/false);
}

}  // namespace splitplan
