#include "gateway/engine/type_inference.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/planner.hpp>

namespace splitplan {
namespace {

/// LogicalType::IsComplete is false for every valid DECIMAL.
bool IsResolvedType(const duckdb::LogicalType& type) {
    return !duckdb::TypeVisitor::Contains(type, [](const duckdb::LogicalType& part) {
        using enum duckdb::LogicalTypeId;
        return part.id() == INVALID || part.id() == UNKNOWN || part.id() == ANY || part.id() == SQLNULL ||
               part.id() == STRING_LITERAL;
    });
}

bool IsKnownParameter(const ParameterDescription& parameter) {
    return parameter.value || IsResolvedType(parameter.type);
}

/// Binds `query` with `sample` for each parameter that has only a type, and records the types that the binder infers.
void BindQuery(duckdb::ClientContext& context, const duckdb::SQLStatement& query, const duckdb::Value& sample,
               QueryDescription& description) {
    duckdb::Planner planner(context);
    for (const auto& [identifier, index] : query.named_param_map) {
        if (const auto& parameter = description.parameters.at(GetParameterIndex(identifier)); parameter.value) {
            planner.parameter_data.emplace(identifier, *parameter.value);
        } else if (duckdb::Value value = sample; IsResolvedType(parameter.type)) {
            planner.parameter_data.emplace(
                identifier, value.DefaultTryCastAs(parameter.type) ? value : duckdb::Value(parameter.type));
        }
    }
    planner.CreatePlan(query.Copy());
    for (const auto& [identifier, parameter] : planner.value_map) {
        if (IsResolvedType(parameter->return_type)) {
            description.parameters.at(GetParameterIndex(identifier)).type = parameter->return_type;
        }
    }
    const bool has_rows = planner.properties.return_type == duckdb::StatementReturnType::QUERY_RESULT;
    description.columns = has_rows ? std::optional(ResultColumns{planner.names, planner.types}) : std::nullopt;
}

/// Calls `function` with each of `candidates` until it does not throw. Otherwise throws the first error.
template <typename Candidate, typename Function>
void TryEachCandidate(duckdb::ClientContext& context, std::initializer_list<Candidate> candidates,
                      const Function& function) {
    std::exception_ptr first_error;
    for (const Candidate& candidate : candidates) {
        try {
            return function(candidate);
        } catch (const std::exception& exception) {
            if (context.interrupted || duckdb::ErrorData(exception).Type() ==
                                           duckdb::ExceptionType::INVALID) {  // The cluster's errors have no type.
                throw;
            }
            first_error = first_error ? first_error : std::current_exception();
        }
    }
    std::rethrow_exception(first_error);
}

void InferTypesWithSample(duckdb::ClientContext& context, const duckdb::SQLStatement& query,
                          const duckdb::Value& sample, QueryDescription& description) {
    constexpr int kMaxGuessCount = 8;
    BindQuery(context, query, sample, description);
    // The binder stops at a parameter that makes a call ambiguous, so each guess can let it infer further types.
    int guess_count = 0;
    for (ParameterDescription& parameter : description.parameters) {
        if (IsKnownParameter(parameter)) {
            continue;
        }
        parameter.type = duckdb::LogicalType::VARCHAR;
        if (++guess_count <= kMaxGuessCount) {
            TryEachCandidate<duckdb::LogicalType>(
                context, {parameter.type, duckdb::LogicalType::DECIMAL(18, 3), duckdb::LogicalType::TIMESTAMP},
                [&](const duckdb::LogicalType& type) {
                    parameter.type = type;
                    BindQuery(context, query, sample, description);
                });
        }
    }
    const auto& columns = description.columns;
    if (guess_count > kMaxGuessCount || (columns && !std::ranges::all_of(columns->types, IsResolvedType))) {
        BindQuery(context, query, sample, description);
    }
}

}  // namespace

QueryDescription InferTypes(duckdb::ClientContext& context, const duckdb::SQLStatement& query,
                            const std::vector<ParameterDescription>& parameters) {
    QueryDescription description;
    // A call with a NULL constant can lose its type, but a function such as date_part refuses most other constants.
    const auto samples = {duckdb::Value("1"), duckdb::Value(duckdb::LogicalType::VARCHAR)};
    context.RunFunctionInTransaction([&] {  // Fetches the current schemas once for all attempts.
        TryEachCandidate(context, samples, [&](const duckdb::Value& sample) {
            description = {.parameters = parameters};
            InferTypesWithSample(context, query, sample, description);
        });
    });
    return description;
}

}  // namespace splitplan
