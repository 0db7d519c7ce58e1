#include "planner/moments.hpp"

#include <core_functions/aggregate/algebraic/stddev.hpp>
#include <duckdb/function/scalar_function.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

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
    loader.RegisterFunction(MakeAggregate<double, CollectMomentsOperation>(kCollectMomentsName, LogicalTypeId::DOUBLE));
    loader.RegisterFunction(MakeAggregate<string_t, MergeMomentsOperation>(kMergeMomentsName, LogicalTypeId::BLOB));
    loader.RegisterFunction(duckdb::ScalarFunction(kFinalizeVarianceName, {LogicalTypeId::BLOB, LogicalTypeId::BOOLEAN},
                                                   LogicalTypeId::DOUBLE, FinalizeVariance));
}

}  // namespace splitplan
