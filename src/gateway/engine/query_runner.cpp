#include "gateway/engine/query_runner.hpp"

#include "gateway/catalog/query_rewrite.hpp"
#include "gateway/protocol/sql_error.hpp"
#include "gateway/statements/statement_policy.hpp"

namespace splitplan {

QueryDescription QueryRunner::DescribeQuery(const Statement& statement,
                                            const std::vector<ParameterDescription>& parameters) {
    if (!statement.can_return_rows && statement.parameter_count == 0) {
        return {.parameters = parameters};
    }
    const auto query = ExpandStatement(statement, {});
    // The extension erases the types of a prepared statement's parameters.
    if (!query->named_param_map.empty()) {
        return InferTypes(*database_.AcquireConnection().context, *query, parameters);
    }
    const auto prepared = database_.AcquireConnection().Prepare(query->Copy());
    if (prepared->HasError()) {
        prepared->GetErrorObject().Throw();
    }
    QueryDescription description{.parameters = parameters};
    if (prepared->GetStatementProperties().return_type == duckdb::StatementReturnType::QUERY_RESULT) {
        description.columns = {prepared->GetNames(), prepared->GetTypes()};
    }
    return description;
}

std::shared_ptr<ResultCursor> QueryRunner::StartQuery(const Statement& statement, const ParameterValues& values,
                                                      bool is_last_in_batch) {
    auto query = ExpandStatement(statement, values);
    // Sending the rows of a RETURNING clause can fail too.
    if ((!is_last_in_batch || statement.has_returning) && query->type != duckdb::StatementType::SELECT_STATEMENT) {
        transaction_.Begin(/*is_explicit=*/false);
    }
    return RunStatement(std::move(query), values);
}

duckdb::unique_ptr<duckdb::SQLStatement> QueryRunner::ExpandStatement(const Statement& statement,
                                                                      const ParameterValues& values) {
    duckdb::vector<duckdb::unique_ptr<duckdb::SQLStatement>> parts;
    parts.push_back(statement.query->Copy());
    database_.AcquireConnection().context->HandlePragmaStatements(parts);
    // The statements of IMPORT DATABASE would not be atomic, and a Describe message would run them.
    if (parts.size() != 1 && statement.query->type == duckdb::StatementType::PRAGMA_STATEMENT) {
        throw SqlError(sqlstate::kFeatureNotSupported, "the statement expands to {} statements; use `splitplan sql`",
                       parts.size());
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
    duckdb::case_insensitive_map_t<duckdb::BoundParameterData> bound_values;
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
        transaction_.RecordWrite(modified_databases.contains(kWarehouseCatalog));
    }
    return database_.OpenCursor(*pending);
}

}  // namespace splitplan
