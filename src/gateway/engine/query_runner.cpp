#include "gateway/engine/query_runner.hpp"

#include <duckdb/planner/planner.hpp>

#include "gateway/catalog/query_rewrite.hpp"
#include "gateway/protocol/sql_error.hpp"
#include "gateway/statements/statement_policy.hpp"

namespace splitplan {
namespace {

using BoundValues = duckdb::case_insensitive_map_t<duckdb::BoundParameterData>;

size_t GetParameterIndex(const std::string& identifier) { return std::stoul(identifier) - 1; }

bool IsResolvedType(const duckdb::LogicalType& type) {
    return type.IsComplete() && type.id() != duckdb::LogicalTypeId::SQLNULL &&
           type.id() != duckdb::LogicalTypeId::STRING_LITERAL;
}

/// Binds `query` with `sample` for each parameter that has a type, and adds the types that the binder infers.
/// Returns false if the result's types depend on a parameter without a type.
bool TryBindQuery(duckdb::ClientContext& context, const duckdb::SQLStatement& query, const duckdb::Value& sample,
                  bool has_text_default, QueryDescription& description) {
    duckdb::Planner planner(context);
    for (const auto& [identifier, index] : query.named_param_map) {
        const auto& type = description.parameter_types.at(GetParameterIndex(identifier));
        if (duckdb::Value value = sample; IsResolvedType(type)) {
            planner.parameter_data.emplace(identifier, value.DefaultTryCastAs(type) ? value : duckdb::Value(type));
        } else if (has_text_default) {
            planner.parameter_data.emplace(identifier, sample);
        }
    }
    context.RunFunctionInTransaction([&] { planner.CreatePlan(query.Copy()); });
    for (const auto& [identifier, parameter] : planner.value_map) {
        if (IsResolvedType(parameter->return_type)) {
            description.parameter_types.at(GetParameterIndex(identifier)) = parameter->return_type;
        }
    }
    if (planner.properties.return_type == duckdb::StatementReturnType::QUERY_RESULT) {
        description.columns = {planner.names, planner.types};
    } else {
        description.columns.reset();
    }
    return planner.plan && std::ranges::all_of(planner.types, &duckdb::LogicalType::IsComplete);
}

}  // namespace

QueryDescription QueryRunner::DescribeQuery(const Statement& statement,
                                            std::vector<duckdb::LogicalType> parameter_types) {
    QueryDescription description{.parameter_types = std::move(parameter_types)};
    if (!statement.can_return_rows && std::ranges::all_of(description.parameter_types, IsResolvedType)) {
        return description;
    }
    const auto query = ExpandStatement(statement, {});
    // Unlike a Planner, Prepare lets the extension refresh its schemas. But the extension erases the parameters' types.
    const auto prepared = database_.AcquireConnection().Prepare(query->Copy());
    if (query->named_param_map.empty()) {
        if (prepared->HasError()) {
            prepared->GetErrorObject().Throw();
        }
        if (prepared->GetStatementProperties().return_type == duckdb::StatementReturnType::QUERY_RESULT) {
            description.columns = {prepared->GetNames(), prepared->GetTypes()};
        }
        return description;
    }
    const auto bind_query = [&](const duckdb::Value& sample) {
        if (!TryBindQuery(database_.GetContext(), *query, sample, false, description)) {
            TryBindQuery(database_.GetContext(), *query, sample, true, description);
        }
    };
    try {
        bind_query(duckdb::Value("1"));  // A function of a NULL constant can lose its type.
    } catch (const std::exception&) {
        bind_query(duckdb::Value(duckdb::LogicalType::VARCHAR));  // A function such as date_part checks its constant.
    }
    return description;
}

std::shared_ptr<ResultCursor> QueryRunner::StartQuery(const Statement& statement, const ParameterValues& values,
                                                      bool is_last_in_batch) {
    auto query = ExpandStatement(statement, values);
    if (!is_last_in_batch && query->type != duckdb::StatementType::SELECT_STATEMENT) {
        transaction_.Begin(/*is_explicit=*/false);
    }
    return RunStatement(std::move(query), values);
}

duckdb::unique_ptr<duckdb::SQLStatement> QueryRunner::ExpandStatement(const Statement& statement,
                                                                      const ParameterValues& values) {
    duckdb::vector<duckdb::unique_ptr<duckdb::SQLStatement>> parts;
    parts.push_back(statement.query->Copy());
    database_.AcquireConnection().context->HandlePragmaStatements(parts);
    if (parts.empty()) {
        throw SqlError(sqlstate::kFeatureNotSupported, "the PRAGMA expands to no statement");
    }
    for (auto& part : parts) {
        RequirePermittedStatement(*part);
        RewriteQuery(*part, {.database_name = *parameters_.FindValue("database"),
                             .reads_catalog = statement.reads_catalog,
                             .values = values});
    }
    for (auto& part : std::span(parts).first(parts.size() - 1)) {
        RunStatement(std::move(part), values);
    }
    return std::move(parts.back());
}

std::shared_ptr<ResultCursor> QueryRunner::RunStatement(duckdb::unique_ptr<duckdb::SQLStatement> statement,
                                                        const ParameterValues& values) {
    BoundValues bound_values;
    for (const auto& [identifier, index] : statement->named_param_map) {
        if (GetParameterIndex(identifier) < values.size()) {
            bound_values.emplace(identifier, values[GetParameterIndex(identifier)]);
        }
    }
    control_.CheckCancellation();
    const auto pending =
        database_.AcquireConnection().PendingQuery(std::move(statement), bound_values, /*allow_stream_result=*/true);
    if (pending->HasError()) {
        pending->ThrowError();
    }
    const auto& modified_databases = pending->properties.modified_databases;
    if (parameters_.IsReadOnly() && !modified_databases.empty()) {
        database_.GetContext().CancelTransaction();
        throw SqlError(sqlstate::kReadOnlySqlTransaction, "cannot write in a read-only transaction");
    }
    // DuckDB does not list a temporary table as modified.
    if (pending->statement_type != duckdb::StatementType::SELECT_STATEMENT || !modified_databases.empty()) {
        transaction_.RecordWrite();
    }
    return database_.OpenCursor(*pending);
}

}  // namespace splitplan
