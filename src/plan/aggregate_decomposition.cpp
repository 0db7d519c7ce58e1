#include "plan/aggregate_decomposition.hpp"

#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_conjunction_expression.hpp>
#include <duckdb/planner/expression/bound_operator_expression.hpp>

#include <string_view>
#include <unordered_map>

#include "base/error.hpp"
#include "plan/aggregate_finalizers.hpp"
#include "plan/aggregate_states.hpp"
#include "plan/determinism.hpp"
#include "plan/moments.hpp"
#include "plan/quantile_digests.hpp"
#include "plan/value_summaries.hpp"

namespace splitplan {
namespace {

using duckdb::BoundCastExpression;
using duckdb::ExpressionType;
using duckdb::LogicalTypeId;
using duckdb::Value;

enum class MergeRule : uint8_t {
    kNone,
    kSameFunction,
    kSum,
    kCount,
    kAverage,
    kFirst,
    kArgMin,
    kArgMax,
    kMoments,
    kVariance,
    kList
};

MergeRule GetMergeRule(const duckdb::BoundAggregateExpression& aggregate) {
    using enum MergeRule;
    static const std::unordered_map<std::string_view, MergeRule> kRules = {{"min", kSameFunction},
                                                                           {"max", kSameFunction},
                                                                           {"bool_and", kSameFunction},
                                                                           {"bool_or", kSameFunction},
                                                                           {"bit_and", kSameFunction},
                                                                           {"bit_or", kSameFunction},
                                                                           {"bit_xor", kSameFunction},
                                                                           {"any_value", kSameFunction},
                                                                           {"sum", kSum},
                                                                           {"sum_no_overflow", kSum},
                                                                           {"count_if", kSum},
                                                                           {"countif", kSum},
                                                                           {"count", kCount},
                                                                           {"count_star", kCount},
                                                                           {"avg", kAverage},
                                                                           {"mean", kAverage},
                                                                           {"first", kFirst},
                                                                           {"arbitrary", kFirst},
                                                                           {"last", kFirst},
                                                                           {"arg_min", kArgMin},
                                                                           {"argmin", kArgMin},
                                                                           {"min_by", kArgMin},
                                                                           {"arg_min_null", kArgMin},
                                                                           {"arg_max", kArgMax},
                                                                           {"argmax", kArgMax},
                                                                           {"max_by", kArgMax},
                                                                           {"arg_max_null", kArgMax},
                                                                           {"list", kList},
                                                                           {kMergeDigestsName, kSameFunction},
                                                                           {kCollectMomentsName, kMoments},
                                                                           {kMergeMomentsName, kSameFunction},
                                                                           {"var_pop", kVariance},
                                                                           {"var_samp", kVariance},
                                                                           {"variance", kVariance},
                                                                           {"stddev", kVariance},
                                                                           {"stddev_pop", kVariance},
                                                                           {"stddev_samp", kVariance}};
    if (FindSummaryFunctions(aggregate.function.name) != nullptr && !IsPartialSummary(aggregate)) {
        return kSameFunction;
    }
    const auto entry = kRules.find(aggregate.function.name);
    if (entry == kRules.end() || aggregate.order_bys || IsVolatile(aggregate)) {
        return kNone;
    }
    const auto& arguments = aggregate.children;
    if (entry->second == kArgMin || entry->second == kArgMax) {
        // Strings are excluded because min and arg_min apply collations differently.
        const bool is_supported = arguments.size() == 2 && !aggregate.IsDistinct() &&
                                  arguments[1]->return_type.id() != LogicalTypeId::VARCHAR &&
                                  !arguments[1]->return_type.IsNested();
        return is_supported ? entry->second : kNone;
    }
    const bool is_temporal_average = entry->second == kAverage && aggregate.return_type.id() != LogicalTypeId::DOUBLE;
    return arguments.size() > 1 || is_temporal_average ? kNone : entry->second;
}

ExpressionPointer MakeIsPositive(ExpressionPointer number) {
    auto zero = MakeConstant(Value::Numeric(number->return_type, 0));
    return MakeComparison(ExpressionType::COMPARE_GREATERTHAN, std::move(number), std::move(zero));
}

}  // namespace

bool IsDecomposable(const duckdb::Expression& expression) {
    if (!IsDecomposableOverDisjointValues(expression)) {
        return false;
    }
    // Partial lists are as large as their input, unless they have DISTINCT.
    const auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
    return !aggregate.IsDistinct() && GetMergeRule(aggregate) != MergeRule::kList;
}

bool IsDecomposableOverDisjointValues(const duckdb::Expression& expression) {
    return expression.GetExpressionClass() == duckdb::ExpressionClass::BOUND_AGGREGATE &&
           GetMergeRule(expression.Cast<duckdb::BoundAggregateExpression>()) != MergeRule::kNone;
}

std::string GetMergeFunctionName(const duckdb::Expression& expression) {
    const auto& aggregate = expression.Cast<duckdb::BoundAggregateExpression>();
    if (const auto* functions = FindSummaryFunctions(aggregate.function.name)) {
        return functions->merge_name;
    }
    if (aggregate.function.name == kCollectDigestName) {
        return kMergeDigestsName;
    }
    const MergeRule rule = GetMergeRule(aggregate);
    if (rule == MergeRule::kSum || rule == MergeRule::kCount) {
        return "sum";
    }
    if (rule == MergeRule::kMoments) {
        return kMergeMomentsName;
    }
    return rule == MergeRule::kSameFunction ? aggregate.function.name : "";
}

ExpressionPointer AggregateDecomposer::DecomposeAggregate(const duckdb::Expression& expression) {
    return BoundCastExpression::AddCastToType(context_, BuildResult(expression.Cast<Aggregate>()),
                                              expression.return_type);
}

ExpressionPointer AggregateDecomposer::SummarizeAggregate(const duckdb::Expression& expression) {
    const auto copy = expression.Copy();
    auto& source = copy->Cast<Aggregate>();
    const SummaryFunctions& functions = *FindSummaryFunctions(source);
    source.aggr_type = duckdb::AggregateType::NON_DISTINCT;
    auto argument = BoundCastExpression::AddCastToType(context_, std::move(source.children[0]), LogicalTypeId::BIGINT);
    auto partial = AddPartial(source, functions.summarize_name, MakeExpressionList(std::move(argument)));
    auto summary = AddMerge(functions.merge_name, MakeExpressionList(std::move(partial)));
    auto arguments = MakeExpressionList(std::move(summary));
    if (const auto fraction = FindQuantileFraction(source)) {
        arguments.push_back(MakeConstant(Value::DOUBLE(*fraction)));
    }
    return BindScalarCall(context_, functions.finalize_name, std::move(arguments));
}

ExpressionPointer AggregateDecomposer::MergeAggregateStates(const duckdb::Expression& expression) {
    const auto& source = expression.Cast<Aggregate>();
    auto arguments = CopyExpressions(source.children);
    arguments.push_back(MakeConstant(source.function.name));
    auto merge_arguments = MakeExpressionList(AddPartial(source, kCollectStateName, std::move(arguments)));
    for (const auto& argument : source.children) {
        merge_arguments.push_back(MakeConstant(Value(argument->return_type)));
    }
    merge_arguments.push_back(MakeConstant(source.function.name));
    return AddMerge(kMergeStatesName, std::move(merge_arguments));
}

ExpressionPointer AggregateDecomposer::MergeDigests(const duckdb::Expression& expression) {
    const auto& source = expression.Cast<Aggregate>();
    const auto digest = AddMerge(kMergeDigestsName, MakeExpressionList(AddPartial(source, kCollectDigestName)));
    ExpressionList quantiles;
    for (const double fraction : ReadApproximateFractions(source)) {
        quantiles.push_back(BindScalarCall(context_, kFinalizeDigestName,
                                           MakeExpressionList(digest->Copy(), MakeConstant(Value::DOUBLE(fraction)),
                                                              MakeConstant(Value(source.children[0]->return_type)))));
    }
    auto result = source.return_type.id() == LogicalTypeId::LIST
                      ? MakeValueOrNull(MakeIsNotNull(digest->Copy()),
                                        BindScalarCall(context_, "list_value", std::move(quantiles)))
                      : std::move(quantiles[0]);
    return BoundCastExpression::AddCastToType(context_, std::move(result), source.return_type);
}

ExpressionPointer AggregateDecomposer::BuildResult(const Aggregate& source) {
    const auto& name = source.function.name;
    switch (GetMergeRule(source)) {
        case MergeRule::kSameFunction:
            return AddMerge(name, MakeExpressionList(AddPartial(source, name)));
        case MergeRule::kSum:
            return SumPartials(source, "sum");
        case MergeRule::kCount:
            return DecomposeCount(source);
        case MergeRule::kAverage:
            return DecomposeAverage(source);
        case MergeRule::kFirst:
            return DecomposeFirst(source);
        case MergeRule::kArgMin:
            return DecomposeArgumentOfExtremum(source, "min");
        case MergeRule::kArgMax:
            return DecomposeArgumentOfExtremum(source, "max");
        case MergeRule::kMoments:
            return MergeMoments(source);
        case MergeRule::kVariance:
            return DecomposeVariance(source);
        case MergeRule::kList:
            return DecomposeList(source);
        case MergeRule::kNone:
            break;
    }
    throw Error(ErrorCode::kInternal, "the aggregate {} is not decomposable", name);
}

ExpressionPointer AggregateDecomposer::AddPartial(const Aggregate& source, const std::string& name,
                                                  ExpressionList arguments, ExpressionPointer condition) {
    auto partial = BindAggregateCall(context_, name, std::move(arguments));
    partial->aggr_type = source.aggr_type;
    if (source.filter && condition) {
        partial->filter = duckdb::make_uniq<duckdb::BoundConjunctionExpression>(
            ExpressionType::CONJUNCTION_AND, source.filter->Copy(), std::move(condition));
    } else {
        partial->filter = source.filter ? source.filter->Copy() : std::move(condition);
    }
    return AddOutputColumn(partial_aggregates, partial_index_, std::move(partial));
}

ExpressionPointer AggregateDecomposer::AddPartial(const Aggregate& source, const std::string& name) {
    return AddPartial(source, name, CopyExpressions(source.children));
}

ExpressionPointer AggregateDecomposer::AddMerge(const std::string& name, ExpressionList arguments,
                                                ExpressionPointer filter) {
    auto merge = BindAggregateCall(context_, name, std::move(arguments));
    merge->filter = std::move(filter);
    return AddOutputColumn(merge_aggregates, merge_index_, std::move(merge));
}

ExpressionPointer AggregateDecomposer::SumPartials(const Aggregate& source, const std::string& partial_name) {
    return AddMerge("sum", MakeExpressionList(AddPartial(source, partial_name)));
}

ExpressionPointer AggregateDecomposer::DecomposeCount(const Aggregate& source) {
    auto total = SumPartials(source, source.children.empty() ? "count_star" : "count");
    return MakeCoalesce(
        MakeExpressionList(BoundCastExpression::AddCastToType(context_, std::move(total), LogicalTypeId::BIGINT),
                           MakeConstant(Value::BIGINT(0))));
}

ExpressionPointer MakeAverage(duckdb::ClientContext& context, const duckdb::LogicalType& argument_type,
                              ExpressionPointer sum, ExpressionPointer count) {
    auto arguments = MakeExpressionList(std::move(sum), std::move(count));
    if (argument_type.InternalType() == duckdb::PhysicalType::DOUBLE) {
        return BindScalarCall(context, "/", std::move(arguments));
    }
    arguments.push_back(MakeConstant(Value::BOOLEAN(argument_type.InternalType() != duckdb::PhysicalType::INT16)));
    return BindScalarCall(context, kFinalizeAverageName, std::move(arguments));
}

ExpressionPointer AggregateDecomposer::DecomposeAverage(const Aggregate& source) {
    auto sum = SumPartials(source, "sum");
    return MakeAverage(context_, source.children[0]->return_type, std::move(sum), DecomposeCount(source));
}

ExpressionPointer AggregateDecomposer::DecomposeFirst(const Aggregate& source) {
    // first and last do not skip NULL, so the NULL of an empty subset must not reach the merge.
    auto has_rows = MakeIsPositive(AddPartial(source, "count_star", {}));
    const auto& name = source.function.name;
    return AddMerge(name, MakeExpressionList(AddPartial(source, name)), std::move(has_rows));
}

ExpressionPointer AggregateDecomposer::DecomposeArgumentOfExtremum(const Aggregate& source,
                                                                   const std::string& extremum_name) {
    const auto& name = source.function.name;
    auto is_candidate = name.ends_with("_null") ? nullptr : MakeIsNotNull(source.children[0]->Copy());
    auto arguments = MakeExpressionList(AddPartial(source, name));
    arguments.push_back(
        AddPartial(source, extremum_name, MakeExpressionList(source.children[1]->Copy()), std::move(is_candidate)));
    return AddMerge(name, std::move(arguments));
}

ExpressionPointer AggregateDecomposer::DecomposeList(const Aggregate& source) {
    auto has_rows = MakeIsNotNull(AddPartial(source, "list"));
    auto lists = AddMerge("list", MakeExpressionList(AddPartial(source, "list")), std::move(has_rows));
    return BindScalarCall(context_, "flatten", MakeExpressionList(std::move(lists)));
}

ExpressionPointer AggregateDecomposer::MergeMoments(const Aggregate& source) {
    return AddMerge(kMergeMomentsName, MakeExpressionList(AddPartial(source, kCollectMomentsName)));
}

ExpressionPointer AggregateDecomposer::DecomposeVariance(const Aggregate& source) {
    const auto& name = source.function.name;
    auto is_sample = MakeConstant(Value::BOOLEAN(!name.ends_with("_pop")));
    auto variance =
        BindScalarCall(context_, kFinalizeVarianceName, MakeExpressionList(MergeMoments(source), std::move(is_sample)));
    return name.starts_with("stddev") ? BindScalarCall(context_, "sqrt", MakeExpressionList(std::move(variance)))
                                      : std::move(variance);
}

}  // namespace splitplan
