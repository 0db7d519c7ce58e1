#include "deploy/hosts/cluster_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/error.hpp"
#include "deploy/launcher/garage_node.hpp"
#include "deploy/launcher/topology.hpp"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

using proto::Node;

constexpr uint32_t kDefaultBasePort = 7400;
constexpr uint32_t kPortsPerRole = 10;
constexpr std::array kRolesInPortOrder{Node::load_balancer, Node::coordinator, Node::worker, Node::catalog,
                                       Node::object_store};
constexpr uint32_t kMaxBasePort = UINT16_MAX - (kPortsPerRole * kRolesInPortOrder.size());
constexpr size_t kMaxHostNameBytes = 200;

/// Names become parts of paths, certificates and configuration files.
void CheckHostName(const std::string& name) {
    const auto is_valid_character = [](char character) {
        return absl::ascii_isalnum(character) || character == '.' || character == '-';
    };
    if (name.empty() || name.size() > kMaxHostNameBytes || !absl::ascii_isalnum(name.front()) ||
        !std::ranges::all_of(name, is_valid_character)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "host name \"{}\" is invalid; use a DNS name or an IPv4 address, without a port", name);
    }
}

void AddHostNodes(const proto::ClusterFile::Host& host, uint32_t base_port, proto::Topology& topology) {
    CheckHostName(host.name());
    if (std::ranges::count(topology.nodes(), host.name(), &Node::host) > 0) {
        throw Error(ErrorCode::kInvalidArgument, "host \"{}\" appears twice; list all its roles in one entry",
                    host.name());
    }
    std::set<int> roles(host.roles().begin(), host.roles().end());
    const auto is_valid_role = [](int role) { return std::ranges::count(kRolesInPortOrder, role) > 0; };
    if (roles.empty() || !std::ranges::all_of(roles, is_valid_role)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the roles of host \"{}\" must be one or more of catalog, object_store, worker, coordinator and "
                    "load_balancer",
                    host.name());
    }
    for (const int role : roles) {
        Node& node = *topology.add_nodes();
        node.set_role(static_cast<Node::Role>(role));
        node.set_name(FormatNodeName(node.role(), host.name()));
        node.set_host(host.name());
        node.set_base_port(base_port +
                           (kPortsPerRole * (std::ranges::find(kRolesInPortOrder, role) - kRolesInPortOrder.begin())));
        if (role == Node::object_store) {
            Node& proxy = *topology.add_nodes() = node;
            proxy.set_role(Node::object_store_proxy);
            proxy.set_name(FormatNodeName(proxy.role(), host.name()));
        }
    }
}

std::set<std::string> ListHosts(const proto::Topology& topology, Node::Role role) {
    std::set<std::string> hosts;
    for (const auto& node : ListNodes(topology, role)) {
        hosts.insert(node.host());
    }
    return hosts;
}

void CheckRoleCounts(const proto::Topology& topology) {
    for (const auto role : {Node::coordinator, Node::worker}) {
        if (ListHosts(topology, role).empty()) {
            throw Error(ErrorCode::kInvalidArgument, "no host has the role {}; add it to at least one",
                        Node::Role_Name(role));
        }
    }
    if (const size_t count = ListHosts(topology, Node::catalog).size(); count != 1 && count != 3) {
        throw Error(ErrorCode::kInvalidArgument, "{} hosts have the role catalog; use 3, or 1 without fault tolerance",
                    count);
    }
}

void CheckObjectStore(const proto::ClusterFile& cluster_file, const proto::Topology& topology) {
    const bool is_external = cluster_file.settings().has_object_store();
    if (is_external != ListHosts(topology, Node::object_store).empty()) {
        throw Error(
            ErrorCode::kInvalidArgument,
            "the cluster file needs either hosts with the role object_store or settings.object_store, and not both");
    }
    const auto& config = cluster_file.settings().object_store();
    if (is_external && (config.endpoints().empty() || config.bucket().empty() || config.access_key_id().empty() ||
                        config.secret_access_key().empty())) {
        throw Error(ErrorCode::kInvalidArgument,
                    "settings.object_store is incomplete; set endpoints, bucket, access_key_id and secret_access_key");
    }
    std::ranges::for_each(config.endpoints(), RequireSecureUrl);
}

void CheckDataIsKept(const proto::Topology& topology, const proto::Topology& previous_topology) {
    const auto previous_members = ListHosts(previous_topology, Node::catalog);
    if (ListHosts(topology, Node::catalog) != previous_members) {
        throw Error(ErrorCode::kInvalidArgument,
                    "the catalog hosts must remain {}; give a replacement machine the same name",
                    absl::StrJoin(previous_members, ", "));
    }
    // etcd's member list and the object store's list of endpoints hold ports.
    const uint32_t port = ListNodes(topology, Node::catalog).front().base_port();
    const uint32_t previous_port = ListNodes(previous_topology, Node::catalog).front().base_port();
    if (port != previous_port) {
        const auto role_index = std::ranges::find(kRolesInPortOrder, Node::catalog) - kRolesInPortOrder.begin();
        throw Error(ErrorCode::kInvalidArgument,
                    "base_port must remain {}; use a new --output-dir for a cluster that has never started",
                    previous_port - (kPortsPerRole * role_index));
    }
    const auto stores = ListHosts(topology, Node::object_store);
    const auto previous_stores = ListHosts(previous_topology, Node::object_store);
    if (!std::ranges::includes(stores, previous_stores) ||
        GetReplicationFactor(stores.size()) != GetReplicationFactor(previous_stores.size())) {
        throw Error(
            ErrorCode::kInvalidArgument,
            "the object_store hosts must remain [{}]; hosts can only be added, and only to a store of 3 or more",
            absl::StrJoin(previous_stores, ", "));
    }
}

}  // namespace

proto::Topology CreateTopology(const proto::ClusterFile& cluster_file, const proto::Topology& previous_topology) {
    if (cluster_file.base_port() > kMaxBasePort) {
        throw Error(ErrorCode::kInvalidArgument, "base_port={} is above the maximum of {}", cluster_file.base_port(),
                    kMaxBasePort);
    }
    std::ranges::for_each(cluster_file.public_names(), CheckHostName);
    proto::Topology topology;
    for (const auto& host : cluster_file.hosts()) {
        AddHostNodes(host, cluster_file.base_port() == 0 ? kDefaultBasePort : cluster_file.base_port(), topology);
    }
    CheckRoleCounts(topology);
    CheckObjectStore(cluster_file, topology);
    if (!previous_topology.nodes().empty()) {
        CheckDataIsKept(topology, previous_topology);
    }
    topology.set_garage_rpc_secret(previous_topology.garage_rpc_secret());
    auto& settings = *topology.mutable_settings();
    *settings.mutable_security() = previous_topology.settings().security();
    settings.MergeFrom(cluster_file.settings());
    if (!settings.has_object_store()) {
        *settings.mutable_object_store() = previous_topology.settings().object_store();
    }
    return topology;
}

}  // namespace splitplan
