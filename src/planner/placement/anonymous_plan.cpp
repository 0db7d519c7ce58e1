#include "planner/placement/anonymous_plan.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include <set>

#include "planner/placement/subexpressions.hpp"
#include "planner/plan_codec.hpp"

namespace splitplan {
namespace {

bool ReadsArgumentNames(const duckdb::Expression& expression) {
    static const std::set<std::string> kFunctionNames = {"struct_insert", "struct_pack", "union_value"};
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION &&
           kFunctionNames.contains(expression.Cast<duckdb::BoundFunctionExpression>().function.name);
}

}  // namespace

std::string SerializeAnonymousPlan(duckdb::LogicalOperator& plan) {
    std::vector<std::pair<duckdb::Expression*, std::string>> removed_aliases;
    const absl::Cleanup restore_aliases = [&] {
        for (auto& [expression, alias] : removed_aliases) {
            expression->alias = std::move(alias);
        }
    };
    std::set<const duckdb::Expression*> named_arguments;
    const auto remove_alias = [&](duckdb::Expression& expression) {
        if (ReadsArgumentNames(expression)) {
            for (const auto& argument : expression.Cast<duckdb::BoundFunctionExpression>().children) {
                named_arguments.insert(argument.get());
            }
        }
        if (expression.HasAlias() && !named_arguments.contains(&expression)) {
            removed_aliases.emplace_back(&expression, std::exchange(expression.alias, {}));
        }
    };
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) { ForEachSubexpression(node, remove_alias); });
    return SerializePlan(plan);
}

}  // namespace splitplan
