#include "worker/operators/aggregate_fusion.hpp"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/function/function_binder.hpp>
#include <duckdb/planner/expression/bound_aggregate_expression.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>

#include "plan/determinism.hpp"
#include "plan/moments.hpp"
#include "plan/plan_builder.hpp"
#include "plan/value_summaries.hpp"
#include "worker/operators/dense_aggregate.hpp"

namespace splitplan {
namespace {

using duckdb::BoundAggregateExpression;
using duckdb::LogicalType;

/// The table index of the pre-aggregation's output. Only the rewritten aggregate refers to it.
constexpr duckdb::idx_t kPartialTableIndex = duckdb::DConstants::INVALID_INDEX - 1;

/// Adds partial counts. Unlike `sum`, it returns a BIGINT, and 0 for no rows.
struct MergeCountsOperation {
    template <typename State>
    static void Initialize(State& state) {
        state = 0;
    }
    template <typename Input, typename State, typename Self>
    static void Operation(State& state, const Input& count, duckdb::AggregateUnaryInput& /*input*/) {
        state += count;
    }
    template <typename Input, typename State, typename Self>
    static void ConstantOperation(State& state, const Input& count, duckdb::AggregateUnaryInput& /*input*/,
                                  duckdb::idx_t row_count) {
        state += count * static_cast<int64_t>(row_count);
    }
    template <typename State, typename Self>
    static void Combine(const State& source, State& target, duckdb::AggregateInputData& /*input*/) {
        target += source;
    }
    template <typename Result, typename State>
    static void Finalize(State& state, Result& result, duckdb::AggregateFinalizeData& /*input*/) {
        result = state;
    }
    static bool IgnoreNull() { return true; }
};

std::string GetCanonicalName(const BoundAggregateExpression& call) {
    static const std::map<std::string, std::string> kEquivalentNames = {
        {"count_if", "sum"}, {"countif", "sum"}, {"bool_and", "min"}, {"bool_or", "max"}};
    const auto entry = kEquivalentNames.find(call.function.name);
    return entry == kEquivalentNames.end() ? call.function.name : entry->second;
}

std::optional<AccumulatorKind> FindAccumulatorKind(const BoundAggregateExpression& call) {
    const std::string name = GetCanonicalName(call);
    if (call.IsDistinct() || call.order_bys || IsVolatile(call) || call.children.size() > 1) {
        return std::nullopt;
    }
    if (name == "count" || name == "count_star") {
        return AccumulatorKind::kCount;
    }
    if (call.children.empty()) {
        return std::nullopt;
    }
    const LogicalType& type = call.children[0]->return_type;
    if (IsPartialSummary(call) || (name == kCollectMomentsName && IsWordType(type))) {
        return AccumulatorKind::kList;
    }
    if (name == "sum" && type.id() == duckdb::LogicalTypeId::DOUBLE) {
        return AccumulatorKind::kDoubleSum;
    }
    if (name == "sum" && call.return_type.InternalType() == duckdb::PhysicalType::INT128) {
        return AccumulatorKind::kIntegerSum;
    }
    if ((name == "min" || name == "max") && IsIntegerOrdered(type)) {
        return name == "min" ? AccumulatorKind::kMinimum : AccumulatorKind::kMaximum;
    }
    return std::nullopt;
}

/// Such a call needs only one row for each combination of its arguments, so they can be further group keys.
bool IgnoresDuplicates(const BoundAggregateExpression& call) {
    constexpr std::array kNames{"min", "max", "any_value"};
    return !call.order_bys && !IsVolatile(call) &&
           (call.IsDistinct() || std::ranges::count(kNames, call.function.name) > 0);
}

LogicalType GetPartialType(const BoundAggregateExpression& call, AccumulatorKind kind) {
    if (kind == AccumulatorKind::kList && call.function.name == kCollectMomentsName) {
        return LogicalType::LIST(LogicalType::DOUBLE);
    }
    if (kind != AccumulatorKind::kIntegerSum || !IsWordType(call.children[0]->return_type)) {
        return call.return_type;
    }
    // A partial sum can have 19 digits. Its only reader is `sum`, which does not check the width of its argument.
    return call.return_type.id() == duckdb::LogicalTypeId::DECIMAL
               ? LogicalType::DECIMAL(18, duckdb::DecimalType::GetScale(call.return_type))
               : LogicalType::BIGINT;
}

duckdb::unique_ptr<duckdb::Expression> BindMerge(duckdb::ClientContext& context, const BoundAggregateExpression& call,
                                                 AccumulatorKind kind, ExpressionList partials) {
    duckdb::vector<LogicalType> types;
    std::ranges::transform(partials, std::back_inserter(types), &duckdb::Expression::return_type);
    const auto function =
        kind == AccumulatorKind::kCount
            ? duckdb::AggregateFunction::UnaryAggregate<int64_t, int64_t, int64_t, MergeCountsOperation>(
                  LogicalType::BIGINT, LogicalType::BIGINT)
            : duckdb::Catalog::GetSystemCatalog(context)
                  .GetEntry<duckdb::AggregateFunctionCatalogEntry>(context, DEFAULT_SCHEMA, GetCanonicalName(call))
                  .functions.GetFunctionByArguments(context, types);
    return duckdb::FunctionBinder(context).BindAggregateFunction(function, std::move(partials));
}

}  // namespace

std::optional<duckdb::vector<duckdb::ColumnBinding>> TryFuseAggregate(ScanPipeline& pipeline,
                                                                      duckdb::LogicalAggregate& aggregate) {
    std::vector<AccumulatorDefinition> definitions;
    for (const auto& expression : aggregate.expressions) {
        const auto& call = expression->Cast<BoundAggregateExpression>();
        if (!FindAccumulatorKind(call) && !IgnoresDuplicates(call)) {
            return std::nullopt;
        }
    }
    if (HasVolatileExpression(aggregate.groups)) {
        return std::nullopt;
    }

    ScanBatch& batch = pipeline.GetBatch();
    duckdb::vector<duckdb::ColumnBinding> bindings;
    const auto add_output = [&](Slot slot) {
        bindings.emplace_back(kPartialTableIndex, bindings.size());
        pipeline.BindColumn(bindings.back(), slot);
        return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(batch.GetType(slot), bindings.back());
    };
    std::vector<Slot> group_slots;
    const auto add_group = [&](duckdb::unique_ptr<duckdb::Expression>& key) {
        key = add_output(group_slots.emplace_back(pipeline.AddExpression(*key)));
    };
    std::ranges::for_each(aggregate.groups, add_group);
    for (auto& expression : aggregate.expressions) {
        const auto& call = expression->Cast<BoundAggregateExpression>();
        const auto kind = FindAccumulatorKind(call);
        if (!kind) {
            duckdb::ExpressionIterator::EnumerateChildren(*expression, add_group);
            continue;
        }
        AccumulatorDefinition& definition = definitions.emplace_back(*kind);
        if (!call.children.empty()) {
            definition.argument_slot = pipeline.AddExpression(*call.children[0]);
        }
        if (call.filter) {
            definition.filter_slot = pipeline.AddExpression(*call.filter);
        }
        definition.output_slot = batch.AddColumn(GetPartialType(call, definition.kind));
        ExpressionList partials = MakeExpressionList(add_output(definition.output_slot));
        if (IsPartialSummary(call)) {
            definition.summary_slot = batch.AddColumn(call.return_type);
            partials.push_back(add_output(*definition.summary_slot));
            if (pipeline.GetTask().options.use_summary_arrays) {
                definition.summary_kind = FindSummaryFunctions(call.function.name)->kind;
            }
        }
        expression = BindMerge(pipeline.GetContext(), call, definition.kind, std::move(partials));
    }
    AddDenseAggregate(pipeline, group_slots, definitions);
    return bindings;
}

}  // namespace splitplan
