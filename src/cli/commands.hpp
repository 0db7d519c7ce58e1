// The subcommands of the splitplan binary. Each is defined in its own NAME_command.cpp, runs in a CLI11 callback and
// reports a failure by throwing.
#pragma once

#include <CLI/CLI.hpp>

namespace splitplan {

void AddLoadCommand(CLI::App& app);
void AddSqlCommand(CLI::App& app);
void AddGatewayCommand(CLI::App& app);
void AddProfileCommand(CLI::App& app);
void AddTableCommand(CLI::App& app);
void AddViewCommand(CLI::App& app);
void AddMaintenanceCommands(CLI::App& app);
void AddCatalogCommand(CLI::App& app);
void AddLoadBalancerCommand(CLI::App& app);
void AddBackupCommand(CLI::App& app);
void AddClusterCommand(CLI::App& app);
void AddDeployCommand(CLI::App& app);
void AddTokenCommand(CLI::App& app);
void AddServerCommands(CLI::App& app);

}  // namespace splitplan
