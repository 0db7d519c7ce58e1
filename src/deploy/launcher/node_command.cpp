#include "deploy/launcher/node_command.hpp"

#include <format>

#include "base/file.hpp"
#include "base/json_file.hpp"
#include "deploy/installation.hpp"
#include "deploy/launcher/garage_node.hpp"
#include "deploy/launcher/haproxy_config.hpp"
#include "deploy/launcher/topology.hpp"
#include "proto/catalog_member.pb.h"
#include "rpc/address.hpp"

namespace splitplan {
namespace {

using std::filesystem::path;

Command PrepareSubcommand(std::vector<std::string> arguments, const google::protobuf::Message& config,
                          const path& directory) {
    WriteFileAtomically(directory / "config.json", FormatJson(config));
    arguments.insert(arguments.begin(), GetExecutablePath());
    arguments.insert(arguments.end(), {"--config", directory / "config.json"});
    return {.arguments = std::move(arguments), .environment = {"AWS_EC2_METADATA_DISABLED=true"}};
}

Command PrepareServer(const proto::Topology& topology, const proto::Node& node, const path& directory) {
    proto::NodeConfig config = GetHostSettings(topology, node.host());
    config.set_name(node.name());
    config.set_data_directory(directory / "data");
    config.set_internal_address(GetAddress(node, PortKind::kInternal));
    config.set_metrics_address(GetAddress(node, PortKind::kMetrics));
    if (node.role() == proto::Node::coordinator) {
        config.mutable_coordinator()->set_client_address(GetAddress(node, PortKind::kClient));
        config.mutable_coordinator()->set_health_address(GetAddress(node, PortKind::kHealth));
    } else {
        config.mutable_security()->clear_token_secret();
    }
    CreatePrivateDirectory(config.data_directory());
    return PrepareSubcommand({proto::Node::Role_Name(node.role())}, config, directory);
}

Command PrepareCatalogMember(const proto::Topology& topology, const proto::Node& node, const path& directory) {
    proto::CatalogMemberConfig config;
    config.set_name(node.name());
    config.set_data_directory(directory / "data");
    *config.mutable_security() = topology.settings().security();
    config.mutable_security()->clear_token_secret();
    for (const auto& member_node : ListNodes(topology, proto::Node::catalog)) {
        auto& member = *config.add_members();
        member.set_name(member_node.name());
        member.set_client_address(GetCatalogAddress(topology, member_node));
        member.set_supervisor_address(GetAddress(member_node, PortKind::kInternal));
        // etcd stores peer URLs. The ports of a local cluster can change, so its members use Unix sockets in the
        // working directory, whose names etcd requires to have the form host:port.
        member.set_peer_url(config.security().certificate_file().empty()
                                ? std::format("unix://{}.socket:0", member_node.name())
                                : "https://" + GetAddress(member_node, PortKind::kPeer));
    }
    return PrepareSubcommand({"catalog", "run"}, config, directory);
}

/// `host_names` are those that `config` needs resolved.
Command PrepareHaproxy(const proto::Topology& topology, const std::string& config, const path& directory,
                       const std::vector<std::string>& host_names = {}) {
    const path config_path = directory / "haproxy.cfg";
    WriteFileAtomically(config_path, config);
    Command command = MakeHaproxyCommand(config_path);
    if (!host_names.empty()) {
        command.arguments = {GetExecutablePath(), "load-balancer", "--config", config_path};
        command.arguments.insert(command.arguments.end(), host_names.begin(), host_names.end());
    }
    command.environment = GetHaproxyEnvironment(topology.settings().security());
    return command;
}

std::vector<std::string> ListCoordinatorHostNames(const proto::Topology& topology) {
    std::vector<std::string> host_names;
    for (const auto& coordinator : ListNodes(topology, proto::Node::coordinator)) {
        if (!IsIpAddress(coordinator.host())) {
            host_names.push_back(coordinator.host());
        }
    }
    return host_names;
}

}  // namespace

Command PrepareNode(const proto::Topology& topology, const proto::Node& node, const path& data_directory) {
    const path directory = data_directory / node.name();
    CreatePrivateDirectory(directory);
    switch (node.role()) {
        case proto::Node::catalog:
            return PrepareCatalogMember(topology, node, directory);
        case proto::Node::object_store:
            return GarageNode(topology, node, directory).PrepareServer();
        case proto::Node::object_store_proxy:
            return PrepareHaproxy(topology, FormatObjectStoreProxyConfig(node), directory);
        case proto::Node::load_balancer:
            return PrepareHaproxy(topology, FormatLoadBalancerConfig(topology, node), directory,
                                  ListCoordinatorHostNames(topology));
        default:
            return PrepareServer(topology, node, directory);
    }
}

}  // namespace splitplan
