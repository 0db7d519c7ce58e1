#include "gateway/engine/transaction_block.hpp"

#include <duckdb/main/valid_checker.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include "gateway/protocol/sql_error.hpp"

namespace splitplan {
namespace {

bool HasValidTransaction(duckdb::ClientContext& context) {
    return context.transaction.HasActiveTransaction() &&
           !duckdb::ValidChecker::IsInvalidated(context.transaction.ActiveTransaction());
}

}  // namespace

void TransactionBlock::Begin(bool is_explicit) {
    if (!is_open_) {
        database_.RunSql("BEGIN");
        is_open_ = true;
    }
    is_explicit_ = is_explicit_ || is_explicit;
}

void TransactionBlock::End(bool commits) {
    if (!is_open_) {
        return;
    }
    is_open_ = is_explicit_ = has_failed_ = false;
    savepoints_.clear();
    // DuckDB's COMMIT of an aborted transaction rolls it back and reports success.
    const bool is_valid = HasValidTransaction(database_.GetContext());
    try {
        database_.RunSql(commits && is_valid ? "COMMIT" : "ROLLBACK");
    } catch (const std::exception&) {
        if (!database_.GetContext().transaction.IsAutoCommit()) {  // An interrupt has preceded the statement.
            database_.GetContext().transaction.Rollback(nullptr);
        }
        throw;
    }
    if (commits && !is_valid) {
        throw SqlError(sqlstate::kInFailedSqlTransaction, "the transaction was aborted, and has been rolled back");
    }
}

void TransactionBlock::CreateSavepoint(const std::string& name) {
    if (!is_explicit_) {
        throw SqlError(sqlstate::kNoActiveSqlTransaction, "SAVEPOINT can only be used in a transaction block");
    }
    savepoints_.push_back({name, write_count_});
}

void TransactionBlock::ReleaseSavepoint(const std::string& name) { savepoints_.resize(GetSavepointIndex(name)); }

void TransactionBlock::RollBackToSavepoint(const std::string& name) {
    const size_t index = GetSavepointIndex(name);
    if (savepoints_[index].write_count != write_count_ || !HasValidTransaction(database_.GetContext())) {
        throw SqlError(sqlstate::kFeatureNotSupported,
                       "cannot roll back to savepoint \"{}\" after a write or a failed execution; use ROLLBACK", name);
    }
    savepoints_.resize(index + 1);
    has_failed_ = false;
}

size_t TransactionBlock::GetSavepointIndex(const std::string& name) const {
    const auto savepoint = std::ranges::find(savepoints_.rbegin(), savepoints_.rend(), name, &Savepoint::name);
    if (savepoint == savepoints_.rend()) {
        throw SqlError(sqlstate::kInvalidSavepointSpecification, "savepoint \"{}\" does not exist", name);
    }
    return savepoints_.rend() - savepoint - 1;
}

}  // namespace splitplan
