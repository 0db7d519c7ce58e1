#include "cli/launcher/haproxy_config.hpp"

#include <format>

#include "cli/launcher/topology.hpp"
#include "rpc/address.hpp"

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

// Without `timeout check`, `inter` is also a handshake's timeout, which must allow for a saturated coordinator.
constexpr std::string_view kLoadBalancerTemplate = R"({}
listen coordinators
    bind {}
    balance leastconn
    retries 3
    option redispatch 1
    default-server inter 4s fastinter 100ms downinter 1s fall 2 rise 1 on-marked-down shutdown-sessions
    default-server check init-addr libc,none{}
)";

// On a reused connection, Garage's small responses wait 40 ms for a delayed acknowledgement.
constexpr std::string_view kObjectStoreProxyTemplate = R"({}
listen object_store
    mode http
    option http-server-close
    timeout check 3s
    bind {} ssl crt "$SPLITPLAN_CERTIFICATE_FILE" ssl-min-ver TLSv1.2
    server garage {}
)";

}  // namespace

std::string FormatLoadBalancerConfig(const proto::Topology& topology, const proto::Node& node) {
    // The kernel completes a TCP handshake for a paused process, but not a TLS handshake.
    const bool has_tls = !topology.settings().security().ca_file().empty();
    std::string config =
        std::format(kLoadBalancerTemplate, kDefaults, GetListenAddress(GetAddress(node, PortKind::kClient)),
                    has_tls ? R"( check-ssl check-alpn h2 verify required ca-file "$SPLITPLAN_CA_FILE")" : "");
    for (const auto& coordinator : ListNodes(topology, proto::Node::coordinator)) {
        config += std::format("    server {} {}\n", coordinator.name(), GetAddress(coordinator, PortKind::kClient));
    }
    return config;
}

std::string FormatObjectStoreProxyConfig(const proto::Node& node) {
    return std::format(kObjectStoreProxyTemplate, kDefaults, GetListenAddress(GetAddress(node, PortKind::kClient)),
                       GetPlaintextS3Address(node));
}

std::vector<std::string> GetHaproxyEnvironment(const proto::SecurityConfig& security) {
    return {"SPLITPLAN_CA_FILE=" + security.ca_file(), "SPLITPLAN_CERTIFICATE_FILE=" + security.certificate_file()};
}

}  // namespace splitplan
