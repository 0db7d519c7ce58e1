// `splitplan load-balancer`, which keeps HAProxy's addresses current.
#include <netdb.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "base/logging.hpp"
#include "base/shutdown_signal.hpp"
#include "cli/commands.hpp"
#include "deploy/launcher/haproxy_config.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kResolutionInterval{1};
constexpr std::chrono::seconds kStopTimeout{5};

/// Holds socket addresses as bytes.
using AddressSet = std::set<std::string>;

/// Returns an empty set if `host` does not resolve.
AddressSet ResolveHost(const std::string& host) {
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* entries = nullptr;
    AddressSet addresses;
    if (getaddrinfo(host.c_str(), nullptr, &hints, &entries) == 0) {
        for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
            addresses.emplace(reinterpret_cast<const char*>(entry->ai_addr), entry->ai_addrlen);
        }
        freeaddrinfo(entries);
    }
    return addresses;
}

/// Returns true if a host has other addresses than at the last call. A failed resolution keeps the previous ones.
bool RefreshAddresses(std::map<std::string, AddressSet>& addresses_by_host) {
    bool has_changed = false;
    for (auto& [host, addresses] : addresses_by_host) {
        if (AddressSet resolved = ResolveHost(host); !resolved.empty() && resolved != addresses) {
            addresses = std::move(resolved);
            has_changed = true;
        }
    }
    return has_changed;
}

/// HAProxy asks the system's resolver only at its start. Its own resolver ignores /etc/hosts and search domains.
void SuperviseHaproxy(const std::string& config_path, const std::vector<std::string>& hosts) {
    std::map<std::string, AddressSet> addresses_by_host;
    for (const auto& host : hosts) {
        addresses_by_host[host] = ResolveHost(host);
    }
    while (true) {
        const ChildProcess haproxy(MakeHaproxyCommand(config_path), kStopTimeout);
        do {
            if (WaitForShutdownSignal(kResolutionInterval)) {
                return;
            }
            if (!haproxy.IsRunning()) {
                throw Error(ErrorCode::kUnavailable, "haproxy exited; its output names the cause");
            }
        } while (!RefreshAddresses(addresses_by_host));
        spdlog::info("restarting haproxy, because the address of a coordinator has changed");
    }
}

}  // namespace

void AddLoadBalancerCommand(CLI::App& app) {
    auto* command = app.add_subcommand("load-balancer", "Run HAProxy, and restart it when a host's address changes");
    const auto* path = command->add_option("--config", "HAProxy configuration file")->type_name("FILE")->required();
    const auto* hosts =
        command->add_option("HOST", "The host names in FILE")->expected(1, -1)->allow_extra_args()->required();
    command->callback([path, hosts] {
        BlockShutdownSignals();
        ConfigureServerLogging("load-balancer");
        SuperviseHaproxy(path->as<std::string>(), hosts->results());
    });
}

}  // namespace splitplan
