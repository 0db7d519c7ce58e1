#include "gateway/engine/type_inference.hpp"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_cast_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>
#include <duckdb/planner/planner.hpp>

#include <map>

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

/// By the text of the constant that is cast.
using CastTargets = std::map<std::string, duckdb::LogicalType>;

void CollectCastTargets(duckdb::LogicalOperator& plan, CastTargets& targets) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(plan, [&](duckdb::unique_ptr<duckdb::Expression>* root) {
        duckdb::ExpressionIterator::EnumerateExpression(*root, [&](duckdb::Expression& expression) {
            const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&expression);
            const auto* constant =
                cast != nullptr ? dynamic_cast<const duckdb::BoundConstantExpression*>(cast->child.get()) : nullptr;
            if (constant != nullptr && !cast->try_cast && IsResolvedType(cast->return_type)) {
                targets.emplace(constant->value.ToString(), cast->return_type);
            }
        });
    });
    for (const auto& child : plan.children) {
        CollectCastTargets(*child, targets);
    }
}

/// Binds `query` with `sample` for each parameter that has only a type, and records the types that the binder infers.
/// Returns the plan, or nullptr if that needs the type of a parameter.
duckdb::unique_ptr<duckdb::LogicalOperator> BindQuery(duckdb::ClientContext& context, const duckdb::SQLStatement& query,
                                                      const duckdb::Value& sample, QueryDescription& description) {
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
    return std::move(planner.plan);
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

/// In `$1 IS NULL OR price = $1` DuckDB infers no type, and would round text to the scale of the column. So each
/// parameter of `guessed_indexes` that is text takes the type to which `query` casts it. Returns true if one does.
bool AdoptCastTargets(duckdb::ClientContext& context, const duckdb::SQLStatement& query, const duckdb::Value& sample,
                      const std::vector<size_t>& guessed_indexes, std::vector<ParameterDescription>& parameters) {
    QueryDescription marked{.parameters = parameters};
    std::map<std::string, size_t> indexes_by_marker;
    for (const size_t index : guessed_indexes) {
        if (parameters[index].type.id() == duckdb::LogicalTypeId::VARCHAR) {
            const std::string marker = "$" + std::to_string(index + 1);
            marked.parameters[index].value = marker;
            indexes_by_marker[marker] = index;
        }
    }
    CastTargets targets;
    // A function such as date_part can refuse a marker.
    TryEachCandidate(context, {!indexes_by_marker.empty(), false}, [&](bool binds_markers) {
        if (const auto plan = binds_markers ? BindQuery(context, query, sample, marked) : nullptr) {
            CollectCastTargets(*plan, targets);
        }
    });
    std::erase_if(targets, [&](const auto& target) { return !indexes_by_marker.contains(target.first); });
    for (const auto& [marker, type] : targets) {
        parameters[indexes_by_marker.at(marker)].type = type;
    }
    return !targets.empty();
}

void InferTypesWithSample(duckdb::ClientContext& context, const duckdb::SQLStatement& query,
                          const duckdb::Value& sample, QueryDescription& description) {
    constexpr size_t kMaxGuessCount = 8;
    BindQuery(context, query, sample, description);
    // The binder stops at a parameter that makes a call ambiguous, so each guess can let it infer further types.
    std::vector<size_t> guessed_indexes;
    for (size_t index = 0; index < description.parameters.size(); ++index) {
        ParameterDescription& parameter = description.parameters[index];
        if (IsKnownParameter(parameter)) {
            continue;
        }
        parameter.type = duckdb::LogicalType::VARCHAR;
        guessed_indexes.push_back(index);
        if (guessed_indexes.size() <= kMaxGuessCount) {
            TryEachCandidate<duckdb::LogicalType>(
                context, {parameter.type, duckdb::LogicalType::DECIMAL(18, 3), duckdb::LogicalType::TIMESTAMP},
                [&](const duckdb::LogicalType& type) {
                    parameter.type = type;
                    BindQuery(context, query, sample, description);
                });
        }
    }
    const bool has_changed_type = AdoptCastTargets(context, query, sample, guessed_indexes, description.parameters);
    const auto& columns = description.columns;
    if (has_changed_type || guessed_indexes.size() > kMaxGuessCount ||
        (columns && !std::ranges::all_of(columns->types, IsResolvedType))) {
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
