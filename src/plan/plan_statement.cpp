#include "plan/plan_statement.hpp"

#include <duckdb/execution/physical_plan_generator.hpp>
#include <duckdb/parser/statement/logical_plan_statement.hpp>
#include <duckdb/planner/operator/logical_extension_operator.hpp>

namespace splitplan {
namespace {

class LogicalOptimizedRoot final : public duckdb::LogicalExtensionOperator {
public:
    [[nodiscard]] bool RequireOptimizer() const override { return false; }
    duckdb::vector<duckdb::ColumnBinding> GetColumnBindings() override { return children[0]->GetColumnBindings(); }

    duckdb::PhysicalOperator& CreatePlan(duckdb::ClientContext& context,
                                         duckdb::PhysicalPlanGenerator& planner) override {
        return planner.CreatePlan(*children[0]);
    }

protected:
    void ResolveTypes() override { types = children[0]->types; }
};

}  // namespace

duckdb::unique_ptr<duckdb::SQLStatement> MakePlanStatement(duckdb::unique_ptr<duckdb::LogicalOperator> plan) {
    auto root = duckdb::make_uniq<LogicalOptimizedRoot>();
    root->AddChild(std::move(plan));
    root->ResolveOperatorTypes();
    return duckdb::make_uniq<duckdb::LogicalPlanStatement>(std::move(root));
}

void ThrowIfFailed(const duckdb::BaseQueryResult& result) {
    if (result.HasError()) {
        result.ThrowError();
    }
}

}  // namespace splitplan
