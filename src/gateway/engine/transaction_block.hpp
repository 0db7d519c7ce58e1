// PostgreSQL's transaction states, on DuckDB's transactions.
#pragma once

#include "gateway/engine/session_database.hpp"

namespace splitplan {

/// An explicit block starts with BEGIN. An implicit one makes the statements of one Query message, or those up to a
/// Sync, atomic. Without a block, DuckDB commits each statement. Not thread-safe.
class TransactionBlock {
public:
    explicit TransactionBlock(SessionDatabase& database) : database_(database) {}

    [[nodiscard]] bool IsOpen() const { return is_open_; }
    [[nodiscard]] bool IsExplicit() const { return is_explicit_; }
    [[nodiscard]] bool HasFailed() const { return has_failed_; }
    /// Returns the status of ReadyForQuery.
    [[nodiscard]] char GetStatus() const { return has_failed_ ? 'E' : is_explicit_ ? 'T' : 'I'; }

    /// An open implicit block becomes explicit.
    void Begin(bool is_explicit);
    /// Does nothing without a block. The block ends even if the commit fails.
    void End(bool commits);
    /// An explicit block then accepts only its end or a rollback to a savepoint.
    void RecordFailure() { has_failed_ = is_explicit_; }
    /// Must precede the execution of a statement that can write.
    void RecordWrite(bool changes_warehouse) {
        ++write_count_;
        autocommit_count_ += changes_warehouse && !is_open_ ? 1 : 0;
    }
    /// Returns the number of started statements that the cluster commits by itself.
    [[nodiscard]] uint64_t GetAutocommitCount() const { return autocommit_count_; }

    void CreateSavepoint(const std::string& name);
    void ReleaseSavepoint(const std::string& name);
    /// DuckDB has no savepoints, so this throws if there is a write to undo or DuckDB has aborted the transaction.
    void RollBackToSavepoint(const std::string& name);

private:
    struct Savepoint {
        std::string name;
        uint64_t write_count = 0;
    };

    [[nodiscard]] size_t GetSavepointIndex(const std::string& name) const;

    SessionDatabase& database_;
    bool is_open_ = false;
    bool is_explicit_ = false;
    bool has_failed_ = false;
    uint64_t write_count_ = 0;
    uint64_t autocommit_count_ = 0;
    std::vector<Savepoint> savepoints_;
};

}  // namespace splitplan
