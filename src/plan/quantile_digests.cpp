#include "plan/quantile_digests.hpp"

#include <duckdb/common/operator/cast_operators.hpp>
#include <duckdb/common/serializer/binary_deserializer.hpp>
#include <duckdb/common/serializer/binary_serializer.hpp>
#include <duckdb/common/serializer/memory_stream.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <t_digest.hpp>

#include <cmath>

#include "plan/determinism.hpp"

namespace splitplan {
namespace {

using duckdb_tdigest::Centroid;
using Centroids = std::vector<Centroid>;

/// Unlike a TDigest, which reserves 16 KB, a state takes memory in proportion to its values.
struct DigestState {
    Centroids* centroids;
};

/// Requires at least one centroid.
duckdb_tdigest::TDigest BuildDigest(Centroids centroids) {
    constexpr double kCompression = 100;  // That of approx_quantile.
    duckdb_tdigest::TDigest digest({}, std::move(centroids), kCompression, /*unmergedSize=*/1, /*mergedSize=*/0);
    digest.compress();
    return digest;
}

Centroids DecodeCentroids(duckdb::string_t bytes) {
    if (bytes.GetSize() == 0 || bytes.GetSize() % sizeof(Centroid) != 0) {
        throw duckdb::InvalidInputException("a digest cannot have %d bytes", bytes.GetSize());
    }
    Centroids centroids(bytes.GetSize() / sizeof(Centroid));
    std::memcpy(centroids.data(), bytes.GetData(), bytes.GetSize());
    return centroids;
}

void AddCentroids(std::span<const Centroid> centroids, DigestState& state) {
    constexpr size_t kMaxCentroidCount = 1000;
    if (state.centroids == nullptr) {
        state.centroids = new Centroids();
    }
    state.centroids->insert(state.centroids->end(), centroids.begin(), centroids.end());
    if (state.centroids->size() >= kMaxCentroidCount) {
        const duckdb_tdigest::TDigest digest = BuildDigest(*state.centroids);
        state.centroids->assign(digest.processed().begin(), digest.processed().end());
    }
}

struct DigestOperation {
    template <typename State>
    static void Initialize(State& state) {
        state.centroids = nullptr;
    }
    template <typename Input, typename State, typename Self>
    static void Operation(State& state, const Input& input, duckdb::AggregateUnaryInput& /*data*/) {
        if constexpr (std::is_same_v<Input, duckdb::string_t>) {
            AddCentroids(DecodeCentroids(input), state);
        } else if (const auto value = duckdb::Cast::Operation<Input, double>(input); std::isfinite(value)) {
            AddCentroids(std::array{Centroid(value, 1)}, state);
        }
    }
    template <typename Input, typename State, typename Self>
    static void ConstantOperation(State& state, const Input& input, duckdb::AggregateUnaryInput& data,
                                  duckdb::idx_t row_count) {
        for (duckdb::idx_t row = 0; row < row_count; ++row) {
            Operation<Input, State, Self>(state, input, data);
        }
    }
    template <typename State, typename Self>
    static void Combine(const State& source, State& target, duckdb::AggregateInputData& /*data*/) {
        if (source.centroids != nullptr) {
            AddCentroids(*source.centroids, target);
        }
    }
    template <typename Result, typename State>
    static void Finalize(State& state, Result& result, duckdb::AggregateFinalizeData& data) {
        if (state.centroids == nullptr) {
            return data.ReturnNull();
        }
        result =
            duckdb::StringVector::AddStringOrBlob(data.result, duckdb::const_char_ptr_cast(state.centroids->data()),
                                                  std::span(*state.centroids).size_bytes());
    }
    template <typename State>
    static void Destroy(State& state, duckdb::AggregateInputData& /*data*/) {
        delete state.centroids;
    }
    static bool IgnoreNull() { return true; }
};

/// Calls `visit` with a value of the C++ type that stores `type`. Returns false if approx_quantile stores none so.
template <typename Function>
bool VisitStoredNumber(const duckdb::LogicalType& type, const Function& visit) {
    const auto accept = [&](auto value) { return visit(value), true; };
    switch (type.id() == duckdb::LogicalTypeId::TIME_TZ ? duckdb::PhysicalType::INVALID : type.InternalType()) {
        case duckdb::PhysicalType::INT8:
            return accept(int8_t{});
        case duckdb::PhysicalType::INT16:
            return accept(int16_t{});
        case duckdb::PhysicalType::INT32:
            return accept(int32_t{});
        case duckdb::PhysicalType::INT64:
            return accept(int64_t{});
        case duckdb::PhysicalType::INT128:
            return accept(duckdb::hugeint_t());
        case duckdb::PhysicalType::FLOAT:
            return accept(float{});
        case duckdb::PhysicalType::DOUBLE:
            return accept(double{});
        default:
            return false;
    }
}

template <typename Input>
duckdb::AggregateFunction MakeDigestAggregate(const char* name, const duckdb::LogicalType& type) {
    auto function =
        duckdb::AggregateFunction::UnaryAggregateDestructor<DigestState, Input, duckdb::string_t, DigestOperation>(
            type, duckdb::LogicalTypeId::BLOB);
    function.name = name;
    return function;
}

void RequireStoredNumber(const duckdb::LogicalType& type, const auto& visit) {
    if (!VisitStoredNumber(type, visit)) {
        throw duckdb::BinderException("a digest cannot hold values of type %s", type.ToString());
    }
}

duckdb::unique_ptr<duckdb::FunctionData> BindCollectDigest(duckdb::ClientContext& /*context*/,
                                                           duckdb::AggregateFunction& function,
                                                           ExpressionList& arguments) {
    const duckdb::LogicalType& type = arguments[0]->return_type;
    RequireStoredNumber(
        type, [&]<typename Number>(Number) { function = MakeDigestAggregate<Number>(kCollectDigestName, type); });
    return nullptr;
}

template <typename Number>
void FinalizeDigest(duckdb::DataChunk& arguments, duckdb::ExpressionState& /*state*/, duckdb::Vector& result) {
    duckdb::BinaryExecutor::Execute<duckdb::string_t, double, Number>(
        arguments.data[0], arguments.data[1], result, arguments.size(), [](duckdb::string_t bytes, double fraction) {
            const double quantile = BuildDigest(DecodeCentroids(bytes)).quantile(fraction);
            if (Number number{}; duckdb::TryCast::Operation(quantile, number, /*strict=*/false)) {
                return number;
            }
            return quantile < 0 ? duckdb::NumericLimits<Number>::Minimum() : duckdb::NumericLimits<Number>::Maximum();
        });
}

duckdb::unique_ptr<duckdb::FunctionData> BindFinalizeDigest(duckdb::ClientContext& /*context*/,
                                                            duckdb::ScalarFunction& function,
                                                            ExpressionList& arguments) {
    function.return_type = function.arguments[2] = arguments[2]->return_type;
    RequireStoredNumber(function.return_type,
                        [&]<typename Number>(Number) { function.function = FinalizeDigest<Number>; });
    return nullptr;
}

}  // namespace

bool IsComputableFromDigests(const duckdb::Expression& expression) {
    const auto& call = expression.Cast<duckdb::BoundAggregateExpression>();
    return call.function.name == "approx_quantile" && call.children.size() == 1 && !call.IsDistinct() &&
           !call.order_bys && !IsVolatile(call) && VisitStoredNumber(call.children[0]->return_type, [](auto) {}) &&
           !ReadApproximateFractions(call).empty();
}

std::vector<double> ReadApproximateFractions(const duckdb::BoundAggregateExpression& call) {
    // DuckDB declares the bind data in no header, so its serialization is the only access.
    constexpr duckdb::field_id_t kFractionsField = 100;
    duckdb::MemoryStream stream;
    duckdb::BinarySerializer serializer(stream);
    serializer.Begin();
    call.function.serialize(serializer, call.bind_info.get(), call.function);
    serializer.End();
    stream.Rewind();
    duckdb::BinaryDeserializer deserializer(stream);
    deserializer.Begin();
    if (call.function.name == "reservoir_quantile") {
        return deserializer.ReadProperty<duckdb::vector<double>>(kFractionsField, "quantiles");
    }
    const auto fractions = deserializer.ReadProperty<duckdb::vector<float>>(kFractionsField, "quantiles");
    return {fractions.begin(), fractions.end()};
}

void RegisterDigestFunctions(duckdb::DatabaseInstance& database) {
    using duckdb::LogicalTypeId;
    duckdb::ExtensionLoader loader(database, "splitplan");
    auto collect = MakeDigestAggregate<double>(kCollectDigestName, LogicalTypeId::ANY);
    collect.bind = BindCollectDigest;
    loader.RegisterFunction(collect);
    loader.RegisterFunction(MakeDigestAggregate<duckdb::string_t>(kMergeDigestsName, LogicalTypeId::BLOB));
    duckdb::ScalarFunction finalize(kFinalizeDigestName,
                                    {LogicalTypeId::BLOB, LogicalTypeId::DOUBLE, LogicalTypeId::ANY},
                                    LogicalTypeId::ANY, nullptr, BindFinalizeDigest);
    finalize.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    loader.RegisterFunction(finalize);
}

}  // namespace splitplan
