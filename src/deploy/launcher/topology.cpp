#include "deploy/launcher/topology.hpp"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <format>
#include <set>

#include "base/digest.hpp"
#include "rpc/address.hpp"
#include "rpc/authentication.hpp"

namespace splitplan {
namespace {

/// Unlike a hash of the name, consecutive indexes assign the same number of hosts to each object store.
size_t GetHostIndex(const proto::Topology& topology, const std::string& host) {
    std::set<std::string_view> preceding_hosts;
    for (const auto& node : topology.nodes()) {
        if (node.host() < host) {
            preceding_hosts.insert(node.host());
        }
    }
    return preceding_hosts.size();
}

}  // namespace

std::string FormatNodeName(proto::Node::Role role, const std::string& suffix) {
    std::string role_name = proto::Node::Role_Name(role);
    std::ranges::replace(role_name, '_', '-');
    return std::format("{}-{}", role_name, suffix);
}

std::string GetAddress(const proto::Node& node, PortKind kind) {
    const bool is_replaced = kind == PortKind::kClient && node.client_port() != 0;
    return std::format("{}:{}", node.host(),
                       is_replaced ? node.client_port() : node.base_port() + static_cast<uint32_t>(kind));
}

std::vector<proto::Node> ListNodes(const proto::Topology& topology, proto::Node::Role role) {
    std::vector<proto::Node> nodes;
    std::ranges::copy_if(topology.nodes(), std::back_inserter(nodes),
                         [&](const proto::Node& node) { return node.role() == role; });
    return nodes;
}

std::string GetCatalogAddress(const proto::Topology& topology, const proto::Node& node) {
    const std::string& directory = topology.settings().data_directory();
    if (directory.empty() || !topology.settings().security().certificate_file().empty()) {
        return GetAddress(node, PortKind::kClient);
    }
    // etcd requires a socket's name to have the form host:port.
    return std::format("{}{}/{}.client.socket:0", kUnixSocketScheme, directory, node.name());
}

std::string GetClientEndpoint(const proto::Topology& topology) {
    const auto load_balancers = ListNodes(topology, proto::Node::load_balancer);
    return absl::StrJoin(
        load_balancers.empty() ? ListNodes(topology, proto::Node::coordinator) : load_balancers, ",",
        [](std::string* output, const proto::Node& node) { *output += GetAddress(node, PortKind::kClient); });
}

std::string GetPlaintextS3Address(const proto::Node& node) {
    proto::Node loopback_node = node;
    if (!IsLoopbackHost(node.host())) {
        loopback_node.set_host("localhost");
    }
    return GetListenAddress(GetAddress(loopback_node, PortKind::kInternal));
}

std::string GetS3Url(const proto::Node& node) {
    return node.role() == proto::Node::object_store ? "http://" + GetPlaintextS3Address(node)
                                                    : "https://" + GetAddress(node, PortKind::kClient);
}

proto::NodeConfig GetHostSettings(const proto::Topology& topology, const std::string& host) {
    proto::NodeConfig settings = topology.settings();
    for (const auto& member : ListNodes(topology, proto::Node::catalog)) {
        settings.mutable_catalog()->add_endpoints(GetCatalogAddress(topology, member));
    }
    std::vector<proto::Node> stores;
    std::ranges::copy_if(topology.nodes(), std::back_inserter(stores), [&](const proto::Node& node) {
        return node.role() == (node.host() == host ? proto::Node::object_store : proto::Node::object_store_proxy);
    });
    // The host's own object store comes first. The order of the others differs between hosts, to spread their load.
    const std::string assigned_name = stores.empty() ? "" : stores[GetHostIndex(topology, host) % stores.size()].name();
    std::ranges::sort(stores, {}, [&](const proto::Node& store) {
        return std::tuple(store.host() != host, store.name() != assigned_name, ComputeChecksum(host + store.name()));
    });
    for (const auto& store : stores) {
        settings.mutable_object_store()->add_endpoints(GetS3Url(store));
    }
    return settings;
}

proto::Topology GenerateSecrets() {
    constexpr size_t kSecretBytes = 32;
    constexpr size_t kGarageKeyIdBytes = 12;
    proto::Topology topology;
    topology.set_garage_rpc_secret(GenerateRandomId(kSecretBytes));
    auto& security = *topology.mutable_settings()->mutable_security();
    security.set_token_secret(GenerateRandomId(kSecretBytes));
    security.set_cluster_secret(GenerateRandomId(kSecretBytes));
    auto& object_store = *topology.mutable_settings()->mutable_object_store();
    object_store.set_region("garage");
    object_store.set_bucket("splitplan");
    object_store.set_access_key_id("GK" + GenerateRandomId(kGarageKeyIdBytes));
    object_store.set_secret_access_key(GenerateRandomId(kSecretBytes));
    return topology;
}

std::string CreateRootToken(const proto::Topology& topology) {
    return SignToken(kRootTokenId, topology.settings().security());
}

}  // namespace splitplan
