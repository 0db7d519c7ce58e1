#include "gateway/statements/statement.hpp"

#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/statement/multi_statement.hpp>

#include <charconv>
#include <utf8proc_wrapper.hpp>

#include "gateway/catalog/catalog_definitions.hpp"
#include "gateway/catalog/query_rewrite.hpp"
#include "gateway/engine/session_parameters.hpp"
#include "gateway/protocol/sql_error.hpp"
#include "gateway/statements/sql_tokens.hpp"
#include "gateway/statements/statement_policy.hpp"

namespace splitplan {
namespace {

using Tokens = std::span<const SqlToken>;

std::optional<uint64_t> TryParseCount(std::string_view text) {
    uint64_t count = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
    return error == std::errc() && end == text.end() ? std::optional(count) : std::nullopt;
}

/// Returns the text of `tokens` without the qualifier pg_catalog, which DuckDB accepts for neither operators,
/// collations and types nor most functions.
std::string RemoveCatalogQualifiers(Tokens tokens) {
    std::string sql;
    const char* position = tokens.empty() ? nullptr : tokens.front().text.begin();
    for (TokenReader reader(tokens); !reader.GetRemainder().empty();) {
        sql.append(position, reader.GetRemainder().front().text.begin());
        if (reader.TryRead("operator ( pg_catalog .")) {
            sql += std::format(" {} ", reader.ReadToken().text);
            reader.Require(")");
        } else if (!reader.TryReadAny({"collate pg_catalog . default", "pg_catalog .", "\"pg_catalog\" ."})) {
            sql += reader.ReadToken().text;
        }
        position = tokens[tokens.size() - reader.GetRemainder().size() - 1].text.end();
    }
    return sql;
}

std::string ChooseCommandTag(Tokens tokens, duckdb::StatementType type) {
    using enum duckdb::StatementType;
    switch (type) {
        case SELECT_STATEMENT:
        case CALL_STATEMENT:
        case PRAGMA_STATEMENT:
            return "SELECT";
        case INSERT_STATEMENT:
            return "INSERT 0";
        case UPDATE_STATEMENT:
            return "UPDATE";
        case DELETE_STATEMENT:
            return "DELETE";
        case MERGE_INTO_STATEMENT:
            return "MERGE";
        default:
            break;
    }
    TokenReader reader(tokens);
    std::string tag = reader.ReadToken().GetValue();
    if (tag == "create" || tag == "drop" || tag == "alter") {
        while (reader.TryReadAny({"or replace", "local", "temp", "temporary", "unique", "recursive"})) {
        }
        tag += " " + reader.ReadToken().GetValue();
    }
    return duckdb::StringUtil::Upper(tag);
}

/// The memory of DuckDB's parser is quadratic in the number of CTEs, and outside the connection's limit.
void RequireCteLimit(Tokens tokens) {
    constexpr size_t kMaxCteCount = 500;
    size_t cte_count = 0;
    for (size_t index = 1; index < tokens.size(); ++index) {
        cte_count +=
            tokens[index].Matches("(") && (tokens[index - 1].Matches("as") || tokens[index - 1].Matches("materialized"))
                ? 1
                : 0;
    }
    if (cte_count > kMaxCteCount) {
        throw SqlError(sqlstate::kProgramLimitExceeded, "the statement has {} CTEs; the limit is {}", cte_count,
                       kMaxCteCount);
    }
}

std::shared_ptr<const duckdb::SQLStatement> ParseQuery(Tokens tokens, bool preserves_case) {
    RequireCteLimit(tokens);
    duckdb::ParserOptions options;
    options.preserve_identifier_case = preserves_case;
    duckdb::Parser parser(options);
    const std::string sql = RemoveCatalogQualifiers(tokens);
    try {
        parser.ParseQuery(sql);
    } catch (const duckdb::ParserException& exception) {
        duckdb::ErrorData error(exception);
        error.AddErrorLocation(sql);
        error.Throw();
    }
    if (parser.statements.size() != 1) {
        TokenReader(tokens).ThrowSyntaxError();
    }
    return std::move(parser.statements[0]);
}

Statement ParseDuckDbStatement(Tokens tokens) {
    Statement statement{.command = QueryCommand{}, .query = ParseQuery(tokens, /*preserves_case=*/true)};
    const auto can_name_catalog = [](const SqlToken& token) {
        const std::string name = token.GetValue();
        return name == "information_schema" || IsCatalogRelation(name);
    };
    statement.reads_catalog = std::ranges::any_of(tokens, can_name_catalog) && ReadsCatalog(*statement.query);
    if (statement.reads_catalog) {  // Drivers look the result's columns up by their lower-case names.
        statement.query = ParseQuery(tokens, /*preserves_case=*/false);
    }
    const duckdb::SQLStatement* query = statement.query.get();
    if (query->type == duckdb::StatementType::MULTI_STATEMENT) {
        query = query->Cast<duckdb::MultiStatement>().statements.back().get();
    }
    if (query->type != duckdb::StatementType::PRAGMA_STATEMENT) {  // Its expansion is checked.
        RequirePermittedStatement(*statement.query);
    }
    statement.tag = ChooseCommandTag(tokens, query->type);
    statement.is_select = query->type == duckdb::StatementType::SELECT_STATEMENT;
    statement.has_returning =
        std::ranges::any_of(tokens, [](const SqlToken& token) { return token.Matches("returning"); });
    statement.can_return_rows = statement.tag == "SELECT" || statement.tag == "EXPLAIN" || statement.tag == "EXECUTE" ||
                                statement.has_returning;
    statement.has_parameter_arithmetic =
        std::ranges::adjacent_find(tokens, [](const SqlToken& left, const SqlToken& right) {
            const auto is_operator = [](const SqlToken& token) {
                return token.text.find_first_not_of("+-*/%") == std::string_view::npos;
            };
            return (left.text.starts_with('$') && is_operator(right)) ||
                   (is_operator(left) && right.text.starts_with('$'));
        }) != tokens.end();
    for (const auto& [identifier, index] : query->named_param_map) {
        const auto number = TryParseCount(identifier);
        if (!number || *number == 0 || *number > UINT16_MAX) {
            throw SqlError(sqlstate::kSyntaxError, "parameter ${} is not one of $1 to ${}", identifier, UINT16_MAX);
        }
        statement.parameter_count = std::max(statement.parameter_count, *number);
    }
    return statement;
}

/// Returns `command` with the query of `tokens`, which must be a SELECT.
Statement ParseNestedQuery(Tokens tokens, Command command, const std::string& tag) {
    Statement statement = ParseDuckDbStatement(tokens);
    if (!statement.is_select) {
        throw SqlError(sqlstate::kFeatureNotSupported, "{} needs a SELECT, but has {}", tag, statement.tag);
    }
    statement.command = std::move(command);
    statement.tag = tag;
    return statement;
}

/// Returns whether the modes say READ ONLY or READ WRITE. Every isolation level reads one snapshot.
std::optional<bool> ReadTransactionModes(TokenReader& reader) {
    std::optional<bool> is_read_only;
    while (!reader.GetRemainder().empty()) {
        if (reader.TryRead("read only")) {
            is_read_only = true;
        } else if (reader.TryRead("read write")) {
            is_read_only = false;
        } else if (!reader.TryReadAny({",", "deferrable", "not deferrable", "isolation level serializable",
                                       "isolation level repeatable read", "isolation level read committed",
                                       "isolation level read uncommitted"})) {
            reader.ThrowSyntaxError();
        }
    }
    return is_read_only;
}

std::optional<Statement> TryReadTransactionCommand(TokenReader& reader) {
    using enum SavepointCommand::Action;
    const auto read_savepoint = [&](SavepointCommand::Action action, const char* tag) {
        reader.TryRead("savepoint");
        return Statement{SavepointCommand{action, reader.ReadToken().GetValue()}, tag};
    };
    if (reader.TryReadAny({"begin transaction", "begin work", "begin", "start transaction"})) {
        return Statement{BeginCommand{ReadTransactionModes(reader)}, "BEGIN"};
    }
    if (const bool commits = reader.TryReadAny({"commit", "end"});
        commits || reader.TryReadAny({"rollback", "abort"})) {
        reader.TryReadAny({"transaction", "work"});
        if (!commits && reader.TryRead("to")) {
            return read_savepoint(kRollBack, "ROLLBACK");
        }
        return Statement{EndCommand{commits}, commits ? "COMMIT" : "ROLLBACK"};
    }
    if (reader.TryRead("savepoint")) {
        return read_savepoint(kCreate, "SAVEPOINT");
    }
    return reader.TryRead("release") ? std::optional(read_savepoint(kRelease, "RELEASE")) : std::nullopt;
}

std::string ReadParameterName(TokenReader& reader) {
    return reader.TryRead("time zone")                     ? "timezone"
           : reader.TryRead("transaction isolation level") ? "transaction_isolation"
           : reader.TryRead("names")                       ? "client_encoding"
           : reader.TryRead("schema")                      ? "search_path"
                                                           : reader.ReadToken().GetValue();
}

SetCommand ReadSetCommand(TokenReader& reader) {
    const bool sets_default = reader.TryRead("session characteristics as transaction");
    if (sets_default || reader.TryRead("transaction")) {
        const auto is_read_only = ReadTransactionModes(reader);
        if (!is_read_only) {
            return {.name = "transaction_isolation"};
        }
        return {sets_default ? "default_transaction_read_only" : "transaction_read_only", *is_read_only ? "on" : "off",
                !sets_default};
    }
    reader.TryReadAny({"session", "global"});
    const bool is_local = reader.TryRead("local");
    SetCommand command{.name = ReadParameterName(reader), .is_local = is_local};
    reader.TryReadAny({"=", "to"});
    command.has_parameter = reader.TryRead("$1");
    if (!command.has_parameter && !reader.TryReadAny({"default", "local", "null"})) {
        if (std::ranges::any_of(reader.GetRemainder(), [](const SqlToken& token) {
                return token.text.starts_with('$') || token.text.starts_with('?');
            })) {
            reader.ThrowSyntaxError();
        }
        command.value = "";
        do {  // A list of words, strings and signed numbers.
            *command.value += command.value->empty() ? "" : ", ";
            *command.value += reader.TryRead("-") ? "-" : "";
            *command.value += reader.ReadToken().GetValue(/*keeps_case=*/true);
            while (reader.TryRead(".")) {
                *command.value += "." + reader.ReadToken().GetValue();
            }
        } while (reader.TryRead(","));
    }
    return command;
}

std::optional<Statement> TryReadParameterCommand(TokenReader& reader) {
    if (reader.TryReadAny({"set variable", "reset variable"})) {
        return std::nullopt;
    }
    if (reader.TryRead("set")) {
        const SetCommand command = ReadSetCommand(reader);
        return Statement{.command = command, .tag = "SET", .parameter_count = command.has_parameter ? 1U : 0U};
    }
    if (reader.TryRead("reset")) {
        reader.TryReadAny({"session", "global"});
        return Statement{SetCommand{.name = reader.TryRead("all") ? "" : ReadParameterName(reader)}, "RESET"};
    }
    if (reader.TryRead("show")) {
        // DuckDB's SHOW describes a table.
        if (const std::string name = ReadParameterName(reader); SessionParameters::IsParameter(name)) {
            const std::string sql =
                std::format("SELECT gateway_parameter({}) AS {}", duckdb::KeywordHelper::WriteQuoted(name),
                            duckdb::KeywordHelper::WriteQuoted(name, '"'));
            return ParseNestedQuery(TokenizeSql(sql), QueryCommand{}, "SHOW");
        }
    }
    return std::nullopt;
}

Statement ReadDeclareCommand(TokenReader& reader) {
    DeclareCommand command{.cursor_name = reader.ReadToken().GetValue(), .is_binary = reader.TryRead("binary")};
    while (reader.TryReadAny({"insensitive", "asensitive", "no scroll"})) {
    }
    reader.Require("cursor");
    command.has_hold = !reader.TryRead("without hold") && reader.TryRead("with hold");
    reader.Require("for");
    return ParseNestedQuery(std::exchange(reader, TokenReader({})).GetRemainder(), command, "DECLARE CURSOR");
}

Statement ReadFetchCommand(TokenReader& reader, bool is_move) {
    FetchCommand command{.is_move = is_move};
    reader.TryReadAny({"forward", "next"});
    if (reader.TryRead("all")) {
        command.max_row_count = UINT64_MAX;
    } else if (const Tokens remainder = reader.GetRemainder(); remainder.size() > 1) {
        if (const uint64_t count = TryParseCount(remainder[0].text).value_or(0); count > 0) {
            command.max_row_count = count;
            reader.ReadToken();
        }
    }
    reader.TryReadAny({"from", "in"});
    if (reader.GetRemainder().size() > 1) {
        throw SqlError(sqlstate::kFeatureNotSupported, "a cursor can only move forward, but the direction is {}",
                       reader.GetRemainder()[0].text);
    }
    command.cursor_name = reader.ReadToken().GetValue();
    return {command, is_move ? "MOVE" : "FETCH"};
}

std::optional<Statement> TryReadCursorCommand(TokenReader& reader) {
    const auto read_name = [&] {
        return reader.TryRead("all") ? std::nullopt : std::optional(reader.ReadToken().GetValue());
    };
    if (reader.TryRead("declare")) {
        return ReadDeclareCommand(reader);
    }
    if (const bool is_move = reader.TryRead("move"); is_move || reader.TryRead("fetch")) {
        return ReadFetchCommand(reader, is_move);
    }
    if (reader.TryRead("close")) {
        return Statement{CloseCommand{read_name()}, "CLOSE CURSOR"};
    }
    if (reader.TryReadAny({"deallocate prepare", "deallocate"})) {
        return Statement{DeallocateCommand{read_name()}, "DEALLOCATE"};
    }
    return reader.TryRead("discard all") ? std::optional(Statement{DiscardCommand{}, "DISCARD ALL"}) : std::nullopt;
}

CopyOutCommand ReadCopyOptions(TokenReader& reader) {
    using enum CopyOutCommand::Format;
    CopyOutCommand command;
    std::optional<std::string> delimiter;
    std::optional<std::string> null_text;
    while (!reader.GetRemainder().empty()) {
        if (reader.TryReadAny({"csv", "'csv'"})) {
            command.format = kCsv;
        } else if (reader.TryReadAny({"binary", "'binary'"})) {
            command.format = kBinary;
        } else if (reader.TryRead("header")) {
            command.has_header = reader.TryReadAny({"true", "on", "1"}) || !reader.TryReadAny({"false", "off", "0"});
        } else if (reader.TryReadAny({"delimiter as", "delimiter"})) {
            delimiter = reader.ReadToken().GetValue();
        } else if (reader.TryReadAny({"null as", "null"})) {
            null_text = reader.ReadToken().GetValue();
        } else if (!reader.TryReadAny({"with", "(", ")", ",", "format", "text", "'text'"})) {
            reader.ThrowSyntaxError();
        }
    }
    if (delimiter && (delimiter->size() != 1 || delimiter->find_first_of(",;|\t ") != 0)) {
        throw SqlError(sqlstate::kFeatureNotSupported, "DELIMITER '{}' is not one of , ; | space and tab", *delimiter);
    }
    command.delimiter = delimiter.value_or(command.format == kCsv ? "," : "\t")[0];
    command.null_text = null_text.value_or(command.format == kCsv ? "" : "\\N");
    return command;
}

std::optional<Statement> TryReadCopyOutCommand(TokenReader& reader) {
    if (!reader.TryRead("copy")) {
        return std::nullopt;
    }
    const Tokens tokens = reader.GetRemainder();
    Tokens source;
    while (!reader.TryRead("to stdout")) {
        if (reader.TryRead("from stdin")) {
            throw SqlError(sqlstate::kFeatureNotSupported,
                           "COPY FROM STDIN is not supported; use INSERT, a file under --files, or `splitplan load`");
        }
        if (reader.GetRemainder().empty()) {
            return std::nullopt;
        }
        source = {tokens.data(), &reader.ReadToken() + 1};
    }
    const CopyOutCommand command = ReadCopyOptions(reader);
    const auto parenthesis = std::ranges::find_if(source, [](const SqlToken& token) { return token.Matches("("); });
    if (parenthesis == source.begin()) {
        return ParseNestedQuery(source, command, "COPY");
    }
    const Tokens columns(parenthesis, source.end());
    const std::string sql = std::format(
        "SELECT {}\nFROM {}", columns.size() < 2 ? "*" : GetTokenRangeText(columns.subspan(1, columns.size() - 2)),
        GetTokenRangeText({source.begin(), parenthesis}));
    return ParseNestedQuery(TokenizeSql(sql), command, "COPY");
}

Statement ParseStatement(Tokens tokens) {
    for (const auto try_read :
         {TryReadTransactionCommand, TryReadParameterCommand, TryReadCursorCommand, TryReadCopyOutCommand}) {
        TokenReader reader(tokens);
        if (auto statement = try_read(reader)) {
            reader.RequireEnd();
            return std::move(*statement);
        }
    }
    return ParseDuckDbStatement(tokens);
}

}  // namespace

std::vector<Statement> ParseStatements(const std::string& sql) {
    if (!duckdb::Utf8Proc::IsValid(sql.data(), sql.size())) {
        throw SqlError(sqlstate::kCharacterNotInRepertoire, "the SQL text is not valid UTF-8");
    }
    std::vector<Statement> statements;
    const std::vector<SqlToken> tokens = TokenizeSql(sql);
    for (auto start = tokens.begin(); start != tokens.end();) {
        const auto end = std::find_if(start, tokens.end(), [](const SqlToken& token) { return token.Matches(";"); });
        if (end != start) {
            statements.push_back(ParseStatement({start, end}));
        }
        start = end == tokens.end() ? end : end + 1;
    }
    return statements;
}

}  // namespace splitplan
