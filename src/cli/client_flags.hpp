// The options of every subcommand that connects to a cluster.
#pragma once

#include <CLI/CLI.hpp>
#include <iostream>

#include "rpc/unary_call.hpp"

namespace splitplan {

/// There is no option for the token, because other users of a machine can read command lines.
inline void AddClientFlags(CLI::App& command, ClientOptions& options) {
    command.add_option("--endpoint", options.endpoints,
                       "Comma-separated host:port list (default: SPLITPLAN_ENDPOINT); the token is SPLITPLAN_TOKEN");
    command.add_option("--profile", options.profile, "Saved endpoint and token (default: SPLITPLAN_PROFILE)");
}

/// Adds a subcommand that sends one request and prints the response. Returns it with the request, for its options.
template <typename Stub, typename Request, typename Response, typename FormatResponse>
std::pair<CLI::App*, Request*> AddRequestCommand(CLI::App& app, const std::string& name, const std::string& description,
                                                 UnaryMethod<Stub, Request, Response> method,
                                                 FormatResponse format_response) {
    const auto client = std::make_shared<ClientOptions>();
    const auto request = std::make_shared<Request>();
    auto* command = app.add_subcommand(name, description);
    AddClientFlags(*command, *client);
    command->callback([=] {
        ClusterConnection connection(*client);
        std::cout << format_response(CallCoordinator(connection, method, *request)) << '\n';
    });
    return {command, request.get()};
}

}  // namespace splitplan
