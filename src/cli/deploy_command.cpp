// `splitplan deploy generate` and `up`.
#include <format>
#include <iostream>

#include "base/json_file.hpp"
#include "cli/commands.hpp"
#include "deploy/hosts/deployment.hpp"
#include "deploy/launcher/host_launcher.hpp"

namespace splitplan {
namespace {

void AddGenerateCommand(CLI::App& deploy) {
    auto* command = deploy.add_subcommand("generate", "Create certificates, secrets and one bundle per host");
    const auto* cluster_file = command->add_option("CLUSTER_FILE", "JSON file that lists hosts and roles")->required();
    const auto* output =
        command->add_option("--output-dir", "Directory for the generated files")->type_name("DIR")->required();
    command->callback([=] {
        const auto directory = output->as<std::string>();
        const std::string endpoint =
            GenerateDeployment(ReadJsonFile<proto::ClusterFile>(cluster_file->as<std::string>()), directory);
        std::cout << std::format("The bundles are in {}/hosts. The endpoint for clients is {}.\n", directory, endpoint);
    });
}

void AddDeployUpCommand(CLI::App& deploy) {
    auto* command = deploy.add_subcommand("up", "Start this host's processes, or restart the missing ones");
    const auto* bundle_file = command->add_option("--bundle", "This host's bundle")->type_name("FILE")->required();
    const auto* directory = command->add_option("--data-dir", "Directory of this host's data, configuration and logs")
                                ->type_name("DIR")
                                ->required();
    auto timeout_seconds = std::make_shared<uint32_t>(LaunchOptions().timeout.count());
    command->add_option("--timeout", *timeout_seconds, "How long to wait for other hosts")
        ->type_name("SECONDS")
        ->capture_default_str();
    command->callback([=] {
        const auto bundle = ReadJsonFile<proto::HostBundle>(bundle_file->as<std::string>());
        StartHost(bundle, directory->as<std::string>(), std::chrono::seconds(*timeout_seconds));
        std::cout << std::format("Host {} is ready.\n", bundle.host());
    });
}

}  // namespace

void AddDeployCommand(CLI::App& app) {
    auto* deploy = app.add_subcommand("deploy", "Set up a cluster on several machines")->require_subcommand(1);
    AddGenerateCommand(*deploy);
    AddDeployUpCommand(*deploy);
}

}  // namespace splitplan
