// Describes and starts the DuckDB statement of a Statement.
#pragma once

#include "gateway/engine/session_parameters.hpp"
#include "gateway/engine/transaction_block.hpp"
#include "gateway/engine/type_inference.hpp"
#include "gateway/statements/statement.hpp"

namespace splitplan {

/// The value of $n has the index n - 1.
using ParameterValues = std::vector<duckdb::Value>;

/// Each execution binds its statement again, with constants for the parameters, as the extension would anyway.
class QueryRunner {
public:
    QueryRunner(SessionDatabase& database, const SessionParameters& parameters, TransactionBlock& transaction,
                const SessionControl& control)
        : database_(database), parameters_(parameters), transaction_(transaction), control_(control) {}

    QueryDescription DescribeQuery(const Statement& statement, const std::vector<ParameterDescription>& parameters);

    /// Completes any statement but a SELECT. Unless `is_last_in_batch` is set, a write opens an implicit block.
    std::shared_ptr<ResultCursor> StartQuery(const Statement& statement, const ParameterValues& values,
                                             bool is_last_in_batch);

private:
    /// Returns the statement to run. A PIVOT expands to several, and this runs all but the last.
    duckdb::unique_ptr<duckdb::SQLStatement> ExpandStatement(const Statement& statement, const ParameterValues& values);
    std::shared_ptr<ResultCursor> RunStatement(duckdb::unique_ptr<duckdb::SQLStatement> statement,
                                               const ParameterValues& values);

    SessionDatabase& database_;
    const SessionParameters& parameters_;
    TransactionBlock& transaction_;
    const SessionControl& control_;
};

}  // namespace splitplan
