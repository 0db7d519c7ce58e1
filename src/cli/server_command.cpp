// `splitplan coordinator` and `splitplan worker`.
#include "base/json_file.hpp"
#include "base/logging.hpp"
#include "base/memory_clearing.hpp"
#include "base/shutdown_signal.hpp"
#include "cli/commands.hpp"
#include "cli/crash_restart.hpp"
#include "cli/metrics_server.hpp"
#include "cli/worker_process.hpp"
#include "coordinator/coordinator.hpp"
#include "deploy/process.hpp"
#include "rpc/address.hpp"
#include "worker/worker_resources.hpp"

namespace splitplan {
namespace {

using ServerFunction = void (*)(const proto::NodeConfig& config);

void RunServer(const std::string& config_path, ServerFunction server_function) {
    EnableMemoryClearing();
    EnableRestartAfterCrash();
    BlockShutdownSignals();
    const auto config = ReadJsonFile<proto::NodeConfig>(config_path);
    ConfigureServerLogging(config.name());
    RaiseOpenFileLimit();
    std::ranges::for_each(config.object_store().endpoints(), RequireSecureUrl);
    std::optional<MetricsServer> metrics_server;
    if (!config.metrics_address().empty()) {
        metrics_server.emplace(config.metrics_address());
    }
    server_function(config);
}

void AddServerCommand(CLI::App& command, ServerFunction server_function) {
    const auto* config = command.add_option("--config", "JSON configuration file")->type_name("FILE")->required();
    command.callback([=] { RunServer(config->as<std::string>(), server_function); });
}

}  // namespace

void AddServerCommands(CLI::App& app) {
    AddServerCommand(*app.add_subcommand("coordinator", "Run a coordinator in the foreground"),
                     [](const proto::NodeConfig& config) { RunCoordinator(config, CountAvailableCores()); });
    AddServerCommand(*app.add_subcommand("worker", "Run a worker in the foreground"),
                     [](const proto::NodeConfig& config) { RunWorker(config, IsCrashRestart()); });
}

}  // namespace splitplan
