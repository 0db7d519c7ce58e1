#include "staging/fragment.hpp"

#include <duckdb/planner/operator/logical_aggregate.hpp>
#include <duckdb/planner/operator/logical_comparison_join.hpp>
#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_order.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <algorithm>

#include "base/error.hpp"
#include "plan/column_lineage.hpp"
#include "plan/plan_leaves.hpp"

namespace splitplan::staging {
namespace {

using enum duckdb::LogicalOperatorType;

size_t GetBindingIndex(const BindingList& bindings, duckdb::ColumnBinding binding) {
    const auto index = FindBinding(bindings, binding);
    if (!index) {
        throw Error(ErrorCode::kInvalidPlan, "no operator outputs the column {}", binding.ToString());
    }
    return *index;
}

/// Returns the indexes of the columns of `child` that are in `required`. An empty map would select all columns.
duckdb::vector<duckdb::idx_t> MakeProjectionMap(duckdb::LogicalOperator& child, const BindingList& required) {
    const auto bindings = child.GetColumnBindings();
    duckdb::vector<duckdb::idx_t> indexes;
    for (size_t index = 0; index < bindings.size(); ++index) {
        if (FindBinding(required, bindings[index])) {
            indexes.push_back(index);
        }
    }
    if (indexes.empty()) {
        indexes.push_back(0);
    }
    if (indexes.size() == bindings.size()) {
        indexes.clear();
    }
    return indexes;
}

void RebuildProjectionMaps(duckdb::LogicalOperator& node, const BindingList& required) {
    if (node.type == LOGICAL_FILTER) {
        node.Cast<duckdb::LogicalFilter>().projection_map = MakeProjectionMap(*node.children[0], required);
    } else if (node.type == LOGICAL_ORDER_BY) {
        node.Cast<duckdb::LogicalOrder>().projection_map = MakeProjectionMap(*node.children[0], required);
    } else if (auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node)) {
        join->left_projection_map.clear();
        join->right_projection_map.clear();
        // Only DuckDB's hash join implements both maps.
        duckdb::idx_t range_count = 0;
        if (node.type == LOGICAL_COMPARISON_JOIN &&
            node.Cast<duckdb::LogicalComparisonJoin>().HasEquality(range_count)) {
            join->left_projection_map = MakeProjectionMap(*node.children[0], required);
            join->right_projection_map = MakeProjectionMap(*node.children[1], required);
        }
    }
}

/// Moves branch `branch_index` of each input below `node`.
Branch AttachBranches(OperatorPointer node, std::vector<Fragment>& inputs, size_t branch_index, BindingList required) {
    BindingList columns;
    BindingList replacements;
    for (auto& input : inputs) {
        auto& branch = input.branches[branch_index];
        columns.insert(columns.end(), input.columns.begin(), input.columns.end());
        replacements.insert(replacements.end(), branch.bindings.begin(), branch.bindings.end());
        node->children.push_back(std::move(branch.plan));
    }
    ReplaceBindings(*node, columns, replacements);
    for (auto& binding : required) {
        if (const auto index = FindBinding(columns, binding)) {
            binding = replacements[*index];
        }
    }
    RebuildProjectionMaps(*node, required);
    return {.plan = std::move(node), .bindings = std::move(required)};
}

/// Returns the columns among `required` in which `node` outputs the partition columns of its first input unchanged.
BindingList MapPartitionColumns(duckdb::LogicalOperator& node, const BindingList& input_columns,
                                const BindingList& required) {
    const auto* join = dynamic_cast<duckdb::LogicalJoin*>(&node);
    const auto* aggregate = dynamic_cast<duckdb::LogicalAggregate*>(&node);
    if ((join != nullptr && duckdb::IsRightOuterJoin(join->join_type)) ||
        (aggregate != nullptr && aggregate->grouping_sets.size() > 1)) {
        return {};  // Any task can output NULL in a partition column.
    }
    BindingList output_columns;
    for (const auto& column : input_columns) {
        const auto output = std::ranges::find_if(required, [&](const auto& candidate) {
            const auto* definition = FindDefinition(node, candidate);
            return definition == nullptr ? candidate == column : GetReferencedBinding(*definition) == column;
        });
        if (output == required.end()) {
            return {};
        }
        output_columns.push_back(*output);
    }
    return output_columns;
}

Branch CopyBranch(duckdb::ClientContext& context, const Branch& branch) {
    return {.plan = CopyPlan(context, *branch.plan), .bindings = branch.bindings};
}

template <typename List>
List SelectElements(const List& elements, const BindingList& element_columns, const BindingList& selected_columns) {
    List selected;
    for (const auto& column : selected_columns) {
        selected.push_back(elements[GetBindingIndex(element_columns, column)]);
    }
    return selected;
}

}  // namespace

bool Fragment::IsComplete() const { return branches.size() == 1 && !IsDistributed(*branches[0].plan); }

ExpressionList Fragment::MakeReferences() const {
    ExpressionList references;
    for (size_t index = 0; index < columns.size(); ++index) {
        references.push_back(MakeColumnReference(types[index], columns[index]));
    }
    return references;
}

bool IsDistributed(duckdb::LogicalOperator& plan) {
    return ContainsOperator(plan, [](duckdb::LogicalOperator& node) {
        if (node.type != LOGICAL_EXTENSION_OPERATOR) {
            return false;
        }
        const auto* input = dynamic_cast<LogicalInput*>(&node);
        return input == nullptr || input->is_partitioned;
    });
}

Fragment MakeFragment(OperatorPointer plan, double row_count) {
    plan->ResolveOperatorTypes();
    Fragment fragment{.columns = plan->GetColumnBindings(), .types = plan->types, .row_count = row_count};
    fragment.branches.push_back({.plan = std::move(plan), .bindings = fragment.columns});
    return fragment;
}

Fragment CopyFragment(duckdb::ClientContext& context, const Fragment& fragment) {
    Fragment copy{.columns = fragment.columns,
                  .types = fragment.types,
                  .row_count = fragment.row_count,
                  .partition_columns = fragment.partition_columns};
    for (const auto& branch : fragment.branches) {
        copy.branches.push_back(CopyBranch(context, branch));
    }
    return copy;
}

Fragment SelectColumns(Fragment fragment, const BindingList& columns) {
    for (auto& branch : fragment.branches) {
        branch.bindings = SelectElements(branch.bindings, fragment.columns, columns);
    }
    fragment.types = SelectElements(fragment.types, fragment.columns, columns);
    fragment.columns = columns;
    return fragment;
}

Fragment ConcatenateFragments(Fragment first, Fragment second, const BindingList& columns) {
    std::ranges::move(second.branches, std::back_inserter(first.branches));
    first.row_count += second.row_count;
    first.columns = columns;
    first.partition_columns.clear();
    return first;
}

Fragment ApplyOperator(duckdb::ClientContext& context, OperatorPointer node, std::vector<Fragment> inputs,
                       const BindingList& required) {
    node->children.clear();
    Fragment result{.columns = required,
                    .partition_columns = MapPartitionColumns(*node, inputs[0].partition_columns, required)};
    size_t branch_count = 1;
    for (const auto& input : inputs) {
        branch_count = std::max(branch_count, input.branches.size());
        result.row_count = std::max(result.row_count, input.row_count);
    }
    for (auto& input : inputs) {
        while (input.branches.size() < branch_count) {
            input.branches.push_back(CopyBranch(context, input.branches[0]));
        }
    }
    for (size_t index = 0; index + 1 < branch_count; ++index) {
        result.branches.push_back(AttachBranches(CopyPlan(context, *node), inputs, index, required));
    }
    const auto& last =
        result.branches.emplace_back(AttachBranches(std::move(node), inputs, branch_count - 1, required));
    last.plan->ResolveOperatorTypes();
    result.types = SelectElements(last.plan->types, last.plan->GetColumnBindings(), last.bindings);
    return result;
}

Fragment ApplyOperator(duckdb::ClientContext& context, OperatorPointer node, Fragment input,
                       const BindingList& required) {
    std::vector<Fragment> inputs;
    inputs.push_back(std::move(input));
    return ApplyOperator(context, std::move(node), std::move(inputs), required);
}

Fragment ApplyOperator(duckdb::ClientContext& context, OperatorPointer node, Fragment left, Fragment right,
                       const BindingList& required) {
    std::vector<Fragment> inputs;
    inputs.push_back(std::move(left));
    inputs.push_back(std::move(right));
    return ApplyOperator(context, std::move(node), std::move(inputs), required);
}

Fragment ProjectFragment(duckdb::ClientContext& context, duckdb::idx_t table_index, Fragment input,
                         ExpressionList expressions, const BindingList& columns) {
    auto projection = duckdb::make_uniq<duckdb::LogicalProjection>(table_index, std::move(expressions));
    const auto outputs = projection->GetColumnBindings();
    if (outputs.empty()) {
        projection->expressions.push_back(MakeConstant(duckdb::Value::BOOLEAN(true)));  // A chunk needs a column.
    }
    auto result = ApplyOperator(context, std::move(projection), std::move(input), outputs);
    result.partition_columns = SelectElements(columns, outputs, result.partition_columns);
    result.columns = columns;
    return result;
}

}  // namespace splitplan::staging
