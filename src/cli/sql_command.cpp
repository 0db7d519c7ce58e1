#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <sysexits.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <ext/stdio_filebuf.h>
#include <future>
#include <iomanip>
#include <iostream>
#include <regex>

#include "base/error.hpp"
#include "base/file.hpp"
#include "base/thread.hpp"
#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "cli/script_inspection.hpp"
#include "deploy/installation.hpp"

namespace splitplan {
namespace {

struct SqlArguments {
    ClientOptions client;
    std::optional<std::string> sql;
    std::string script_path;
    std::string format = "table";
};

enum class ShellMode : uint8_t { kInteractive, kBatch };

/// DuckDB's shell omits empty JSON results and cuts text at a NUL character, so libexec/splitplan-sql writes CSV and
/// JSON.
bool UsesDuckDbShell(const SqlArguments& arguments, ShellMode mode) {
    return mode == ShellMode::kInteractive || arguments.format == "table";
}

/// Returns the content of the pipe on standard input without consuming it. Returns "" unless its writer closes it at
/// once, as `echo` and `cat` do; another writer may wait for the result of each statement.
std::string PeekClosedPipe() {
    constexpr int kCloseTimeoutMilliseconds = 10;
    pollfd input{.fd = STDIN_FILENO, .events = POLLHUP};
    int byte_count = 0;
    std::array<int, 2> copy_pipe{};
    if (poll(&input, 1, kCloseTimeoutMilliseconds) != 1 || ioctl(STDIN_FILENO, FIONREAD, &byte_count) != 0 ||
        pipe2(copy_pipe.data(), O_CLOEXEC) != 0) {
        return "";
    }
    std::string script(byte_count, '\0');
    const bool is_complete = tee(STDIN_FILENO, copy_pipe[1], script.size(), SPLICE_F_NONBLOCK) == byte_count &&
                             read(copy_pipe[0], script.data(), script.size()) == byte_count;
    std::ranges::for_each(copy_pipe, close);
    return is_complete ? script : "";
}

/// Returns the SQL of `arguments` or of standard input. Returns "" for an open stream, and for a file of such a size
/// that start-up time is negligible.
std::string ReadScript(const SqlArguments& arguments) {
    constexpr uint64_t kMaxScriptBytes = 4 << 20;
    constexpr auto kInputPath = "/proc/self/fd/0";
    if (arguments.sql) {
        return *arguments.sql;
    }
    std::error_code error;
    if (!arguments.script_path.empty()) {
        const uint64_t byte_count = std::filesystem::file_size(arguments.script_path, error);
        return error || byte_count > kMaxScriptBytes ? "" : ReadFile(arguments.script_path);
    }
    if (std::filesystem::is_fifo(kInputPath, error)) {
        return PeekClosedPipe();
    }
    const uint64_t byte_count = std::filesystem::file_size(kInputPath, error);
    std::string script(error || byte_count > kMaxScriptBytes ? 0 : byte_count, '\0');
    return pread(STDIN_FILENO, script.data(), script.size(), 0) == std::ssize(script) ? script : "";
}

std::string BuildStartupSql(const SqlArguments& arguments, ShellMode mode) {
    // QuoteSqlString would link DuckDB into bin/splitplan.
    const auto quote_text = [](const std::string& text) {
        return (std::ostringstream() << std::quoted(text, '\'', '\'')).str();
    };
    const std::string load_sql = "LOAD " + quote_text(GetExtensionPath("splitplan"));
    // The extension reads the token from the environment, so it appears on no command line.
    const std::string attach_sql =
        std::format("ATTACH {} AS wh (PROFILE {})", quote_text("splitplan:" + arguments.client.endpoints),
                    quote_text(arguments.client.profile));
    constexpr auto kSearchPath = "'memory.main,wh.main'";
    const std::string shell_load_sql = std::format("LOAD {}; ", quote_text(GetExtensionPath("splitplan_shell")));
    const bool is_batch = mode == ShellMode::kBatch;
    const std::string script = is_batch ? ReadScript(arguments) : "";
    const std::string output_sql =
        UsesDuckDbShell(arguments, mode) ? std::format("; PRAGMA check_format({})", quote_text(arguments.format)) : "";
    if (is_batch && CanDeferWarehouse(script)) {
        return std::format("{}PRAGMA defer_warehouse({}, {}, {}){}", shell_load_sql, quote_text(load_sql),
                           quote_text(attach_sql), kSearchPath, output_sql);
    }
    return std::format("{}SET autoinstall_known_extensions = false; {}; {}; SET search_path = {}{}", shell_load_sql,
                       load_sql, attach_sql, kSearchPath, output_sql);
}

std::vector<std::string> BuildShellArguments(const SqlArguments& arguments, ShellMode mode) {
    const std::string startup_sql = BuildStartupSql(arguments, mode);
    std::vector<std::string> shell_arguments;
    const auto add_arguments = [&](std::initializer_list<std::string> added_arguments) {
        shell_arguments.insert(shell_arguments.end(), added_arguments);
    };
    if (!UsesDuckDbShell(arguments, mode)) {
        add_arguments({GetBundledProgramPath("splitplan-sql"), arguments.format, startup_sql});
    } else if (mode == ShellMode::kBatch) {
        add_arguments({GetBundledProgramPath("duckdb"), "-unsigned", "-bail", "-cmd", startup_sql, "-batch", "-init",
                       "/dev/null", "-cmd", ".maxrows -1"});
    } else {
        add_arguments(
            {GetBundledProgramPath("duckdb"), "-unsigned", "-bail", "-cmd", startup_sql, "-cmd", ".bail off"});
        if (arguments.format == "csv") {
            add_arguments({"-csv", "-nullvalue", ""});
        } else if (arguments.format == "json") {
            add_arguments({"-json"});
        }
    }
    if (arguments.sql) {
        add_arguments({"-c", *arguments.sql});
    } else if (!arguments.script_path.empty()) {
        add_arguments({"-f", arguments.script_path});
    }
    return shell_arguments;
}

[[noreturn]] void ExecuteProgram(std::vector<std::string> arguments) {
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](std::string& argument) { return argument.data(); });
    execv(pointers[0], pointers.data());
    ThrowSystemError("execute", arguments[0]);
}

/// Copies the shell's error messages to stderr. Returns whether the first error code in them is retryable.
bool ForwardErrorMessages(int descriptor) {
    constexpr size_t kMaxPrefixBytes = 500;
    std::optional<Error> first_error;
    __gnu_cxx::stdio_filebuf<char> buffer(descriptor, std::ios::in);
    std::istream messages(&buffer);
    for (std::string line; std::getline(messages, line);) {
        static const std::regex kErrorCodePattern(R"(: ([A-Z_]+( \(retryable\))?: ))");
        std::cerr << line << '\n';
        line.resize(std::min(line.size(), kMaxPrefixBytes));
        if (std::smatch match; !first_error && std::regex_search(line, match, kErrorCodePattern)) {
            first_error = Error::Parse(match.str(1));
        }
    }
    return first_error && first_error->IsRetryable();
}

/// Copies the shell's output to stdout, and exits if a write fails.
void ForwardOutput(int descriptor) {
    std::array<char, 1 << 16> buffer{};
    for (ssize_t size = 0; (size = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()))) > 0;) {
        if (!std::cout.write(buffer.data(), size).flush()) {
            std::cerr << "cannot write the result to standard output\n";
            std::_Exit(EXIT_FAILURE);
        }
    }
}

/// The shell exits with status 1 for every error, so it runs as a child whose messages decide the status.
int RunBatchShell(const SqlArguments& arguments) {
    if (!arguments.script_path.empty() && access(arguments.script_path.c_str(), R_OK) != 0) {
        ThrowSystemError("open", arguments.script_path);
    }
    std::array<int, 2> error_pipe{};
    std::array<int, 2> output_pipe{};
    const bool has_pipes = pipe2(error_pipe.data(), O_CLOEXEC) == 0 && pipe2(output_pipe.data(), O_CLOEXEC) == 0;
    const pid_t shell_pid = has_pipes ? fork() : -1;
    if (shell_pid < 0) {
        ThrowSystemError("start", "duckdb");
    }
    if (shell_pid == 0) {
        prctl(PR_SET_PDEATHSIG, SIGINT);  // Makes the shell cancel its query and exit.
        dup2(error_pipe[1], STDERR_FILENO);
        // The shell ignores errors when it writes to a file, such as a full disk. A pipe or terminal is not seekable.
        if (UsesDuckDbShell(arguments, ShellMode::kBatch) && lseek(STDOUT_FILENO, 0, SEEK_CUR) >= 0) {
            dup2(output_pipe[1], STDOUT_FILENO);
        }
        ExecuteProgram(BuildShellArguments(arguments, ShellMode::kBatch));
    }
    close(error_pipe[1]);
    close(output_pipe[1]);
    auto is_retryable = StartAsyncTask(ForwardErrorMessages, error_pipe[0]);
    ForwardOutput(output_pipe[0]);
    is_retryable.wait();
    int wait_status = 0;
    waitpid(shell_pid, &wait_status, 0);
    if (wait_status == 0) {
        return EXIT_SUCCESS;
    }
    if (WIFSIGNALED(wait_status) && WTERMSIG(wait_status) != SIGPIPE) {
        throw Error(ErrorCode::kInternal, "the DuckDB shell was terminated by signal {}", WTERMSIG(wait_status));
    }
    return is_retryable.get() ? EX_TEMPFAIL : EXIT_FAILURE;
}

[[noreturn]] void RunSql(const SqlArguments& arguments) {
    if (arguments.client.endpoints.find("://") != std::string::npos) {  // ATTACH would take it for a remote file.
        throw Error(ErrorCode::kInvalidArgument, "endpoint='{}' is a URL; pass host:port", arguments.client.endpoints);
    }
    if (!arguments.sql && arguments.script_path.empty() && isatty(STDIN_FILENO) != 0) {
        ExecuteProgram(BuildShellArguments(arguments, ShellMode::kInteractive));
    }
    std::_Exit(RunBatchShell(arguments));
}

}  // namespace

void AddSqlCommand(CLI::App& app) {
    const auto arguments = std::make_shared<SqlArguments>();
    auto& command = *app.add_subcommand("sql", "Run SQL, or DuckDB's shell, with the warehouse attached as wh");
    auto* sql = command.add_option_function<std::string>(
        "-c,--command", [arguments](const std::string& text) { arguments->sql = text; }, "SQL statements to run");
    command.add_option("-f,--file", arguments->script_path, "File of SQL statements to run")
        ->check(CLI::ExistingFile)
        ->excludes(sql);
    command.add_option("--format", arguments->format, "Output format")->check(CLI::IsMember({"table", "csv", "json"}));
    AddClientFlags(command, arguments->client);
    command.callback([arguments] { RunSql(*arguments); });
}

}  // namespace splitplan
