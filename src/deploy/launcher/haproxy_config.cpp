#include "deploy/launcher/haproxy_config.hpp"

#include <format>

#include "base/error.hpp"
#include "deploy/launcher/topology.hpp"
#include "rpc/address.hpp"
#include "rpc/health_server.hpp"

namespace splitplan {
namespace {

// A client session keeps its connection while idle. gRPC and TCP keepalives detect a dead peer.
constexpr std::string_view kDefaults = R"(defaults
    mode tcp
    option tcpka
    timeout connect 2s
    timeout client 24h
    timeout server 24h
    timeout client-fin 30s
)";

// `inter` is also a check's timeout. The backup servers apply if every check fails, as behind a firewall.
constexpr std::string_view kLoadBalancerTemplate = R"({}
listen coordinators
    bind {}
    balance leastconn
    retries 3
    option redispatch 1
    option allbackups
    option tcp-check
    tcp-check expect string {}
    default-server inter 1500ms fastinter 100ms downinter 500ms fall 2 rise 1 on-marked-down shutdown-sessions
    default-server init-addr libc,none
)";

// On a reused connection, Garage's small responses wait 40 ms for a delayed acknowledgement.
// With long polling rounds, a saturated proxy starves TLS handshakes. See journal/object-store-overload.md.
constexpr std::string_view kObjectStoreProxyTemplate = R"(global
    tune.maxpollevents 8

{}
listen object_store
    mode http
    option http-server-close
    timeout check 3s
    bind {} ssl crt "$SPLITPLAN_CERTIFICATE_FILE" ssl-min-ver TLSv1.2
    server garage {}
)";

}  // namespace

std::string FormatLoadBalancerConfig(const proto::Topology& topology, const proto::Node& node) {
    std::string config = std::format(kLoadBalancerTemplate, kDefaults,
                                     GetListenAddress(GetAddress(node, PortKind::kClient)), kHealthResponse);
    for (const auto& coordinator : ListNodes(topology, proto::Node::coordinator)) {
        config += std::format("    server {0} {1} check port {2}\n    server {0}-backup {1} backup\n",
                              coordinator.name(), GetAddress(coordinator, PortKind::kClient),
                              ParseAddress(GetAddress(coordinator, PortKind::kHealth)).port);
    }
    return config;
}

std::string FormatObjectStoreProxyConfig(const proto::Node& node) {
    return std::format(kObjectStoreProxyTemplate, kDefaults, GetListenAddress(GetAddress(node, PortKind::kClient)),
                       GetPlaintextS3Address(node));
}

Command MakeHaproxyCommand(const std::filesystem::path& config_path) {
    // -db keeps it in the foreground. -dR disables SO_REUSEPORT, which would share a port that is in use.
    return {.arguments = {"haproxy", "-db", "-dR", "-f", config_path}};
}

void RequireHaproxy() {
    constexpr std::chrono::seconds kTimeout(60);
    try {
        RunProcess({.arguments = {"haproxy", "-v"}}, "", kTimeout);
    } catch (const Error& error) {
        throw Error(ErrorCode::kInvalidArgument, "a load balancer needs haproxy on PATH: {}", error.GetMessage());
    }
}

std::vector<std::string> GetHaproxyEnvironment(const proto::SecurityConfig& security) {
    return {"SPLITPLAN_CERTIFICATE_FILE=" + security.certificate_file()};
}

}  // namespace splitplan
