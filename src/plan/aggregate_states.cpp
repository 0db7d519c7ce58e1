#include "plan/aggregate_states.hpp"

#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <algorithm>
#include <ranges>
#include <set>

#include "plan/determinism.hpp"

namespace splitplan {
namespace {

using duckdb::AggregateFunction;
using duckdb::AggregateInputData;
using duckdb::idx_t;
using duckdb::LogicalTypeId;
using duckdb::Vector;

struct StateBindData final : duckdb::FunctionData {
    explicit StateBindData(AggregateFunction function) : function(std::move(function)) {}

    [[nodiscard]] duckdb::unique_ptr<FunctionData> Copy() const override {
        return duckdb::make_uniq<StateBindData>(function);
    }
    [[nodiscard]] bool Equals(const FunctionData& other) const override {
        return function == other.Cast<StateBindData>().function;
    }

    AggregateFunction function;
};

const AggregateFunction& GetFunction(const AggregateInputData& data) {
    return data.bind_data->Cast<StateBindData>().function;
}

void WriteStates(Vector& states, AggregateInputData& data, Vector& result, idx_t count, idx_t offset) {
    const idx_t byte_count = GetFunction(data).state_size(GetFunction(data));
    for (idx_t index = 0; index < count; ++index) {
        const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
        duckdb::FlatVector::GetData<duckdb::string_t>(result)[offset + index] = duckdb::StringVector::AddStringOrBlob(
            result, duckdb::char_ptr_cast(duckdb::FlatVector::GetData<uint8_t*>(states)[is_constant ? 0 : index]),
            byte_count);
    }
}

void MergeStates(Vector* arguments, AggregateInputData& data, idx_t /*argument_count*/, Vector& states, idx_t count) {
    const AggregateFunction& function = GetFunction(data);
    const idx_t byte_count = function.state_size(function);
    std::vector<uint8_t> aligned_states(count * duckdb::AlignValue(byte_count));
    Vector sources(LogicalTypeId::POINTER);
    arguments[0].Flatten(count);
    for (idx_t index = 0; index < count; ++index) {
        const auto& bytes = duckdb::FlatVector::GetData<duckdb::string_t>(arguments[0])[index];
        if (duckdb::FlatVector::IsNull(arguments[0], index) || bytes.GetSize() != byte_count) {
            throw duckdb::InvalidInputException("a state of %s must have %d bytes", function.name, byte_count);
        }
        uint8_t* source = &aligned_states[index * duckdb::AlignValue(byte_count)];
        std::memcpy(source, bytes.GetData(), byte_count);
        duckdb::FlatVector::GetData<uint8_t*>(sources)[index] = source;
    }
    Vector targets(states);
    targets.Flatten(count);
    AggregateInputData unbound_data(nullptr, data.allocator);
    function.combine(sources, targets, unbound_data, count);
}

void FinalizeStates(Vector& states, AggregateInputData& data, Vector& result, idx_t count, idx_t offset) {
    AggregateInputData unbound_data(nullptr, data.allocator);
    GetFunction(data).finalize(states, unbound_data, result, count, offset);
}

duckdb::unique_ptr<duckdb::FunctionData> BindStateFunction(duckdb::ClientContext& context, AggregateFunction& wrapper,
                                                           ExpressionList& arguments) {
    const bool is_merge = wrapper.name == kMergeStatesName;
    ExpressionList values;
    for (size_t index = is_merge ? 1 : 0; index + 1 < arguments.size(); ++index) {
        values.push_back(MakeConstant(duckdb::Value(arguments[index]->return_type)));
    }
    const std::string name = arguments.back()->Cast<duckdb::BoundConstantExpression>().value.ToString();
    AggregateFunction function = BindAggregateCall(context, name, std::move(values))->function;
    wrapper.arguments.resize(arguments.size());  // The binder drops further arguments.
    std::ranges::transform(arguments, wrapper.arguments.begin(), &duckdb::Expression::return_type);
    wrapper.state_size = function.state_size;
    wrapper.initialize = function.initialize;
    wrapper.combine = function.combine;
    wrapper.update = is_merge ? MergeStates : function.update;
    wrapper.simple_update = is_merge ? nullptr : function.simple_update;
    wrapper.finalize = is_merge ? FinalizeStates : WriteStates;
    wrapper.return_type = is_merge ? function.return_type : LogicalTypeId::BLOB;
    return duckdb::make_uniq<StateBindData>(std::move(function));
}

}  // namespace

bool HasPortableState(const duckdb::Expression& expression) {
    static const std::set<std::string_view> kNames = {
        "approx_count_distinct", "avg",  "corr", "covar_pop", "covar_samp", "favg", "fsum", "kahan_sum", "kurtosis",
        "kurtosis_pop",          "mean", "sem",  "skewness",  "sumkahan"};
    const auto& call = expression.Cast<duckdb::BoundAggregateExpression>();
    return (kNames.contains(call.function.name) || call.function.name.starts_with("regr_")) && !call.bind_info &&
           !call.IsDistinct() && !call.order_bys && !IsVolatile(call);
}

void RegisterStateFunctions(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan");
    for (const char* name : {kCollectStateName, kMergeStatesName}) {
        AggregateFunction function(name, {LogicalTypeId::ANY}, LogicalTypeId::ANY, nullptr, nullptr, nullptr, nullptr,
                                   nullptr, duckdb::FunctionNullHandling::SPECIAL_HANDLING, nullptr, BindStateFunction);
        function.varargs = LogicalTypeId::ANY;
        loader.RegisterFunction(function);
    }
}

}  // namespace splitplan
