// Parses the command line of the splitplan command.
#pragma once

#include <CLI/CLI.hpp>

namespace splitplan {

/// The type name of an option whose value can be empty. Any other option refuses an empty value, which is what a shell
/// passes for an unset variable.
inline constexpr const char* kPossiblyEmptyTextType = "TEXT|''";

/// Adds an option whose values are comma-separated names, none of which can be empty.
CLI::Option* AddColumnListOption(CLI::App& command, const std::string& name, std::vector<std::string>& columns,
                                 const std::string& description);

/// Prints the line `json`. If that fails, the error says that the batch is committed, so that it is not loaded again.
void PrintCommitResult(const std::string& json, const std::string& batch_id);

/// Runs the selected one of the subcommands that `add_commands` adds. Prints any error and returns the exit status.
int RunCommandLine(int argument_count, char** arguments, void (*add_commands)(CLI::App&));

}  // namespace splitplan
