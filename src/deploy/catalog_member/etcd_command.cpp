#include "deploy/catalog_member/etcd_command.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "base/error.hpp"
#include "deploy/installation.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

std::string GetListenUrl(const std::string& url) {
    const auto [scheme, address] = std::pair<std::string, std::string>(absl::StrSplit(url, "://"));
    if (scheme == "unix") {
        return url;
    }
    RequireSecureUrl(url);
    return std::format("{}://{}", scheme, GetListenAddress(address));
}

}  // namespace

std::optional<std::filesystem::path> FindClientSocketPath(const proto::CatalogMember& member) {
    const std::string& address = member.client_address();
    return address.starts_with(kUnixSocketScheme) ? std::optional(address.substr(kUnixSocketScheme.size()))
                                                  : std::nullopt;
}

Command CreateEtcdCommand(const proto::CatalogMember& member, const proto::SecurityConfig& security,
                          const std::filesystem::path& etcd_directory, std::vector<std::string> joined_peers) {
    const bool has_tls = !security.certificate_file().empty();
    // etcd accepts only a socket in its working directory.
    const auto socket_path = FindClientSocketPath(member);
    const std::string client_url = socket_path ? std::string(kUnixSocketScheme) + socket_path->filename().native()
                                               : (has_tls ? "https://" : "http://") + member.client_address();
    const std::string cluster_state = joined_peers.empty() ? "new" : "existing";
    joined_peers.push_back(std::format("{}={}", member.name(), member.peer_url()));
    std::vector<std::string> arguments{
        GetBundledProgramPath("etcd"),
        "--name=" + member.name(),
        "--data-dir=" + etcd_directory.string(),
        "--listen-client-urls=" + GetListenUrl(client_url),
        "--advertise-client-urls=" + client_url,
        "--listen-peer-urls=" + GetListenUrl(member.peer_url()),
        "--initial-advertise-peer-urls=" + member.peer_url(),
        "--initial-cluster=" + absl::StrJoin(joined_peers, ","),
        "--initial-cluster-state=" + cluster_state,
        "--pre-vote",
        // No query can start between the loss of the leader and the end of the election.
        "--heartbeat-interval=50",
        "--election-timeout=400",
        "--auto-compaction-retention=5m",
        // etcd's quota also refuses the pins and leases that reads and collection need. catalog.quota_bytes replaces
        // it.
        "--quota-backend-bytes=-1",
        // Bounds the log that a rejoining member replays.
        "--snapshot-count=10000",
        // The check refuses any change for 5 s after a member connects. The supervisor removes only its own stopped
        // member and adds only learners, and neither can cost the quorum.
        "--strict-reconfig-check=false",
        "--grpc-keepalive-min-time=1s",
        "--enable-grpc-gateway=false",
        "--logger=zap",
        "--log-level=warn",
    };
    if (has_tls) {
        for (const std::string prefix : {"--", "--peer-"}) {
            arguments.insert(arguments.end(),
                             {prefix + "client-cert-auth", prefix + "trusted-ca-file=" + security.ca_file(),
                              prefix + "cert-file=" + security.certificate_file(),
                              prefix + "key-file=" + security.private_key_file()});
        }
        // A peer must present a certificate of the cluster's CA, but can connect from any of its interfaces.
        arguments.emplace_back("--experimental-peer-skip-client-san-verification");
    }
    // etcd would send its peer traffic to a proxy that the environment names.
    return {.arguments = std::move(arguments),
            .environment = {"NO_PROXY=*"},
            .working_directory = socket_path ? socket_path->parent_path() : "."};
}

}  // namespace splitplan
