// libexec/splitplan-main, the program with every subcommand.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command_line.hpp"
#include "cli/commands.hpp"

namespace splitplan {
namespace {

void AddAllCommands(CLI::App& app) {
    AddLoadCommand(app);
    AddSqlCommand(app);
    AddGatewayCommand(app);
    AddProfileCommand(app);
    AddTableCommand(app);
    AddViewCommand(app);
    AddMaintenanceCommands(app);
    AddTokenCommand(app);
    AddClusterCommand(app);
    AddDeployCommand(app);
    AddServerCommands(app);
    AddCatalogCommand(app);
    AddLoadBalancerCommand(app);
    AddBackupCommand(app);
}

}  // namespace
}  // namespace splitplan

int main(int argc, char** argv) {
    spdlog::set_default_logger(spdlog::stderr_logger_mt("splitplan"));
    return splitplan::RunCommandLine(argc, argv, splitplan::AddAllCommands);
}
