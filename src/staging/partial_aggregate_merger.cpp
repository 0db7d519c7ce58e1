#include "staging/partial_aggregate_merger.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>

#include "plan/aggregate_decomposition.hpp"

namespace splitplan::staging {
namespace {

/// `function_names` has the merging aggregate of each column of `rows`, or an empty string for a group key.
Fragment MergePartialAggregates(StageBuilder& builder, const std::vector<std::string>& function_names, Fragment rows) {
    auto& context = builder.GetContext();
    const auto group_index = builder.AllocateTableIndex();
    auto merge =
        duckdb::make_uniq<duckdb::LogicalAggregate>(group_index, builder.AllocateTableIndex(), ExpressionList());
    auto outputs = rows.MakeReferences();
    for (size_t index = 0; index < outputs.size(); ++index) {
        auto& output = outputs[index];
        if (function_names.at(index).empty()) {
            output = AddOutputColumn(merge->groups, group_index, std::move(output));
            continue;
        }
        auto call = BindAggregateCall(context, function_names[index], MakeExpressionList(std::move(output)));
        output = duckdb::BoundCastExpression::AddCastToType(
            context, AddOutputColumn(merge->expressions, merge->aggregate_index, std::move(call)), rows.types[index]);
    }
    const auto columns = rows.columns;
    const auto merged_columns = merge->GetColumnBindings();
    rows = ApplyOperator(context, std::move(merge), std::move(rows), merged_columns);
    return ProjectFragment(context, builder.AllocateTableIndex(), std::move(rows), std::move(outputs), columns);
}

}  // namespace

PartialMerger MakePartialAggregateMerger(StageBuilder& builder, const duckdb::LogicalAggregate& partial) {
    std::vector<std::string> function_names(partial.groups.size());
    for (const auto& expression : partial.expressions) {
        if (function_names.emplace_back(GetMergeFunctionName(*expression)).empty()) {
            return {};
        }
    }
    function_names.resize(function_names.size() + partial.grouping_functions.size());
    return std::bind_front(MergePartialAggregates, std::ref(builder), std::move(function_names));
}

}  // namespace splitplan::staging
