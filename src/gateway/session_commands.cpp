// The commands of a Session.
#include <duckdb/parser/keyword_helper.hpp>

#include "gateway/session.hpp"

namespace splitplan {

void Session::RunPortal(const Execution& execution) {
    RequireUsableTransaction(execution.statement);
    control_.CheckCancellation();
    if (std::exchange(execution.portal.has_run, true) && !execution.portal.cursor) {
        throw SqlError(sqlstate::kObjectNotInPrerequisiteState, "the portal has already been run");
    }
    const auto run_command = [&](const auto& command) { return RunCommand(command, execution); };
    if (const Tag tag = std::visit(run_command, execution.statement.command)) {
        writer_.WriteCommandComplete(*tag);
    }
}

Session::Tag Session::RunCommand(const EmptyCommand& command, const Execution& execution) {
    writer_.WriteMessage(BackendMessage::kEmptyQueryResponse);
    return std::nullopt;
}

Session::Tag Session::RunCommand(const QueryCommand& command, const Execution& execution) {
    Portal& portal = execution.portal;
    const std::string& tag = execution.statement.tag;
    if (!portal.cursor) {
        portal.cursor = runner_.StartQuery(execution.statement, portal.values, execution.is_last_in_batch);
    }
    const duckdb::QueryResult& result = portal.cursor->GetResult();
    if (result.properties.return_type != duckdb::StatementReturnType::QUERY_RESULT ||
        !execution.statement.can_return_rows) {
        const bool has_count = result.types == duckdb::vector<duckdb::LogicalType>{duckdb::LogicalTypeId::BIGINT};
        const auto cursor = std::exchange(portal.cursor, nullptr);
        const auto rows = cursor->FetchRows(1);
        cursor->BufferRemainingRows();  // Completes the statement.
        if (!has_count || !rows) {
            return tag;
        }
        return std::format("{} {}", tag == "CREATE TABLE" ? "SELECT" : tag, rows->GetValue(0, 0).ToString());
    }
    if (!portal.columns) {
        portal.columns = {result.names, result.types};
    }
    if (portal.columns->names != result.names) {
        throw SqlError(sqlstate::kFeatureNotSupported, "{}", kChangedResultTypeMessage);
    }
    if (execution.describes_rows) {
        row_writer_.WriteDescription(portal.columns, portal.formats);
    }
    const uint64_t row_count =
        row_writer_.WriteRows(*portal.cursor, *portal.columns, portal.formats, execution.max_row_count);
    if (row_count == execution.max_row_count) {
        writer_.WriteMessage(BackendMessage::kPortalSuspended);
        return std::nullopt;
    }
    return tag == "SHOW" || tag == "EXPLAIN" ? tag : std::format("{} {}", tag == "EXECUTE" ? "SELECT" : tag, row_count);
}

Session::Tag Session::RunCommand(const BeginCommand& command, const Execution& execution) {
    transaction_.Begin(/*is_explicit=*/true);
    if (command.is_read_only) {
        parameters_.SetValue("transaction_read_only", *command.is_read_only ? "on" : "off", /*is_local=*/true);
    }
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const EndCommand& command, const Execution& execution) {
    const bool commits = command.commits && !transaction_.HasFailed();
    EndTransaction(commits);
    return commits ? "COMMIT" : "ROLLBACK";
}

Session::Tag Session::RunCommand(const SavepointCommand& command, const Execution& execution) {
    switch (command.action) {
        case SavepointCommand::Action::kCreate:
            transaction_.CreateSavepoint(command.name);
            break;
        case SavepointCommand::Action::kRelease:
            transaction_.ReleaseSavepoint(command.name);
            break;
        case SavepointCommand::Action::kRollBack:
            transaction_.RollBackToSavepoint(command.name);
    }
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const SetCommand& command, const Execution& execution) {
    database_.AcquireConnection();  // A running query can read the parameters.
    if (command.name.empty()) {
        parameters_.RestoreDefaults();
    } else if (command.has_parameter) {
        const ParameterValues& values = execution.portal.values;
        if (values.empty() || values[0].IsNull()) {
            throw SqlError(sqlstate::kInvalidParameterValue, "SET {} needs a value for $1", command.name);
        }
        parameters_.SetValue(command.name, values[0].ToString(), command.is_local);
    } else {
        parameters_.SetValue(command.name, command.value, command.is_local);
    }
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const DeclareCommand& command, const Execution& execution) {
    if (!command.has_hold && execution.is_last_in_batch && !transaction_.IsExplicit()) {
        throw SqlError(sqlstate::kNoActiveSqlTransaction, "DECLARE CURSOR can only be used in transaction blocks");
    }
    auto prepared = std::make_shared<PreparedStatement>(execution.statement);
    prepared->statement.command = QueryCommand{};
    prepared->statement.tag = "SELECT";
    auto cursor = runner_.StartQuery(prepared->statement, execution.portal.values, execution.is_last_in_batch);
    AddPortal(command.cursor_name,
              std::make_shared<Portal>(Portal{.prepared = prepared,
                                              .formats = {{command.is_binary}},
                                              .cursor = cursor,
                                              .columns = {{cursor->GetResult().names, cursor->GetResult().types}},
                                              .has_hold = command.has_hold}));
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const FetchCommand& command, const Execution& execution) {
    const auto source = GetDeclaredCursor(command.cursor_name);
    uint64_t row_count = 0;
    if (command.is_move) {
        for (duckdb::unique_ptr<duckdb::DataChunk> rows;
             row_count < command.max_row_count &&
             (rows = source->cursor->FetchRows(command.max_row_count - row_count));) {
            row_count += rows->size();
        }
    } else {
        const ValueFormats& formats = execution.describes_rows ? source->formats : execution.portal.formats;
        if (execution.describes_rows) {
            row_writer_.WriteDescription(source->columns, formats);
        }
        row_count = row_writer_.WriteRows(*source->cursor, execution.portal.columns.value_or(*source->columns), formats,
                                          command.max_row_count);
    }
    return std::format("{} {}", execution.statement.tag, row_count);
}

Session::Tag Session::RunCommand(const CloseCommand& command, const Execution& execution) {
    if (!command.cursor_name) {
        portals_.clear();
        return execution.statement.tag + " ALL";
    }
    std::erase_if(portals_,
                  [portal = GetPortal(*command.cursor_name)](const auto& entry) { return entry.second == portal; });
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const DeallocateCommand& command, const Execution& execution) {
    if (!command.statement_name) {
        std::erase_if(statements_, [](const auto& entry) { return !entry.first.empty(); });
        return execution.statement.tag + " ALL";
    }
    if (statements_.erase(*command.statement_name) == 0) {  // DuckDB has the statements of PREPARE.
        database_.RunSql("DEALLOCATE " + duckdb::KeywordHelper::WriteQuoted(*command.statement_name, '"'));
    }
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const DiscardCommand& command, const Execution& execution) {
    if (transaction_.IsOpen()) {
        throw SqlError("25001", "DISCARD ALL cannot run inside a transaction block");
    }
    portals_.clear();
    statements_.clear();
    EndTransaction(/*commits=*/true);
    database_.ReplaceConnection();
    parameters_.RestoreDefaults();
    return execution.statement.tag;
}

Session::Tag Session::RunCommand(const CopyOutCommand& command, const Execution& execution) {
    const auto cursor = runner_.StartQuery(execution.statement, execution.portal.values, execution.is_last_in_batch);
    return std::format("{} {}", execution.statement.tag, row_writer_.WriteCopyRows(*cursor, command));
}

}  // namespace splitplan
