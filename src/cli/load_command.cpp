#include <unistd.h>

#include <atomic>
#include <iostream>
#include <thread>

#include "base/shutdown_signal.hpp"
#include "base/thread.hpp"
#include "cli/client_flags.hpp"
#include "cli/command_line.hpp"
#include "cli/commands.hpp"
#include "ingest/loader.hpp"
#include "ingest/temporary_directory.hpp"

namespace splitplan {
namespace {

constexpr uint64_t kMemoryBytesPerThread = uint64_t{768} << 20;
constexpr uint64_t kMaxDefaultMemoryBytes = uint64_t{12} << 30;

struct LoadArguments {
    ClientOptions client;
    LoadOptions load;
    std::vector<std::string> column_types;
    uint64_t memory_limit_bytes = 0;
    uint32_t max_thread_count = UINT32_MAX;
    std::filesystem::path temporary_directory;
};

/// Gives half of the memory to reading and sorting, and leaves the other half for encoding.
IngestResources ChooseResources(uint64_t memory_limit_bytes, const std::filesystem::path& directory) {
    const auto file_system = duckdb::FileSystem::CreateLocal();
    if (memory_limit_bytes == 0) {
        memory_limit_bytes = std::clamp(duckdb::DBConfig::GetSystemAvailableMemory(*file_system) / 3,
                                        kMemoryBytesPerThread, kMaxDefaultMemoryBytes);
    }
    const uint64_t thread_count = std::clamp<uint64_t>(memory_limit_bytes / kMemoryBytesPerThread, 1,
                                                       duckdb::DBConfig::GetSystemMaxThreads(*file_system));
    return {.directory = directory,
            .thread_count = static_cast<uint32_t>(thread_count),
            .memory_limit_bytes = memory_limit_bytes / 2};
}

void ParseColumnTypes(const std::vector<std::string>& assignments, TableOptions& table) {
    for (const auto& assignment : assignments) {
        const size_t separator_index = assignment.rfind('=');
        if (separator_index == std::string::npos) {
            throw Error(ErrorCode::kInvalidArgument, "--column-type '{}' must have the form NAME=TYPE", assignment);
        }
        table.column_types[assignment.substr(0, separator_index)] = assignment.substr(separator_index + 1);
    }
}

/// Spill files can be as large as the input, so an interrupted load must not leave them behind.
void RemoveDirectoryOnShutdownSignal(const std::filesystem::path& directory, const std::string& retry_advice) {
    WaitForShutdownSignal();
    std::error_code ignored_error;
    // Other threads create and remove files until the directory is gone, which makes an attempt fail.
    constexpr int kMaxAttemptCount = 100;
    for (int attempt = 0; attempt < kMaxAttemptCount && std::filesystem::exists(directory, ignored_error); ++attempt) {
        std::filesystem::remove_all(directory, ignored_error);
    }
    std::cerr << Error(ErrorCode::kCancelled, "the load was interrupted; {}", retry_advice).what() << '\n';
    std::_Exit(EXIT_FAILURE);
}

void PrintToTerminal(const std::string& text) {
    if (isatty(STDERR_FILENO) != 0) {
        std::cerr << text;
    }
}

LoadObserver MakeTerminalObserver() {
    const auto report_new_table = [](const proto::TableSchema& table) {
        PrintToTerminal(std::format("Creating table {}:\n", table.name()));
        for (const auto& column : table.columns()) {
            PrintToTerminal(std::format("  {} {}\n", column.name(), column.type()));
        }
    };
    const auto report_progress = [](double read_percent, uint64_t stored_bytes) {
        PrintToTerminal(std::format("{:.0f}% read, {} MiB stored\r", read_percent, stored_bytes >> 20));
    };
    return {.report_new_table = report_new_table, .report_progress = report_progress};
}

void RunLoad(LoadArguments arguments) {
    BlockShutdownSignals();
    ParseColumnTypes(arguments.column_types, arguments.load.table);
    if (arguments.load.batch_id.empty()) {
        arguments.load.batch_id = GenerateRandomId();
    }
    const std::string retry_advice =
        std::format("repeat it with --batch-id {} to load the rows exactly once", arguments.load.batch_id);
    const TemporaryDirectory directory(arguments.temporary_directory.empty() ? std::filesystem::temp_directory_path()
                                                                             : arguments.temporary_directory);
    StartThread(RemoveDirectoryOnShutdownSignal, directory.GetPath(), retry_advice).detach();

    try {
        CommandConnection connection(arguments.client);
        auto resources = ChooseResources(arguments.memory_limit_bytes, directory.GetPath());
        resources.thread_count = std::min(resources.thread_count, arguments.max_thread_count);
        const auto commit = LoadFiles(connection, arguments.load, resources, MakeTerminalObserver());
        const bool is_correction = arguments.load.replace_where || !arguments.load.merge_on.empty();
        PrintCommitResult(
            std::format(R"({{"snapshot_id": {}, "row_count": {}{}}})", commit.snapshot_id(), commit.row_count(),
                        is_correction ? std::format(R"(, "deleted_row_count": {})", commit.deleted_row_count()) : ""),
            arguments.load.batch_id);
    } catch (const Error& error) {
        if (error.IsRetryable()) {
            throw Error(error.GetCode(), "{}; {}", error.GetMessage(), retry_advice);
        }
        throw;
    }
}

void AddCsvFlags(CLI::App& command, CsvOptions& csv) {
    auto& group = *command.add_option_group("CSV");
    group.add_option("--delimiter", csv.delimiter, "Field delimiter (default: detected)");
    group.add_option("--encoding", csv.encoding, "Character encoding")
        ->transform(CLI::IsMember({"utf-8", "utf-16", "latin-1", "windows-1252"}, CLI::ignore_case));
    group.add_option("--skip-rows", csv.skipped_row_count, "Number of lines before the header");
    group.add_flag("--header,!--no-header", csv.has_header, "Whether the first row names the columns");
    group.add_flag("--keep-empty-rows,!--skip-empty-rows", csv.keeps_empty_rows,
                   "Whether a row that has only delimiters is loaded as NULLs");
    group.add_flag("--keep-summary-rows", csv.keeps_summary_rows, "Load a row that looks like totals or units");
    group.add_option("--decimal-separator", csv.decimal_separator, "Character before the fraction of a number")
        ->check(CLI::IsMember({".", ","}));
    group.add_option("--thousands-separator", csv.thousands_separator, "Character between groups of three digits")
        ->type_name(kPossiblyEmptyTextType);
    group.add_option("--date-format", csv.date_format, "strptime format of dates (default: detected)");
    group.add_option("--timestamp-format", csv.timestamp_format, "strptime format of timestamps (default: detected)");
    group.add_option("--null-text", csv.null_texts, "Text that means NULL; repeatable")
        ->type_name(kPossiblyEmptyTextType)
        ->allow_extra_args(false);
}

}  // namespace

void AddLoadCommand(CLI::App& app) {
    const auto arguments = std::make_shared<LoadArguments>();
    LoadOptions& load = arguments->load;
    auto& command = *app.add_subcommand("load", "Commit CSV or Parquet files to a table as one layer");
    command.add_option("TABLE", load.table.name, "Table name")->required();
    command.add_option("FILE", load.file_patterns, "Files or glob patterns");
    command.add_flag("--create", load.creates_table, "Create the table if it does not exist");
    command.add_option("--partition-by", load.table.partition_by, "SQL expression that partitions a new table");
    AddColumnListOption(command, "--cluster-by", load.table.cluster_by, "Comma-separated columns that sort a new table")
        ->allow_extra_args(false);
    command.add_option("--column-type", arguments->column_types, "NAME=TYPE for a column of a new table; repeatable")
        ->allow_extra_args(false);
    command.add_flag("--allow-missing-columns", load.allows_missing_columns,
                     "Load NULL for columns that a file lacks; with --merge-on, keep their stored values");
    command.add_flag("!--no-hive-partitioning", load.uses_hive_partitioning,
                     "Do not load directory names of the form NAME=VALUE as columns");
    command.add_option("--batch-id", load.batch_id, "Makes a repeated load take effect once (default: random)");
    command.add_option_function<std::string>(
        "--replace-where", [&load](const std::string& predicate) { load.replace_where = predicate; },
        "In the same commit, delete the existing rows that satisfy this SQL predicate");
    AddColumnListOption(command, "--merge-on", load.merge_on,
                        "Comma-separated key columns; a new row replaces the existing rows with its key")
        ->allow_extra_args(false)
        ->excludes("--replace-where");
    command
        .add_option("--memory-limit", arguments->memory_limit_bytes, "Default: a third of the memory, at most 12GiB")
        ->transform(CLI::AsSizeValue(false).description(""))
        ->type_name("SIZE");
    command.add_option("--threads", arguments->max_thread_count, "Maximum number of threads")
        ->check(CLI::PositiveNumber);
    command.add_option("--temp-dir", arguments->temporary_directory, "Directory for spill files (default: TMPDIR)");
    AddCsvFlags(command, load.csv);
    AddClientFlags(command, arguments->client);
    command.callback([arguments] { RunLoad(*arguments); });
}

}  // namespace splitplan
