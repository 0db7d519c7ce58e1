// Separates the equal parameters of a statement that was not prepared, for which DuckDB calls no callback with values.
#pragma once

#include <duckdb/main/client_context_state.hpp>
#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <exception>

#include "duckdb_compat/variable_binding.hpp"

namespace splitplan {

/// An extension sees those values only after a binder error. So a plan that can hold merged aggregates fails the first
/// attempt to plan its statement. The second attempt fails at a remote table, and is completed with separated values.
class EqualParameters final : public duckdb::ClientContextState {
public:
    static duckdb::shared_ptr<EqualParameters> Get(duckdb::ClientContext& context);

    /// Throws SCHEMA_CHANGED in the first attempt if the binder can have merged two aggregates of `plan`.
    static void InspectBoundPlan(duckdb::ClientContext& context, duckdb::LogicalOperator& plan);
    /// Throws a binder error in the second attempt if the statement has parameters. Must be called for each remote
    /// table.
    void InterruptBinding();
    /// Completes that attempt with the separated parameters of `binder`. Returns no plan after any other error.
    duckdb::BoundStatement BindStatement(duckdb::ClientContext& context, duckdb::Binder& binder);

    duckdb::RebindQueryInfo OnPlanningError(duckdb::ClientContext& context, duckdb::SQLStatement& statement,
                                            duckdb::ErrorData& error) override;
    using ClientContextState::QueryEnd;
    void QueryEnd() override;

private:
    bool is_interrupted_ = false;
    std::exception_ptr planning_error_;
    duckdb::unique_ptr<duckdb::SQLStatement> statement_;
};

void RegisterEqualParameters(duckdb::DatabaseInstance& database);

}  // namespace splitplan
