#include "extension/nested_query.hpp"

#include "extension/client/remote_session.hpp"
#include "plan/plan_codec.hpp"
#include "plan/plan_statement.hpp"

namespace splitplan {
namespace {

duckdb::unique_ptr<duckdb::ColumnDataCollection> FetchRows(duckdb::ClientContext& context,
                                                           duckdb::Connection& connection,
                                                           duckdb::unique_ptr<duckdb::SQLStatement> statement) {
    auto pending = connection.PendingQuery(std::move(statement));
    ThrowIfFailed(*pending);
    for (auto state = pending->ExecuteTask(); !duckdb::PendingQueryResult::IsResultReady(state);
         state = pending->ExecuteTask()) {
        CheckInterrupt(context.interrupted);
        if (state != duckdb::PendingExecutionResult::RESULT_NOT_READY) {
            pending->WaitForTask();
        }
    }
    ThrowIfFailed(*pending);
    const auto result = pending->Execute();
    ThrowIfFailed(*result);
    return result->Cast<duckdb::MaterializedQueryResult>().TakeCollection();
}

}  // namespace

duckdb::unique_ptr<duckdb::ColumnDataCollection> RunNestedQuery(duckdb::ClientContext& context,
                                                                duckdb::Connection& connection,
                                                                duckdb::unique_ptr<duckdb::SQLStatement> statement) {
    ApplyPlanSettings(*connection.context, CapturePlanSettings(context));
    try {
        return FetchRows(context, connection, std::move(statement));
    } catch (...) {
        // During stack unwinding, the destructor of ClientContext ends neither its query nor its transaction.
        connection.Interrupt();
        connection.context->CancelTransaction();
        connection.context->Destroy();
        throw;
    }
}

}  // namespace splitplan
