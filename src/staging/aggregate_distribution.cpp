#include "staging/aggregate_distribution.hpp"

#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <algorithm>
#include <numeric>
#include <set>

#include "base/fast_path_metrics.hpp"
#include "plan/aggregate_decomposition.hpp"
#include "plan/aggregate_states.hpp"
#include "plan/column_lineage.hpp"
#include "plan/determinism.hpp"
#include "plan/expression_identity.hpp"
#include "plan/quantile_digests.hpp"
#include "plan/value_summaries.hpp"
#include "staging/aggregate_pushdown.hpp"
#include "staging/cardinality.hpp"
#include "staging/counted_aggregates.hpp"
#include "staging/operator_distribution.hpp"
#include "staging/partial_aggregate_merger.hpp"
#include "staging/separate_aggregates.hpp"

namespace splitplan::staging {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::LogicalAggregate;
using AggregatePointer = duckdb::unique_ptr<LogicalAggregate>;
using AggregatePredicate = bool (*)(const duckdb::Expression&);

constexpr size_t kMaxGroupingArgumentCount = 63;

/// The operators that replace one aggregate, from bottom to top. An exchange follows `partial`.
struct AggregateSteps {
    AggregatePointer partial;
    duckdb::unique_ptr<duckdb::LogicalWindow> window;  ///< Has expressions only for aggregates that use counts.
    AggregatePointer merge;
    ExpressionList results;        ///< Over the output of `merge`.
    BindingList result_columns;    ///< The output of the original aggregate.
    bool has_many_groups = false;  ///< The groups alone divide the rows evenly among the tasks.
};

AggregatePointer MakeEmptyAggregate(StageBuilder& builder) {
    const auto group_index = builder.AllocateTableIndex();
    return duckdb::make_uniq<LogicalAggregate>(group_index, builder.AllocateTableIndex(), ExpressionList());
}

ExpressionPointer AddGroup(LogicalAggregate& aggregate, ExpressionPointer key) {
    return AddOutputColumn(aggregate.groups, aggregate.group_index, std::move(key));
}

/// Makes the partial step group by the arguments of a DISTINCT aggregate, which the merge step evaluates.
ExpressionPointer DeferAggregate(ExpressionPointer expression, AggregateDecomposer& decomposer, AggregateSteps& steps) {
    auto& aggregate = expression->Cast<BoundAggregateExpression>();
    for (auto& argument : aggregate.children) {
        argument = AddGroup(*steps.partial, std::move(argument));
    }
    if (aggregate.filter) {
        aggregate.filter = AddGroup(*steps.partial, std::move(aggregate.filter));
    }
    return AddOutputColumn(decomposer.merge_aggregates, steps.merge->aggregate_index, std::move(expression));
}

/// Makes the partial step count the values of an aggregate that satisfies IsComputableFromCounts.
ExpressionPointer CountAggregateValues(duckdb::ClientContext& context, const BoundAggregateExpression& call,
                                       AggregateDecomposer& decomposer, AggregateSteps& steps) {
    CountFastPathUse("counted_aggregates");
    auto counter = BindAggregateCall(context, "count", MakeExpressionList(call.children[0]->Copy()));
    counter->filter = call.filter ? call.filter->Copy() : nullptr;
    const auto count =
        AddOutputColumn(decomposer.partial_aggregates, steps.partial->aggregate_index, std::move(counter));
    return ComputeFromCounts(
        context, call, *AddGroup(*steps.partial, call.children[0]->Copy()), *count,
        {.window = *steps.window, .merge = *steps.merge, .merge_aggregates = decomposer.merge_aggregates});
}

/// The aggregates that fail `is_decomposable` are summarized if `uses_summaries` is set, and otherwise deferred or
/// computed from counts.
AggregateSteps SplitAggregate(StageBuilder& builder, LogicalAggregate& aggregate, AggregatePredicate is_decomposable,
                              bool uses_summaries = false) {
    AggregateSteps steps{.partial = MakeEmptyAggregate(builder),
                         .window = duckdb::make_uniq<duckdb::LogicalWindow>(builder.AllocateTableIndex()),
                         .merge = MakeEmptyAggregate(builder),
                         .result_columns = aggregate.GetColumnBindings()};
    auto& merge = *steps.merge;
    for (auto& group : aggregate.groups) {
        steps.results.push_back(MakeColumnReference(group->return_type, {merge.group_index, merge.groups.size()}));
        merge.groups.push_back(AddGroup(*steps.partial, std::move(group)));
    }
    AggregateDecomposer decomposer(builder.GetContext(), steps.partial->aggregate_index, merge.aggregate_index);
    for (auto& expression : aggregate.expressions) {
        if (is_decomposable(*expression)) {
            steps.results.push_back(decomposer.DecomposeAggregate(*expression));
        } else if (HasPortableState(*expression)) {
            steps.results.push_back(decomposer.MergeAggregateStates(*expression));
        } else if (IsComputableFromDigests(*expression)) {
            CountFastPathUse("quantile_digests");
            steps.results.push_back(decomposer.MergeDigests(*expression));
        } else if (uses_summaries) {
            steps.results.push_back(decomposer.SummarizeAggregate(*expression));
        } else if (const auto& call = expression->Cast<BoundAggregateExpression>(); call.IsDistinct()) {
            steps.results.push_back(DeferAggregate(std::move(expression), decomposer, steps));
        } else {
            steps.results.push_back(CountAggregateValues(builder.GetContext(), call, decomposer, steps));
        }
    }
    steps.partial->expressions = std::move(decomposer.partial_aggregates);
    merge.expressions = std::move(decomposer.merge_aggregates);
    merge.grouping_sets = std::move(aggregate.grouping_sets);
    merge.grouping_functions = std::move(aggregate.grouping_functions);
    merge.groupings_index = aggregate.groupings_index;
    for (size_t index = 0; index < merge.grouping_functions.size(); ++index) {
        steps.results.push_back(MakeColumnReference(duckdb::LogicalTypeId::BIGINT, {merge.groupings_index, index}));
    }
    return steps;
}

/// Returns true if each task can reduce the rows of a group to one partial result of `call` that is expected to be
/// smaller.
bool HasPartialState(const StageBuilder& builder, LogicalAggregate& aggregate, const duckdb::Expression& call) {
    constexpr double kMinRowsPerDigest = 1000;
    const auto has_large_groups = [&] {
        return aggregate.groups.empty() || EstimateRowCount(builder, aggregate) * kMinRowsPerDigest <=
                                               EstimateRowCount(builder, *aggregate.children[0]);
    };
    return IsDecomposable(call) || HasPortableState(call) ||
           (IsComputableFromDigests(call) && has_large_groups() &&
            !PassRunner(builder.GetContext()).IsDisabled("quantile_digests"));
}

/// Estimates the rows of the partial step if it counts the values of all aggregates that allow that. Returns nullopt if
/// there is none, or if counting is not expected to remove most rows and would not save memory.
std::optional<double> EstimateValueCountRows(const StageBuilder& builder, LogicalAggregate& aggregate) {
    constexpr double kMinRowsPerValue = 16;
    ExpressionList keys;
    for (const auto& expression : aggregate.expressions) {
        if (const auto& call = expression->Cast<BoundAggregateExpression>(); IsComputableFromCounts(call)) {
            AddOutputColumn(keys, 0, call.children[0]->Copy());  // Omits duplicates.
        }
    }
    if (keys.empty() || aggregate.grouping_sets.size() > 1 ||
        PassRunner(builder.GetContext()).IsDisabled("counted_aggregates")) {
        return std::nullopt;
    }
    std::ranges::move(CopyExpressions(aggregate.groups), std::back_inserter(keys));
    const StagePlannerOptions& options = builder.GetOptions();
    const double row_count = EstimateRowCount(builder, *aggregate.children[0]);
    const double value_count = EstimateGroupCount(builder, *aggregate.children[0], keys);
    // The merge step cannot spill the entries of histograms, which are as many as the rows if the groups are small.
    const bool has_small_histograms =
        !aggregate.groups.empty() && EstimateRowCount(builder, aggregate) * kMinRowsPerValue > row_count &&
        std::ranges::any_of(aggregate.expressions, [](const ExpressionPointer& expression) {
            return expression->Cast<BoundAggregateExpression>().function.name == "histogram";
        });
    const bool pays =
        (row_count > static_cast<double>(options.max_in_memory_median_rows) && !has_small_histograms) ||
        (row_count > static_cast<double>(options.max_gather_rows) && value_count * kMinRowsPerValue <= row_count);
    return pays ? std::optional(std::min(row_count, value_count * options.worker_count)) : std::nullopt;
}

/// Returns true if every aggregate has a partial state, can be deferred, or can use counts while `counts_values` is
/// set.
bool ShouldPreaggregate(const StageBuilder& builder, LogicalAggregate& aggregate, bool counts_values) {
    return std::ranges::all_of(aggregate.expressions, [&](const ExpressionPointer& expression) {
        const auto& call = expression->Cast<BoundAggregateExpression>();
        return HasPartialState(builder, aggregate, call) || (counts_values && IsComputableFromCounts(call)) ||
               (call.IsDistinct() && !call.order_bys && !IsVolatile(call));
    });
}

/// If summaries are possible and expected to pay, returns their size as a row count for sizing their exchange.
std::optional<double> EstimateSummarySize(const StageBuilder& builder, LogicalAggregate& aggregate) {
    constexpr double kMinRowsPerGroup = 16;
    constexpr double kSmallGroupCount = 1024;
    // A task that must spill summaries starts again, so they get more partitions than as many rows would.
    constexpr double kRowsPerValue = 2;
    constexpr double kMaxValueCount = 1e9;

    auto& input = *aggregate.children[0];
    const double row_count = EstimateRowCount(builder, input);
    double value_count = 0;
    for (const auto& expression : aggregate.expressions) {
        const auto& call = expression->Cast<BoundAggregateExpression>();
        if (HasPartialState(builder, aggregate, call)) {
            continue;
        }
        const SummaryFunctions* functions = FindSummaryFunctions(call);
        const double distinct_count = EstimateGroupCount(builder, input, call.children);
        if (functions == nullptr || distinct_count > functions->max_distinct_count ||
            distinct_count > static_cast<double>(builder.GetOptions().max_in_memory_median_rows)) {
            return std::nullopt;
        }
        value_count += std::min(row_count, EstimateRowCount(builder, aggregate) * distinct_count);
    }
    // Statistics do not bound the values of a string key. If it has many, summaries cost about as much as rows.
    auto keys = CopyExpressions(aggregate.groups);
    std::erase_if(keys,
                  [](const auto& key) { return key->return_type.InternalType() == duckdb::PhysicalType::VARCHAR; });
    if (value_count == 0 || value_count > kMaxValueCount || HasVolatileExpression(aggregate) ||
        !std::ranges::all_of(keys, HasBitwiseEquality, &duckdb::Expression::return_type) ||
        EstimateGroupCount(builder, input, keys) > std::max(kSmallGroupCount, row_count / kMinRowsPerGroup)) {
        return std::nullopt;
    }
    return value_count * kRowsPerValue;
}

/// Returns the argument that all DISTINCT aggregates share, if partitioning by it makes every aggregate decomposable.
ExpressionPointer FindCommonDistinctArgument(const LogicalAggregate& aggregate) {
    if (aggregate.grouping_sets.size() > 1) {
        return nullptr;  // A coarser grouping set would count a value once per finer group.
    }
    ExpressionPointer argument;
    for (const auto& expression : aggregate.expressions) {
        const auto& function = expression->Cast<BoundAggregateExpression>();
        if (!IsDecomposableOverDisjointValues(function) ||
            (function.IsDistinct() && argument && !AreIdentical(*argument, *function.children[0]))) {
            return nullptr;
        }
        if (function.IsDistinct()) {
            argument = function.children[0]->Copy();
        }
    }
    return argument;
}

/// Gives the arguments of each DISTINCT aggregate a grouping set of its own in the partial step, so that a partition by
/// all of them keeps equal values of each together. Returns those arguments, or none if this is not possible.
ExpressionList SeparateDistinctArguments(StageBuilder& builder, AggregateSteps& steps) {
    auto& partial = *steps.partial;
    auto& merge = *steps.merge;
    if (merge.grouping_sets.size() > 1 || partial.groups.size() > kMaxGroupingArgumentCount ||
        !std::ranges::all_of(merge.expressions,
                             [](const auto& call) { return IsDecomposableOverDisjointValues(*call); })) {
        return {};
    }
    const auto add_group = [&](const ExpressionPointer& column, duckdb::GroupingSet& set) {
        set.insert(column->Cast<duckdb::BoundColumnRefExpression>().binding.column_index);
    };
    partial.groupings_index = builder.AllocateTableIndex();
    auto& all_groups = partial.grouping_functions.emplace_back(partial.groups.size());
    std::iota(all_groups.begin(), all_groups.end(), 0);
    ExpressionList arguments;
    for (auto& expression : merge.expressions) {
        auto& call = expression->Cast<BoundAggregateExpression>();
        duckdb::GroupingSet set;
        for (const auto& group : merge.groups) {
            add_group(group, set);
        }
        if (call.IsDistinct()) {
            add_group(arguments.emplace_back(call.children[0]->Copy()), set);
            if (call.filter) {
                add_group(call.filter, set);
            }
        }
        int64_t grouping_value = 0;
        for (const auto index : all_groups) {
            grouping_value = (2 * grouping_value) + (set.contains(index) ? 0 : 1);
        }
        auto is_own_set =
            MakeComparison(duckdb::ExpressionType::COMPARE_EQUAL,
                           MakeColumnReference(duckdb::LogicalTypeId::BIGINT, {partial.groupings_index, 0}),
                           MakeConstant(duckdb::Value::BIGINT(grouping_value)));
        call.filter =
            call.filter ? MakeValueOrNull(std::move(is_own_set), std::move(call.filter)) : std::move(is_own_set);
        if (std::ranges::count(partial.grouping_sets, set) == 0) {
            partial.grouping_sets.push_back(std::move(set));
        }
    }
    return arguments;
}

/// Returns true if the grouping sets of `aggregate` have no common key, but its partial results can be partitioned by
/// set.
bool CanExpandGroupingSets(LogicalAggregate& aggregate) {
    const auto& sets = aggregate.grouping_sets;
    return sets.size() > 1 && GetPartitionKeys(aggregate).empty() &&
           aggregate.groups.size() <= kMaxGroupingArgumentCount &&
           std::set<duckdb::GroupingSet>(sets.begin(), sets.end()).size() == sets.size() &&
           std::ranges::all_of(aggregate.expressions,
                               [](const auto& expression) { return IsDecomposable(*expression); });
}

/// Moves the grouping sets to the partial step, which labels each row with its set. The merge step groups by the label.
AggregateSteps ExpandGroupingSets(StageBuilder& builder, AggregateSteps steps) {
    auto& partial = *steps.partial;
    auto& merge = *steps.merge;
    std::swap(partial.grouping_sets, merge.grouping_sets);
    std::swap(partial.grouping_functions, merge.grouping_functions);
    steps.results.resize(steps.results.size() - partial.grouping_functions.size());
    auto& all_groups = partial.grouping_functions.emplace_back(partial.groups.size());
    std::iota(all_groups.begin(), all_groups.end(), 0);
    partial.groupings_index = builder.AllocateTableIndex();
    for (size_t index = 0; index < partial.grouping_functions.size(); ++index) {
        steps.results.push_back(
            AddGroup(merge, MakeColumnReference(duckdb::LogicalTypeId::BIGINT, {partial.groupings_index, index})));
    }
    steps.results.pop_back();
    return steps;
}

/// Unlike `group_count`, which is an upper bound, it relies only on the distinct counts of stored columns.
bool HasKeyWithManyValues(const StageBuilder& builder, LogicalAggregate& aggregate, double group_count) {
    const auto min_count = static_cast<double>(builder.GetOptions().max_gather_rows);
    auto& input = *aggregate.children[0];
    return group_count > min_count && std::ranges::any_of(GetPartitionKeys(aggregate), [&](const auto* key) {
               const auto binding = GetEqualColumn(**key);
               const auto column = binding ? FindLeafColumn(input, *binding) : std::nullopt;
               return column && dynamic_cast<LogicalRemoteScan*>(column->leaf) != nullptr &&
                      EstimateGroupCount(builder, input, MakeExpressionList((*key)->Copy())) > min_count;
           });
}

Fragment ApplyAggregate(StageBuilder& builder, AggregatePointer aggregate, Fragment input) {
    const auto columns = aggregate->GetColumnBindings();
    return ApplyOperator(builder.GetContext(), std::move(aggregate), std::move(input), columns);
}

Fragment ApplySteps(StageBuilder& builder, AggregateSteps steps, Fragment rows, double group_count) {
    const bool groups_by_arguments = steps.partial->groups.size() > steps.merge->groups.size();
    const bool has_same_groups = steps.partial->groups.size() == steps.merge->groups.size();
    const auto max_gather_rows = static_cast<double>(builder.GetOptions().max_gather_rows);
    ExpressionList distinct_arguments;
    if (auto argument = FindCommonDistinctArgument(*steps.merge)) {
        distinct_arguments.push_back(std::move(argument));
    } else if (groups_by_arguments && rows.row_count > max_gather_rows && group_count <= max_gather_rows &&
               steps.partial->grouping_sets.empty()) {
        distinct_arguments = SeparateDistinctArguments(builder, steps);
    }
    const auto merger = MakePartialAggregateMerger(builder, *steps.partial);
    rows = ApplyAggregate(builder, std::move(steps.partial), std::move(rows));
    if (!groups_by_arguments) {
        rows.row_count = group_count;
    }
    const bool is_large = rows.row_count > max_gather_rows;
    if (is_large && !distinct_arguments.empty() && !steps.has_many_groups) {
        // Partitioning by the argument as well balances the tasks even if there is only one group.
        auto keys = GetPartitionKeys(*steps.merge);
        std::ranges::copy(MakeKeyList(distinct_arguments), std::back_inserter(keys));
        rows = builder.ShuffleRows(std::move(rows), keys, merger);
        rows = ApplySteps(builder, SplitAggregate(builder, *steps.merge, IsDecomposableOverDisjointValues),
                          std::move(rows), group_count);
    } else if (is_large && has_same_groups && CanExpandGroupingSets(*steps.merge)) {
        rows = ApplySteps(builder, ExpandGroupingSets(builder, SplitAggregate(builder, *steps.merge, IsDecomposable)),
                          std::move(rows), group_count);
    } else {
        rows = builder.ColocateRows(std::move(rows), GetPartitionKeys(*steps.merge), merger);
        rows = ApplyAggregate(builder, std::move(steps.merge), std::move(rows));
    }
    return ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(rows),
                           std::move(steps.results), steps.result_columns);
}

/// Like ApplySteps, if `steps` has a window. The partial step is expected to yield `count_row_count` rows.
Fragment ApplyCountingSteps(StageBuilder& builder, AggregateSteps steps, Fragment rows, double group_count,
                            double count_row_count) {
    const auto merger = MakePartialAggregateMerger(builder, *steps.partial);
    rows = ApplyAggregate(builder, std::move(steps.partial), std::move(rows));
    rows.row_count = count_row_count;
    rows = ApplyCountWindows(builder, *steps.window, std::move(rows), merger);
    const auto keys = GetPartitionKeys(*steps.merge);
    if (!IsColocated(rows, keys) && ShouldPreaggregate(builder, *steps.merge, /*counts_values=*/false)) {
        rows = ApplySteps(builder, SplitAggregate(builder, *steps.merge, IsDecomposable), std::move(rows), group_count);
    } else {
        rows = builder.ColocateRows(std::move(rows), keys);
        rows = ApplyAggregate(builder, std::move(steps.merge), std::move(rows));
    }
    return ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(rows),
                           std::move(steps.results), steps.result_columns);
}

}  // namespace

Fragment DistributeAggregate(StageBuilder& builder, OperatorPointer node, const BindingList& required) {
    auto& aggregate = node->Cast<LogicalAggregate>();
    const auto summary_size = EstimateSummarySize(builder, aggregate);
    auto plan = TryPushAggregateBelowJoin(builder, aggregate);
    if (!plan && !summary_size) {
        plan = TrySeparateAggregates(builder, aggregate);
    }
    if (plan) {
        const auto columns = plan->GetColumnBindings();
        auto rows = DistributeOperator(builder, std::move(plan), columns);
        auto references = rows.MakeReferences();
        return SelectColumns(ProjectFragment(builder.GetContext(), builder.AllocateTableIndex(), std::move(rows),
                                             std::move(references), node->GetColumnBindings()),
                             required);
    }
    const double group_count = EstimateRowCount(builder, *node);
    const bool has_many_groups = HasKeyWithManyValues(builder, aggregate, group_count);
    const auto count_row_count = summary_size ? std::nullopt : EstimateValueCountRows(builder, aggregate);
    const bool preaggregates = summary_size || ShouldPreaggregate(builder, aggregate, count_row_count.has_value());
    auto input = DistributeChild(builder, *node, 0, required);
    const auto keys = GetPartitionKeys(aggregate);
    if (IsColocated(input, keys) || !preaggregates) {
        input = builder.ColocateRows(std::move(input), keys);
        return ApplyOperator(builder.GetContext(), std::move(node), std::move(input), required);
    }
    auto steps = SplitAggregate(builder, aggregate, IsDecomposable, summary_size.has_value());
    steps.has_many_groups = has_many_groups;
    if (count_row_count) {
        return SelectColumns(
            ApplyCountingSteps(builder, std::move(steps), std::move(input), group_count, *count_row_count), required);
    }
    return SelectColumns(ApplySteps(builder, std::move(steps), std::move(input), summary_size.value_or(group_count)),
                         required);
}

}  // namespace splitplan::staging
