// Finds out from SQL text how a statement can depend on the columns that a table has.
#pragma once

#include <duckdb/common/case_insensitive_map.hpp>
#include <duckdb/main/client_context.hpp>

#include <string>

namespace splitplan {

/// The tokens of a statement, and of every local view, macro and prepared statement that it can name. It
/// needs neither the statement's parameters nor its files or data frames. Every answer errs toward a dependency.
class StatementText {
public:
    StatementText(duckdb::ClientContext& context, const std::string& sql);

    [[nodiscard]] bool HasWord(const std::string& word) const { return words_.contains(word); }

    /// Returns true if the statement can refer to the column `name` other than by its position or through a plain `*`.
    [[nodiscard]] bool CanSelectColumn(const std::string& name) const {
        return has_column_pattern_ || words_.contains(name);
    }
    /// Returns the highest n of a positional reference #n, or 0 if there is none.
    [[nodiscard]] uint64_t GetMaxPosition() const { return max_position_; }

private:
    void AddSql(const std::string& sql);
    /// Records that some of the statement's SQL is not available.
    void AddUnknownSql();

    duckdb::case_insensitive_set_t words_;  ///< Identifiers, keywords and strings, without their quotes.
    bool has_column_pattern_ = false;       ///< Such as `* EXCLUDE`, COLUMNS or NATURAL JOIN.
    bool has_dynamic_sql_ = false;          ///< It can name any view or macro.
    uint64_t max_position_ = 0;
};

/// Returns true if a local database has a view that a user has created.
bool HasLocalView(duckdb::ClientContext& context);

/// Makes the replacement scans of `database`, such as Python's, record that they have supplied SQL to a connection.
void ObserveReplacementScans(duckdb::DatabaseInstance& database);

/// Returns true if a statement of this connection has read a relation by its variable name. No text has that SQL.
bool HasBoundHiddenSql(duckdb::ClientContext& context);

}  // namespace splitplan
