#include "planner/corrections/nested_unions.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>

#include "planner/corrections/pass_through.hpp"

namespace splitplan {
namespace {

/// A sink uses batch indexes only if all of its input's GetSources support them.
class PhysicalBatchBarrier final : public duckdb::PhysicalOperator {
public:
    PhysicalBatchBarrier(duckdb::PhysicalPlan& plan, PhysicalOperator& child)
        : PhysicalOperator(plan, duckdb::PhysicalOperatorType::EXTENSION, child.types, child.estimated_cardinality) {
        children.push_back(child);
    }

    [[nodiscard]] std::string GetName() const override { return "BATCH_BARRIER"; }
    [[nodiscard]] duckdb::vector<duckdb::const_reference<PhysicalOperator>> GetSources() const override {
        return {*this};
    }

    void BuildPipelines(duckdb::Pipeline& current, duckdb::MetaPipeline& meta_pipeline) override {
        children[0].get().BuildPipelines(current, meta_pipeline);
    }
};

class LogicalBatchBarrier final : public LogicalPassThrough {
public:
    using LogicalPassThrough::LogicalPassThrough;

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& /*context*/,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.Make<PhysicalBatchBarrier>(planner.CreatePlan(*children[0]));
    }
};

bool IsUnion(const duckdb::LogicalOperator& node) { return node.type == duckdb::LogicalOperatorType::LOGICAL_UNION; }

}  // namespace

void DisableNestedUnionBatches(const PassContext& /*context*/, OperatorPointer& plan) {
    VisitOperators(*plan, [](duckdb::LogicalOperator& node) {
        if (IsUnion(node) && ContainsOperator(*node.children[1], IsUnion)) {
            node.children[1] = duckdb::make_uniq<LogicalBatchBarrier>(std::move(node.children[1]));
        }
    });
}

}  // namespace splitplan
