// `splitplan catalog`.
#include "base/json_file.hpp"
#include "base/logging.hpp"
#include "base/shutdown_signal.hpp"
#include "cli/catalog_member/member_supervisor.hpp"
#include "cli/commands.hpp"

namespace splitplan {
namespace {

void AddRunCommand(CLI::App& catalog) {
    auto* command = catalog.add_subcommand("run", "Run a catalog member in the foreground");
    const auto* path = command->add_option("--config", "JSON configuration file")->type_name("FILE")->required();
    command->callback([path] {
        BlockShutdownSignals();
        const auto config = ReadJsonFile<proto::CatalogMemberConfig>(path->as<std::string>());
        ConfigureServerLogging(config.name());
        RunCatalogMember(config);
    });
}

}  // namespace

void AddCatalogCommand(CLI::App& app) {
    auto* catalog = app.add_subcommand("catalog", "Operate the catalog")->require_subcommand(1);
    AddRunCommand(*catalog);
}

}  // namespace splitplan
