// The messages of a Session. session_commands.cpp has its commands.
#include "gateway/session.hpp"

#include <absl/cleanup/cleanup.h>

namespace splitplan {
namespace {

constexpr size_t kMaxNamedObjectCount = 10'000;

template <typename Objects>
void RequireCapacity(const Objects& objects, const char* description) {
    if (objects.size() >= kMaxNamedObjectCount) {
        throw SqlError(sqlstate::kProgramLimitExceeded, "the connection has {} {}; close some", objects.size(),
                       description);
    }
}

}  // namespace

Session::Session(MessageWriter& writer, SessionDatabase& database, SessionParameters& parameters,
                 SessionControl& control)
    : writer_(writer),
      database_(database),
      parameters_(parameters),
      control_(control),
      transaction_(database),
      runner_(database, parameters, transaction_, control),
      row_writer_(writer, database, control) {}

void Session::HandleMessage(const FrontendMessage& message, bool precedes_sync) {
    const bool is_sync = std::holds_alternative<SyncMessage>(message);
    if (skips_to_sync_ && !is_sync) {
        return;
    }
    const bool ends_batch = is_sync || std::holds_alternative<QueryMessage>(message);
    skips_to_sync_ = false;
    precedes_sync_ = precedes_sync;
    const uint64_t initial_autocommit_count = transaction_.GetAutocommitCount();
    control_.BeginWork(parameters_.GetStatementTimeout());
    try {
        std::visit([this](const auto& typed_message) { Handle(typed_message); }, message);
        control_.EndWork();
    } catch (const std::exception& exception) {
        SqlError error = SqlError::Convert(exception);
        if (const auto cause = control_.GetCancellationError(); cause && error.GetCode() == sqlstate::kQueryCanceled) {
            // A client takes query_canceled to mean that the statement had no effect.
            error =
                transaction_.GetAutocommitCount() == initial_autocommit_count
                    ? *cause
                    : SqlError(sqlstate::kStatementCompletionUnknown,
                               "{}; the write is outside a BEGIN block, and may have been committed", cause->what());
        }
        control_.EndWork();
        if (duckdb::ValidChecker::IsInvalidated(*database_.GetContext().db)) {
            throw SqlError(error);  // Ends the connection, whose instance can run no more statements.
        }
        RecoverFromError();
        writer_.WriteError(error, /*is_fatal=*/false);
        skips_to_sync_ = !ends_batch;
    }
    if (ends_batch) {
        WriteReadyForQuery();
    }
}

void Session::WriteReadyForQuery() {
    for (const auto& parameter : parameters_.TakeChangedValues()) {
        writer_.WriteMessage(BackendMessage::kParameterStatus, [&](std::string& output) {
            AppendString(parameter.first, output);
            AppendString(parameter.second, output);
        });
    }
    writer_.WriteMessage(BackendMessage::kReadyForQuery, std::string(1, transaction_.GetStatus()));
    writer_.Flush();
}

void Session::Handle(const QueryMessage& message) {
    statements_.erase("");
    portals_.erase("");
    std::vector<Statement> statements = ParseStatements(message.sql);
    statements.resize(std::max<size_t>(statements.size(), 1));
    for (const Statement& statement : statements) {
        Portal portal;
        RunPortal({.portal = portal,
                   .statement = statement,
                   .is_last_in_batch = &statement == &statements.back(),
                   .describes_rows = true});
    }
    Handle(SyncMessage{});
}

void Session::Handle(const ParseMessage& message) {
    if (message.statement_name.empty()) {
        statements_.erase("");
    } else if (statements_.contains(message.statement_name)) {
        throw SqlError(sqlstate::kDuplicatePreparedStatement, "prepared statement \"{}\" already exists",
                       message.statement_name);
    }
    RequireCapacity(statements_, "prepared statements");
    std::vector<Statement> statements = ParseStatements(message.sql);
    if (statements.size() > 1) {
        throw SqlError(sqlstate::kSyntaxError, "cannot insert multiple commands into a prepared statement");
    }
    statements.resize(1);
    RequireUsableTransaction(statements[0]);
    auto prepared = std::make_shared<PreparedStatement>(std::move(statements[0]), message.parameter_oids);
    prepared->parameter_oids.resize(std::max(message.parameter_oids.size(), prepared->statement.parameter_count));
    constexpr uint32_t kUnknownOid = 705;
    std::ranges::replace(prepared->parameter_oids, kUnknownOid, 0U);
    statements_[message.statement_name] = std::move(prepared);
    writer_.WriteMessage(BackendMessage::kParseComplete);
}

void Session::Handle(const BindMessage& message) {
    if (message.portal_name.empty()) {
        portals_.erase("");
    }
    const auto prepared = GetStatement(message.statement_name);
    RequireUsableTransaction(prepared->statement);
    AddPortal(message.portal_name,
              std::make_shared<Portal>(
                  Portal{.prepared = prepared,
                         .values = BindParameters(runner_, database_.GetContext(), prepared->statement,
                                                  prepared->parameter_oids, message, prepared->inferred_types),
                         .formats = message.result_formats,
                         .columns = prepared->columns}));
    writer_.WriteMessage(BackendMessage::kBindComplete);
}

void Session::Handle(const DescribeMessage& message) {
    if (message.is_portal) {
        DescribePortal(*GetPortal(message.name));
    } else {
        DescribeStatement(*GetStatement(message.name));
    }
}

void Session::Handle(const ExecuteMessage& message) {
    const auto portal = GetPortal(message.portal_name);
    RunPortal({.portal = *portal,
               .statement = portal->prepared->statement,
               .max_row_count = message.max_row_count,
               .is_last_in_batch = precedes_sync_});
}

void Session::Handle(const CloseMessage& message) {
    message.is_portal ? portals_.erase(message.name) : statements_.erase(message.name);
    writer_.WriteMessage(BackendMessage::kCloseComplete);
}

void Session::Handle(const SyncMessage& message) {
    if (!transaction_.IsExplicit()) {
        EndTransaction(/*commits=*/true);
    }
}

void Session::DescribeStatement(PreparedStatement& prepared) {
    RequireUsableTransaction(prepared.statement);
    if (prepared.statement.query) {
        const QueryDescription description =
            runner_.DescribeQuery(prepared.statement, DescribeParameterOids(prepared.parameter_oids));
        for (size_t index = 0; index < prepared.parameter_oids.size(); ++index) {
            if (uint32_t& oid = prepared.parameter_oids[index]; oid == 0) {
                oid = ChooseColumnType(description.parameters[index].type).GetOid();
            }
        }
        prepared.columns =
            std::holds_alternative<QueryCommand>(prepared.statement.command) ? description.columns : std::nullopt;
    } else if (const auto* fetch = std::get_if<FetchCommand>(&prepared.statement.command);
               fetch != nullptr && !fetch->is_move) {
        prepared.columns = GetDeclaredCursor(fetch->cursor_name)->columns;
    }
    std::ranges::replace(prepared.parameter_oids, 0U, kTextOid);
    writer_.WriteMessage(BackendMessage::kParameterDescription, [&](std::string& output) {
        AppendInteger(static_cast<uint16_t>(prepared.parameter_oids.size()), output);
        for (const uint32_t oid : prepared.parameter_oids) {
            AppendInteger(oid, output);
        }
    });
    row_writer_.WriteDescription(prepared.columns, {});
}

void Session::DescribePortal(Portal& portal) {
    const Statement& statement = portal.prepared->statement;
    RequireUsableTransaction(statement);
    const auto* fetch = std::get_if<FetchCommand>(&statement.command);
    if (fetch != nullptr && !fetch->is_move) {
        portal.columns = GetDeclaredCursor(fetch->cursor_name)->columns;
    } else if (std::holds_alternative<QueryCommand>(statement.command) && statement.can_return_rows) {
        // Starting a SELECT gives its exact types, and saves binding it twice.
        if (!portal.cursor && statement.is_select) {
            portal.cursor = runner_.StartQuery(statement, portal.values, /*is_last_in_batch=*/false);
        }
        portal.columns =
            portal.cursor
                ? ResultColumns{portal.cursor->GetResult().names, portal.cursor->GetResult().types}
                : runner_.DescribeQuery(statement, DescribeParameterOids(portal.prepared->parameter_oids)).columns;
    }
    portal.prepared->columns = portal.columns;
    row_writer_.WriteDescription(portal.columns, portal.formats);
}

void Session::EndTransaction(bool commits) {
    std::erase_if(portals_, [&](const auto& entry) {
        return !entry.second->is_committed && !(commits && entry.second->has_hold);
    });
    try {
        if (commits) {
            database_.AcquireConnection();  // Completes a cursor WITH HOLD.
        }
    } catch (const std::exception&) {
        EndTransaction(/*commits=*/false);
        throw;
    }
    // After an interrupt, DuckDB reports an error even for a COMMIT that has succeeded.
    control_.DeferInterrupts(true);
    const absl::Cleanup resume_interrupts = [&] { control_.DeferInterrupts(false); };
    transaction_.End(commits);
    for (const auto& [name, portal] : portals_) {
        portal->is_committed = true;
    }
    parameters_.RestoreLocalValues();
}

void Session::RecoverFromError() {
    transaction_.RecordFailure();
    if (!transaction_.IsExplicit()) {
        EndTransaction(/*commits=*/false);
    }
}

void Session::RequireUsableTransaction(const Statement& statement) const {
    const auto* savepoint = std::get_if<SavepointCommand>(&statement.command);
    if (transaction_.HasFailed() && !std::holds_alternative<EndCommand>(statement.command) &&
        !std::holds_alternative<EmptyCommand>(statement.command) &&
        (savepoint == nullptr || savepoint->action != SavepointCommand::Action::kRollBack)) {
        throw SqlError(sqlstate::kInFailedSqlTransaction,
                       "current transaction is aborted, commands ignored until end of transaction block");
    }
}

void Session::AddPortal(const std::string& name, std::shared_ptr<Portal> portal) {
    RequireCapacity(portals_, "portals and cursors");
    if (!portals_.emplace(name, std::move(portal)).second) {
        throw SqlError(sqlstate::kDuplicateCursor, "cursor \"{}\" already exists", name);
    }
}

std::shared_ptr<Session::Portal> Session::GetPortal(const std::string& name) const {
    if (!portals_.contains(name)) {
        throw SqlError(sqlstate::kInvalidCursorName, "cursor \"{}\" does not exist", name);
    }
    return portals_.at(name);
}

std::shared_ptr<Session::Portal> Session::GetDeclaredCursor(const std::string& name) const {
    auto portal = GetPortal(name);
    if (!portal->cursor || !portal->columns) {
        throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "portal \"{}\" has no rows to fetch", name);
    }
    return portal;
}

std::shared_ptr<Session::PreparedStatement> Session::GetStatement(const std::string& name) const {
    if (!statements_.contains(name)) {
        throw SqlError(sqlstate::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist", name);
    }
    return statements_.at(name);
}

}  // namespace splitplan
