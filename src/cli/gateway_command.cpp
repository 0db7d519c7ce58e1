// `splitplan gateway`, which checks its options and executes libexec/splitplan-gateway.
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/file.hpp"
#include "cli/client_flags.hpp"
#include "cli/commands.hpp"
#include "deploy/installation.hpp"
#include "gateway/options.hpp"
#include "rpc/address.hpp"

namespace splitplan {

SPLITPLAN_DEFINE_GATEWAY_OPTIONS_JSON

namespace {

struct GatewayArguments {
    ClientOptions client;
    std::string listen_address = "127.0.0.1:5432";
    GatewayOptions options;
};

GatewayOptions ResolveGatewayOptions(const GatewayArguments& arguments) {
    GatewayOptions options = arguments.options;
    const Address address = ParseAddress(GetListenAddress(arguments.listen_address));
    if (!IsLoopbackHost(address.host) && options.certificate_file.empty()) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--listen {} is not on loopback, so tokens need TLS; pass --tls-certificate and --tls-key",
                    arguments.listen_address);
    }
    const ClientOptions client = ResolveClientOptions(arguments.client);
    if (client.endpoints.empty()) {
        throw Error(ErrorCode::kInvalidArgument, "the gateway has no endpoint; pass --endpoint or --profile");
    }
    if (!options.files_directory.empty()) {
        if (client.token.empty()) {
            throw Error(ErrorCode::kInvalidArgument,
                        "--files serves only the user who starts the gateway; set SPLITPLAN_TOKEN or pass --profile");
        }
        options.owner_token = client.token;
    } else if (options.connection_memory_bytes == 0) {
        options.connection_memory_bytes = uint64_t{2} << 30;
    }
    options.host = address.host;
    options.port = address.port;
    options.endpoints = client.endpoints;
    options.ca_file = client.ca_file;
    options.extension_path = GetExtensionPath("splitplan");
    for (std::string* path :
         {&options.certificate_file, &options.key_file, &options.files_directory, &options.ca_file}) {
        *path = path->empty() ? "" : std::filesystem::canonical(*path);
    }
    return options;
}

}  // namespace

void AddGatewayCommand(CLI::App& app) {
    const auto arguments = std::make_shared<GatewayArguments>();
    GatewayOptions& options = arguments->options;
    auto& command = *app.add_subcommand("gateway", "Serve PostgreSQL's protocol; the password is the user's token");
    command.add_option("--listen", arguments->listen_address, "host:port; only loopback without TLS")
        ->capture_default_str();
    command
        .add_option("--files", options.files_directory, "Directory that queries can read; accepts only your own token")
        ->check(CLI::ExistingDirectory);
    auto* certificate =
        command.add_option("--tls-certificate", options.certificate_file, "PEM certificate chain; makes TLS mandatory")
            ->check(CLI::ExistingFile);
    certificate->needs(command.add_option("--tls-key", options.key_file, "PEM private key")
                           ->check(CLI::ExistingFile)
                           ->needs(certificate));
    command.add_option("--max-connections", options.max_connection_count, "Number of concurrent connections")
        ->check(CLI::Range(1, 100'000))
        ->capture_default_str();
    command
        .add_option(
            "--connection-memory", options.connection_memory_bytes,
            "Memory of each connection's queries, beyond which they spill (default: 2GiB, or 80% of RAM with --files)")
        ->transform(CLI::AsSizeValue(false))
        ->check(CLI::Range(uint64_t{32} << 20, uint64_t{1} << 50));
    AddClientFlags(command, arguments->client);
    command.callback([arguments] {
        setenv(kGatewayOptionsVariable, nlohmann::json(ResolveGatewayOptions(*arguments)).dump().c_str(), 1);
        const auto program_path = GetBundledProgramPath("splitplan-gateway");
        execl(program_path.c_str(), program_path.c_str(), nullptr);
        ThrowSystemError("execute", program_path.string());
    });
}

}  // namespace splitplan
