#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "proto/query.grpc.pb.h"

namespace splitplan {

void AddProfileCommand(CLI::App& app) {
    const auto client = std::make_shared<ClientOptions>();
    const auto name = std::make_shared<std::string>(kDefaultProfileName);
    auto& profile = *app.add_subcommand("profile", "Manage saved credentials")->require_subcommand(1);
    auto& save = *profile.add_subcommand("save", "Verify and save the current endpoint, token and CA file");
    save.add_option("NAME", *name, "Profile name")->capture_default_str();
    AddClientFlags(save, *client);
    save.callback([client, name] {
        const ClientOptions options = ResolveClientOptions(*client);
        ClusterConnection connection(options);
        // An empty update only authenticates the caller.
        CallCoordinator(connection, &proto::QueryService::Stub::UpdatePins, {});
        std::cout << SaveProfile(*name, options).string() << '\n';
    });
}

}  // namespace splitplan
