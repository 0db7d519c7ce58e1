// `splitplan catalog`.
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/json_file.hpp"
#include "base/logging.hpp"
#include "base/shutdown_signal.hpp"
#include "cli/commands.hpp"
#include "deploy/catalog_member/member_supervisor.hpp"
#include "storage/catalog_restore.hpp"
#include "storage/database.hpp"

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

void RunCatalogRestore(const proto::NodeConfig& config) {
    ChannelPool channels(config.security());
    Catalog catalog(config.catalog(), channels);
    const RestoreResult result =
        RestoreCatalog(catalog, *CreateS3ObjectStore(config.object_store()), DatabaseOptions().GetMaxVerificationAge());
    std::cout << nlohmann::ordered_json{{"snapshot_id", result.head.snapshot_id()},
                                        {"catalog_epoch", result.head.catalog_epoch()},
                                        {"horizon_snapshot_id", result.horizon_snapshot_id},
                                        {"commit_count", result.commit_count},
                                        {"missing_object_keys", result.missing_object_keys}}
              << '\n';
}

void AddRestoreCommand(CLI::App& catalog) {
    auto* command = catalog.add_subcommand("restore", "Rebuild a lost or outdated catalog from the object store");
    const auto* path =
        command->add_option("--config", "A coordinator's configuration file")->type_name("FILE")->required();
    command->callback([path] { RunCatalogRestore(ReadJsonFile<proto::NodeConfig>(path->as<std::string>())); });
}

}  // namespace

void AddCatalogCommand(CLI::App& app) {
    auto* catalog = app.add_subcommand("catalog", "Operate the catalog")->require_subcommand(1);
    AddRunCommand(*catalog);
    AddRestoreCommand(*catalog);
}

}  // namespace splitplan
