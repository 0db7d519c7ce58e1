#include "extension/file_cache/pipe_registry.hpp"

#include <absl/strings/match.h>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/prepared_statement_data.hpp>
#include <duckdb/parser/sql_statement.hpp>
#include <duckdb/parser/tableref.hpp>

#include <format>

namespace splitplan {
namespace {

using duckdb::ClientContext;
using duckdb::RebindQueryInfo;
using duckdb::StatementType;

constexpr std::chrono::seconds kNextWriterTimeout{10};

/// Counts the DuckDB tasks on the calling thread's stack.
int& GetTaskDepth() {
    thread_local int depth = 0;
    return depth;
}

bool HasActiveQuery(ClientContext& context) {
    return context.transaction.HasActiveTransaction() &&
           context.transaction.GetActiveQuery() != duckdb::MAXIMUM_QUERY_ID;
}

File OpenNextWriter(const RecordedPipe& pending_pipe, const std::string& path) {
    auto file = pending_pipe.HasEnded() ? TryOpenPipeFile(path, kNextWriterTimeout) : std::nullopt;
    if (!file) {
        throw duckdb::InvalidInputException(std::format(
            "a relation that was not executed has read the start of named pipe '{}', and {}; that input is discarded. "
            "Execute such a relation itself or read it by its variable, or save the pipe to a file or a table",
            path,
            pending_pipe.HasEnded() ? std::format("no other writer opened it within {}", kNextWriterTimeout)
                                    : "its writer has not finished"));
    }
    return std::move(*file);
}

}  // namespace

PipeRegistry& PipeRegistry::Get(ClientContext& context) {
    return *context.registered_state->GetOrCreate<PipeRegistry>("splitplan_pipes");
}

/// A relation can be bound while an earlier result is partly fetched. That query opens files only in its tasks.
bool PipeRegistry::IsInStatement(ClientContext& context) const {
    return is_planning_ || (HasActiveQuery(context) && GetTaskDepth() > 0);
}

std::shared_ptr<const std::atomic<bool>> PipeRegistry::GetScanningFlag(ClientContext& context) {
    return IsInStatement(context) ? is_scanning_ : nullptr;
}

std::shared_ptr<RecordedPipe> PipeRegistry::FindOwnPipe(const PipeId& id, bool is_in_statement) {
    if (is_in_statement) {
        if (auto pipe = is_prepared_execution_ ? entries_[id].bound_pipe.lock() : entries_[id].current_pipe) {
            return pipe;
        }
    }
    const auto entry = pending_pipes_.find(id);
    if (entry == pending_pipes_.end()) {
        return nullptr;
    }
    const PendingPipe& pending = entry->second;
    // Outside a statement, the binding can be that of a derived relation.
    const bool is_own = !is_in_statement || !pending.is_outdated || !statement_type_ ||
                        statement_type_ == StatementType::RELATION_STATEMENT;
    return is_own || pending.is_referenced ? pending.pipe : nullptr;
}

PipeSource PipeRegistry::OpenNamedPipe(ClientContext& context, const PipeId& id, const std::string& path) {
    const bool is_in_statement = IsInStatement(context);
    std::unique_lock lock(mutex_);
    if (!is_in_statement && entries_.contains(id) && entries_[id].current_pipe) {
        if (!entries_[id].current_pipe->HasEnded()) {
            throw duckdb::InvalidInputException(
                std::format("pipe '{}' cannot be read twice; a partly fetched result still reads it", path));
        }
        entries_.erase(id);
        pending_pipes_.erase(id);
    }
    auto pipe = FindOwnPipe(id, is_in_statement);
    const bool is_new = !pipe;
    if (is_new) {
        const auto pending = pending_pipes_.extract(id);
        lock.unlock();  // Opening waits for a writer.
        pipe = std::make_shared<RecordedPipe>(
            path, pending ? OpenNextWriter(*pending.mapped().pipe, path) : OpenPipeFile(path));
        lock.lock();
        if (!is_in_statement) {
            pending_pipes_[id] = {.pipe = pipe,
                                  .is_uncommitted = context.transaction.IsAutoCommit() && !HasActiveQuery(context)};
        }
    }
    if (const auto pending = pending_pipes_.find(id); pending != pending_pipes_.end() && pending->second.pipe == pipe) {
        pending->second.is_used |= is_in_statement;
        pending->second.is_outdated &= is_in_statement;
        pending->second.is_referenced &= is_in_statement;
    }
    if (is_in_statement) {
        entries_[id] = {.current_pipe = pipe,
                        .bound_pipe = pipe,
                        .is_used_by_execution = is_prepared_execution_,
                        .follows_planning_error = is_new && has_planning_error_};
    }
    return {.pipe = std::move(pipe), .is_scanning = GetScanningFlag(context)};
}

void PipeRegistry::RecordRelationReference(const duckdb::TableRef& relation) {
    const std::scoped_lock lock(mutex_);
    has_relation_reference_ = true;
    for (auto& [id, pending] : pending_pipes_) {
        // The path in the SQL can be relative to the home directory.
        const std::string file_name = std::filesystem::path(pending.pipe->GetPath()).filename();
        const std::string sql = relation.ToString();
        pending.is_referenced |= absl::StrContains(sql, duckdb::StringUtil::Replace(file_name, "'", "''") + '\'') ||
                                 absl::StrContains(sql, file_name + '"');
    }
}

bool PipeRegistry::CanRequestRebind() {
    const std::scoped_lock lock(mutex_);
    is_planning_ = true;
    is_first_attempt_ = true;
    has_planning_error_ = false;
    if (!is_prepared_execution_) {
        statement_type_.reset();
        has_relation_reference_ = false;
        // No query ends after a preparation that fails in a transaction, or that is not executed.
        for (auto& [id, entry] : entries_) {
            if (entry.current_pipe && entry.follows_planning_error) {
                pending_pipes_[id] = {.pipe = entry.current_pipe, .is_outdated = true};
            }
            entry.current_pipe.reset();
        }
        for (auto& [id, pending] : pending_pipes_) {
            pending = {.pipe = pending.pipe, .is_outdated = pending.is_outdated};
        }
    }
    return false;
}

RebindQueryInfo PipeRegistry::RecordStatementType(StatementType type) {
    statement_type_ = type;
    is_first_attempt_ = false;
    auto rebind = RebindQueryInfo::DO_NOT_REBIND;
    for (auto& [id, pending] : pending_pipes_) {
        if (pending.is_used && pending.is_outdated && !pending.is_referenced &&
            type != StatementType::RELATION_STATEMENT) {
            pending.is_used = false;
            entries_.erase(id);
            rebind = RebindQueryInfo::ATTEMPT_TO_REBIND;
        }
    }
    return rebind;
}

RebindQueryInfo PipeRegistry::OnPlanningError(ClientContext& /*context*/, duckdb::SQLStatement& statement,
                                              duckdb::ErrorData& /*error*/) {
    const std::scoped_lock lock(mutex_);
    const auto rebind = RecordStatementType(statement.type);
    has_planning_error_ = true;
    for (auto& [id, pending] : pending_pipes_) {
        pending.is_used = false;  // The relation keeps its pipe, unless a rebind opens it again.
    }
    return rebind;
}

RebindQueryInfo PipeRegistry::OnFinalizePrepare(ClientContext& /*context*/, duckdb::PreparedStatementData& statement,
                                                duckdb::PreparedStatementMode /*mode*/) {
    const std::scoped_lock lock(mutex_);
    if (statement.statement_type != StatementType::RELATION_STATEMENT && !has_relation_reference_) {
        for (auto& [id, pending] : pending_pipes_) {
            pending.is_outdated |= pending.is_used;
        }
    }
    return RecordStatementType(statement.statement_type);
}

void PipeRegistry::StartPreparedExecution() {
    const std::scoped_lock lock(mutex_);
    is_planning_ = true;
    is_prepared_execution_ = true;
    statement_type_ = StatementType::EXECUTE_STATEMENT;
}

RebindQueryInfo PipeRegistry::OnExecutePrepared(ClientContext& /*context*/,
                                                duckdb::PreparedStatementCallbackInfo& /*info*/,
                                                RebindQueryInfo /*current_rebind*/) {
    StartPreparedExecution();
    return RebindQueryInfo::DO_NOT_REBIND;
}

RebindQueryInfo PipeRegistry::OnRebindPreparedStatement(ClientContext& /*context*/,
                                                        duckdb::BindPreparedStatementCallbackInfo& /*info*/,
                                                        RebindQueryInfo /*current_rebind*/) {
    StartPreparedExecution();
    return RebindQueryInfo::DO_NOT_REBIND;
}

void PipeRegistry::OnTaskStart(ClientContext& context) {
    ++GetTaskDepth();
    if (!is_first_attempt_ && HasActiveQuery(context)) {  // A binding can run tasks too.
        is_planning_ = false;
    }
}

void PipeRegistry::OnTaskStop(ClientContext& /*context*/) { GetTaskDepth() = std::max(GetTaskDepth() - 1, 0); }

void PipeRegistry::QueryEnd(ClientContext& /*context*/, duckdb::optional_ptr<duckdb::ErrorData> error) {
    const std::scoped_lock lock(mutex_);
    if (error && error->HasError()) {
        statement_type_.reset();
    }
    ReleasePipes();
}

void PipeRegistry::TransactionCommit(duckdb::MetaTransaction& /*transaction*/, ClientContext& /*context*/) {
    const std::scoped_lock lock(mutex_);
    is_planning_ = false;
    for (auto& [id, pending] : pending_pipes_) {
        pending.is_uncommitted = false;
    }
}

/// A binding outside a query can have failed.
void PipeRegistry::TransactionRollback(duckdb::MetaTransaction& /*transaction*/, ClientContext& /*context*/) {
    const std::scoped_lock lock(mutex_);
    statement_type_.reset();
    std::erase_if(pending_pipes_, [](const auto& entry) { return entry.second.is_uncommitted; });
    ReleasePipes();
}

void PipeRegistry::ReleasePipes() {
    std::erase_if(pending_pipes_, [](const auto& entry) { return entry.second.is_used; });
    for (auto& [id, pending] : pending_pipes_) {
        pending.is_outdated = true;
        pending.is_referenced = false;
    }
    for (auto& [id, entry] : entries_) {
        if (statement_type_ == StatementType::PREPARE_STATEMENT && entry.current_pipe.use_count() == 1) {
            entry.unplanned_pipe = entry.current_pipe;
        }
        entry.current_pipe.reset();
    }
    std::erase_if(entries_, [](const auto& entry) {
        return entry.second.is_used_by_execution || entry.second.bound_pipe.expired();
    });
    *is_scanning_ = false;
    is_planning_ = false;
    is_first_attempt_ = false;
    has_planning_error_ = false;
    is_prepared_execution_ = false;
    statement_type_.reset();
}

}  // namespace splitplan
