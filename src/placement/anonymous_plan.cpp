#include "placement/anonymous_plan.hpp"

#include <absl/cleanup/cleanup.h>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/operator/logical_cteref.hpp>

#include <set>

#include "plan/subexpressions.hpp"

namespace splitplan {
namespace {

bool ReadsArgumentNames(const duckdb::Expression& expression) {
    static const std::set<std::string> kFunctionNames = {"struct_insert", "struct_pack", "union_value"};
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_FUNCTION &&
           kFunctionNames.contains(expression.Cast<duckdb::BoundFunctionExpression>().function.name);
}

}  // namespace

std::string SerializeAnonymousPlan(duckdb::LogicalOperator& plan, const LabelCollector& collect_labels) {
    std::vector<std::pair<std::string*, std::string>> removed_names;
    const absl::Cleanup restore_names = [&] {
        for (auto& [field, name] : removed_names) {
            *field = std::move(name);
        }
    };
    const auto remove_name = [&](std::string& name) { removed_names.emplace_back(&name, std::exchange(name, {})); };
    std::set<const duckdb::Expression*> named_arguments;
    const auto remove_alias = [&](duckdb::Expression& expression) {
        if (ReadsArgumentNames(expression)) {
            for (const auto& argument : expression.Cast<duckdb::BoundFunctionExpression>().children) {
                named_arguments.insert(argument.get());
            }
        }
        if (expression.HasAlias() && !named_arguments.contains(&expression)) {
            remove_name(expression.alias);
        }
    };
    VisitOperators(plan, [&](duckdb::LogicalOperator& node) {
        ForEachSubexpression(node, remove_alias);
        if (auto* reader = dynamic_cast<duckdb::LogicalCTERef*>(&node)) {
            std::ranges::for_each(reader->bound_columns, remove_name);
        }
    });
    return SerializeWithMaskedLabels(plan, collect_labels);
}

}  // namespace splitplan
