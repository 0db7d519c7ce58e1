#include "plan/moments.hpp"

#include <core_functions/aggregate/algebraic/stddev.hpp>
#include <duckdb/function/function_set.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <span>

namespace splitplan {
namespace {

using duckdb::LogicalTypeId;
using duckdb::StddevState;
using duckdb::string_t;

StddevState DecodeState(string_t bytes) {
    if (bytes.GetSize() != sizeof(StddevState)) {
        throw duckdb::InvalidInputException("the state of a variance cannot have %d bytes", bytes.GetSize());
    }
    return duckdb::Load<StddevState>(duckdb::const_data_ptr_cast(bytes.GetData()));
}

struct CollectMomentsOperation : duckdb::STDDevBaseOperation {
    template <typename Result, typename State>
    static void Finalize(State& state, Result& result, duckdb::AggregateFinalizeData& data) {
        if (state.count == 0) {
            data.ReturnNull();
        } else {
            result =
                duckdb::StringVector::AddStringOrBlob(data.result, duckdb::const_char_ptr_cast(&state), sizeof(state));
        }
    }
};

struct MergeMomentsOperation : CollectMomentsOperation {
    template <typename Input, typename State, typename Self>
    static void Operation(State& state, const Input& bytes, duckdb::AggregateUnaryInput& data) {
        Combine<State, Self>(DecodeState(bytes), state, data.input);
    }

    template <typename Input, typename State, typename Self>
    static void ConstantOperation(State& state, const Input& bytes, duckdb::AggregateUnaryInput& data,
                                  duckdb::idx_t row_count) {
        for (duckdb::idx_t row = 0; row < row_count; ++row) {
            Operation<Input, State, Self>(state, bytes, data);
        }
    }
};

/// Takes two passes instead of a division per value. Equal values have a variance of exactly 0.
StddevState ComputeMoments(std::span<const double> values) {
    double offset_sum = 0;
    for (const double value : values) {
        offset_sum += value - values[0];
    }
    const double mean_offset = offset_sum / static_cast<double>(values.size());
    double square_sum = 0;
    for (const double value : values) {
        const double deviation = value - values[0] - mean_offset;
        square_sum += deviation * deviation;
    }
    return {.count = values.size(), .mean = values[0] + mean_offset, .dsquared = square_sum};
}

void CollectListElements(duckdb::Vector* arguments, duckdb::AggregateInputData& data, duckdb::idx_t /*argument_count*/,
                         duckdb::Vector& states, duckdb::idx_t row_count) {
    duckdb::Vector& lists = arguments[0];
    lists.Flatten(row_count);
    duckdb::Vector& elements = duckdb::ListVector::GetEntry(lists);
    elements.Flatten(duckdb::ListVector::GetListSize(lists));
    const auto* values = duckdb::FlatVector::GetData<double>(elements);
    const auto& validity = duckdb::FlatVector::Validity(elements);
    duckdb::Vector flat_states(states);
    flat_states.Flatten(row_count);
    for (duckdb::idx_t row = 0; row < row_count; ++row) {
        if (duckdb::FlatVector::IsNull(lists, row)) {
            continue;
        }
        const duckdb::list_entry_t list = duckdb::ListVector::GetData(lists)[row];
        StddevState& target = *duckdb::FlatVector::GetData<StddevState*>(flat_states)[row];
        constexpr size_t kMinTwoPassLength = 256;
        if (list.length >= kMinTwoPassLength && validity.AllValid()) {
            CollectMomentsOperation::Combine<StddevState, CollectMomentsOperation>(
                ComputeMoments({values + list.offset, list.length}), target, data);
            continue;
        }
        StddevState state = target;
        for (duckdb::idx_t index = list.offset; index < list.offset + list.length; ++index) {
            if (validity.RowIsValid(index)) {
                CollectMomentsOperation::Execute(state, values[index]);
            }
        }
        target = state;
    }
}

void FinalizeVariance(duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
    duckdb::BinaryExecutor::ExecuteWithNulls<string_t, bool, double>(
        arguments.data[0], arguments.data[1], result, arguments.size(),
        [](string_t bytes, bool is_sample, duckdb::ValidityMask& validity, duckdb::idx_t row) {
            const StddevState state = DecodeState(bytes);
            if (state.count <= 1) {
                validity.Set(row, !is_sample);
                return 0.0;
            }
            const double variance = state.dsquared / static_cast<double>(state.count - (is_sample ? 1 : 0));
            if (!std::isfinite(variance)) {
                throw duckdb::OutOfRangeException("a variance is out of range; exclude NaN and infinite values");
            }
            return variance;
        });
}

template <typename Input, typename Operation>
duckdb::AggregateFunction MakeAggregate(const char* name, const duckdb::LogicalType& argument_type) {
    auto function = duckdb::AggregateFunction::UnaryAggregate<StddevState, Input, string_t, Operation>(
        argument_type, LogicalTypeId::BLOB);
    function.name = name;
    return function;
}

}  // namespace

void RegisterMomentFunctions(duckdb::DatabaseInstance& database) {
    duckdb::ExtensionLoader loader(database, "splitplan");
    auto collect = MakeAggregate<double, CollectMomentsOperation>(kCollectMomentsName, LogicalTypeId::DOUBLE);
    duckdb::AggregateFunctionSet overloads(kCollectMomentsName);
    overloads.AddFunction(collect);
    collect.arguments = {duckdb::LogicalType::LIST(LogicalTypeId::DOUBLE)};
    collect.update = CollectListElements;
    collect.simple_update = nullptr;
    overloads.AddFunction(collect);
    loader.RegisterFunction(overloads);
    loader.RegisterFunction(MakeAggregate<string_t, MergeMomentsOperation>(kMergeMomentsName, LogicalTypeId::BLOB));
    loader.RegisterFunction(duckdb::ScalarFunction(kFinalizeVarianceName, {LogicalTypeId::BLOB, LogicalTypeId::BOOLEAN},
                                                   LogicalTypeId::DOUBLE, FinalizeVariance));
}

}  // namespace splitplan
