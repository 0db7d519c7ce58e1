// libexec/splitplan-sql, which runs the script of `splitplan sql --format csv|json`. It links only DuckDB.
// Usage: splitplan-sql csv|json STARTUP_SQL [-c SQL | -f FILE]. Without either option, it reads standard input.
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/main/database.hpp>
#include <duckdb/main/extension/extension_loader.hpp>
#include <duckdb/parser/parser.hpp>

#include <atomic>
#include <csignal>
#include <fstream>
#include <iostream>

#include "cli/script_runner/result_writer.hpp"

namespace splitplan {
namespace {

std::atomic<bool> has_received_interrupt = false;
std::atomic<duckdb::ClientContext*> interruptible_context = nullptr;

void HandleInterrupt(int /*signal_number*/) {
    has_received_interrupt = true;
    if (duckdb::ClientContext* context = interruptible_context) {
        context->interrupted = true;
    }
}

void ThrowIfInterrupted() {
    if (has_received_interrupt) {
        throw duckdb::InterruptException();
    }
}

/// The function `getenv` of DuckDB's shell.
void GetEnvironmentVariables(duckdb::DataChunk& names, duckdb::ExpressionState& state, duckdb::Vector& values) {
    if (!duckdb::DBConfig::GetConfig(state.GetContext()).options.enable_external_access) {
        throw duckdb::PermissionException("getenv is disabled while enable_external_access=false");
    }
    duckdb::UnaryExecutor::Execute<duckdb::string_t, duckdb::string_t>(
        names.data[0], values, names.size(), [&](duckdb::string_t name) {
            return duckdb::StringVector::AddString(values, duckdb::FileSystem::GetEnvVariable(name.GetString()));
        });
}

/// Runs statements in order, and throws the first error.
class ScriptRunner {
public:
    ScriptRunner(duckdb::DuckDB& database, ResultFormat format) : connection_(database), format_(format) {
        interruptible_context = connection_.context.get();
    }
    ScriptRunner(const ScriptRunner&) = delete;
    ScriptRunner& operator=(const ScriptRunner&) = delete;
    ~ScriptRunner() { interruptible_context = nullptr; }

    /// Runs each statement once its line has arrived, because the writer of `input` can wait for its result.
    void RunLines(std::istream& input) {
        std::string text;
        for (std::string line; std::getline(input, line);) {
            const bool starts_statement = text.find_first_not_of(" \t\r\n") == std::string::npos;
            if (starts_statement && line.starts_with('#')) {  // A comment, as in DuckDB's shell.
                continue;
            }
            text += line + '\n';
            if (line.find(';') != std::string::npos) {
                text.erase(0, RunTerminatedStatements(text));
            }
        }
        if (input.bad()) {
            ThrowIfInterrupted();
            throw duckdb::IOException("cannot read the script");
        }
        RunStatement(text);
    }

    /// Runs no statement if `text` has a syntax error.
    void RunText(const std::string& text) {
        ParseStatements(text);
        RunStatement(text.substr(RunTerminatedStatements(text)));
    }

private:
    duckdb::vector<duckdb::unique_ptr<duckdb::SQLStatement>> ParseStatements(const std::string& text) {
        duckdb::Parser parser(connection_.context->GetParserOptions());
        try {
            parser.ParseQuery(text);
        } catch (const duckdb::ParserException& exception) {
            duckdb::ErrorData error(exception);
            if (error.RawMessage().starts_with("syntax error at or near \".\"") &&
                (text.starts_with('.') || text.find("\n.") != std::string::npos)) {
                throw duckdb::ParserException(
                    "--format csv and json run only SQL; use COPY instead of .once, .output and .import, or run the "
                    "shell's dot commands with --format table");
            }
            connection_.context->ProcessError(error, text);
            error.Throw();
        }
        return std::move(parser.statements);
    }

    /// Returns the length of the prefix of `text` that it has run. A statement can change how the next is parsed.
    size_t RunTerminatedStatements(const std::string& text) {
        size_t start = 0;
        for (const duckdb::SimplifiedToken& token : duckdb::Parser::Tokenize(text)) {
            if (text[token.start] == ';') {
                RunStatement(text.substr(start, token.start + 1 - start));
                start = token.start + 1;
            }
        }
        return start;
    }

    void RunStatement(const std::string& text) {
        ThrowIfInterrupted();
        auto statements = ParseStatements(text);
        connection_.context->HandlePragmaStatements(statements);
        for (auto& statement : statements) {
            ThrowIfInterrupted();
            const auto result = connection_.Query(std::move(statement));
            if (result->HasError()) {
                result->ThrowError();
            }
            if (result->properties.return_type == duckdb::StatementReturnType::QUERY_RESULT &&
                result->statement_type != duckdb::StatementType::PRAGMA_STATEMENT) {
                WriteQueryResult(*connection_.context, *result, format_);
            }
        }
    }

    duckdb::Connection connection_;
    ResultFormat format_;
};

void RunScript(const std::vector<std::string>& arguments) {
    struct sigaction interrupt_action{};  // Without SA_RESTART, the signal also ends a read of the script.
    interrupt_action.sa_handler = HandleInterrupt;
    sigaction(SIGINT, &interrupt_action, nullptr);

    duckdb::DBConfig config;
    config.options.allow_unsigned_extensions = true;
    duckdb::DuckDB database(nullptr, &config);
    duckdb::ExtensionLoader(*database.instance, "splitplan_sql")
        .RegisterFunction(duckdb::ScalarFunction("getenv", {duckdb::LogicalTypeId::VARCHAR},
                                                 duckdb::LogicalTypeId::VARCHAR, GetEnvironmentVariables));
    ScriptRunner runner(database, arguments.at(1) == "csv" ? ResultFormat::kCsv : ResultFormat::kJson);
    runner.RunText(arguments.at(2));
    if (arguments.size() == 3) {
        runner.RunLines(std::cin);
    } else if (arguments[3] == "-c") {
        runner.RunText(arguments.at(4));
    } else if (std::ifstream script(arguments.at(4)); script) {
        runner.RunLines(script);
    } else {
        throw duckdb::IOException("cannot open the script %s", arguments[4]);
    }
}

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) {
    try {
        splitplan::RunScript({argv, argv + argc});
        return EXIT_SUCCESS;
    } catch (const std::exception& exception) {
        std::cerr << duckdb::ErrorData(exception).Message() << '\n';
        return EXIT_FAILURE;
    }
}
