// Splits SQL text into statements, and parses those of PostgreSQL's sessions that DuckDB lacks.
#pragma once

#include <duckdb/parser/sql_statement.hpp>

#include <optional>
#include <variant>

namespace splitplan {

struct EmptyCommand {};
/// A statement that DuckDB runs.
struct QueryCommand {};
struct BeginCommand {
    std::optional<bool> is_read_only;
};
struct EndCommand {
    bool commits = false;
};
struct SavepointCommand {
    enum class Action : uint8_t { kCreate, kRelease, kRollBack };

    Action action = Action::kCreate;
    std::string name;
};
struct SetCommand {
    std::string name;                  ///< Empty for RESET ALL.
    std::optional<std::string> value;  ///< nullopt restores the default.
    bool is_local = false;
    bool has_parameter = false;  ///< Whether the value is that of $1.
};
struct DeclareCommand {
    std::string cursor_name;
    bool is_binary = false;
    bool has_hold = false;
};
struct FetchCommand {
    std::string cursor_name;
    uint64_t max_row_count = 1;
    bool is_move = false;
};
struct CloseCommand {
    std::optional<std::string> cursor_name;  ///< nullopt for ALL.
};
struct DeallocateCommand {
    std::optional<std::string> statement_name;  ///< nullopt for ALL.
};
struct DiscardCommand {};
struct CopyOutCommand {
    enum class Format : uint8_t { kText, kCsv, kBinary };

    Format format = Format::kText;
    bool has_header = false;
    char delimiter = '\t';
    std::string null_text;
};
using Command =
    std::variant<EmptyCommand, QueryCommand, BeginCommand, EndCommand, SavepointCommand, SetCommand, DeclareCommand,
                 FetchCommand, CloseCommand, DeallocateCommand, DiscardCommand, CopyOutCommand>;

struct Statement {
    Command command;
    std::string tag;  ///< That of CommandComplete, without a row count.
    /// What DuckDB runs for a QueryCommand, DeclareCommand or CopyOutCommand.
    std::shared_ptr<const duckdb::SQLStatement> query;
    bool reads_catalog = false;             ///< Whether `query` names a view of pg_catalog or information_schema.
    bool is_select = false;                 ///< Whether `query` is a SELECT or a PIVOT.
    bool can_return_rows = false;           ///< If false, `query` does not.
    bool has_returning = false;             ///< Whether `query` has a RETURNING clause.
    bool has_parameter_arithmetic = false;  ///< Whether a $n is an operand of + - * / or %.
    size_t parameter_count = 0;             ///< The highest n of a $n.
};

/// Omits empty statements. Throws the first syntax error, or the refusal of a statement that the gateway never runs.
std::vector<Statement> ParseStatements(const std::string& sql);

}  // namespace splitplan
