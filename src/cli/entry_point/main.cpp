// bin/splitplan, which links only the C library. It runs `sql` itself, because that subcommand only starts DuckDB's
// shell, and executes libexec/splitplan-main for the others.
#include <unistd.h>

#include <cstdio>

#include "cli/command_line.hpp"
#include "cli/commands.hpp"
#include "deploy/installation.hpp"

int main(int argc, char** argv) {
    if (argc > 1 && std::string_view(argv[1]) == "sql") {
        return splitplan::RunCommandLine(argc, argv, splitplan::AddSqlCommand);
    }
    const auto program_path = splitplan::GetBundledProgramPath("splitplan-main");
    execv(program_path.c_str(), argv);
    std::perror(program_path.c_str());
    return EXIT_FAILURE;
}
