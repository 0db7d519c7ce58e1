// libexec/splitplan-gateway, which `splitplan gateway` executes.
#include <sys/resource.h>

#include <csignal>
#include <filesystem>
#include <iostream>
#include <nlohmann/json.hpp>

#include "base/shutdown_signal.hpp"
#include "gateway/options.hpp"
#include "gateway/server.hpp"

namespace splitplan {

SPLITPLAN_DEFINE_GATEWAY_OPTIONS_JSON

namespace {

void RunGateway() {
    const char* options_json = std::getenv(kGatewayOptionsVariable);
    const auto options = nlohmann::json::parse(options_json == nullptr ? "" : options_json).get<GatewayOptions>();
    // The extension would complete a connection's options from these.
    for (const char* name : {kGatewayOptionsVariable, "SPLITPLAN_TOKEN", "SPLITPLAN_PROFILE"}) {
        unsetenv(name);
    }
    // DuckDB and the extension resolve a relative path from the working directory.
    std::filesystem::current_path(options.files_directory.empty() ? "/" : options.files_directory);
    rlimit descriptor_limit{};
    getrlimit(RLIMIT_NOFILE, &descriptor_limit);
    descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptor_limit);
    std::signal(SIGPIPE, SIG_IGN);
    BlockShutdownSignals();

    GatewayServer server(options);
    std::cout << nlohmann::json{{"host", options.host}, {"port", server.GetPort()}} << '\n' << std::flush;
    server.ServeUntilShutdownSignal();
}

}  // namespace
}  // namespace splitplan

int main() {
    try {
        splitplan::RunGateway();
        return EXIT_SUCCESS;
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return EXIT_FAILURE;
    }
}
