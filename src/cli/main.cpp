#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sysexits.h>

#include <iostream>

#include "base/error.hpp"
#include "cli/commands.hpp"

namespace splitplan {
namespace {

int RunCommand(int argument_count, char** arguments) {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("splitplan"));
    CLI::App app("Runs one SQL query across local files and a remote warehouse.", "splitplan");
    app.set_version_flag("--version", SPLITPLAN_VERSION);
    app.require_subcommand(1);
    AddLoadCommand(app);
    AddSqlCommand(app);
    AddProfileCommand(app);
    AddTableCommand(app);
    AddMaintenanceCommands(app);
    AddTokenCommand(app);
    AddClusterCommand(app);
    AddDeployCommand(app);
    AddServerCommands(app);
    AddCatalogCommand(app);
    try {
        app.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
        return app.exit(error) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
    }
    return EXIT_SUCCESS;
}

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) {
    try {
        return splitplan::RunCommand(argc, argv);
    } catch (const splitplan::Error& error) {
        std::cerr << error.what() << '\n';
        return error.IsRetryable() ? EX_TEMPFAIL : EXIT_FAILURE;
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return EXIT_FAILURE;
    }
}
