#include "deploy/launcher/local_cluster.hpp"

#include <spdlog/spdlog.h>

#include <duckdb/common/file_system.hpp>
#include <duckdb/main/config.hpp>

#include "base/error.hpp"
#include "base/json_file.hpp"
#include "deploy/launcher/haproxy_config.hpp"
#include "deploy/launcher/host_launcher.hpp"
#include "deploy/launcher/port_allocator.hpp"
#include "deploy/launcher/settings_merge.hpp"
#include "deploy/launcher/topology.hpp"
#include "rpc/address.hpp"
#include "worker/worker_resources.hpp"

namespace splitplan {
namespace {

constexpr const char* kHost = "127.0.0.1";
constexpr uint32_t kCatalogMemberCount = 3;
constexpr uint32_t kDefaultWorkerCount = 2;
/// The rest is for the other roles, the page cache and clients.
constexpr uint64_t kWorkerMemoryPercent = 60;

/// Keeps the nodes sorted by role.
void SetNodeCount(proto::Topology& topology, proto::Node::Role role, std::optional<uint32_t> node_count) {
    auto role_nodes = ListNodes(topology, role);
    role_nodes.resize(node_count.value_or(role_nodes.size()));
    auto& nodes = *topology.mutable_nodes();
    google::protobuf::erase_if(nodes, [&](const proto::Node& node) { return node.role() == role; });
    for (size_t index = 0; auto& node : role_nodes) {
        node.set_name(FormatNodeName(role, std::to_string(index++)));
        node.set_role(role);
        node.set_host(kHost);
        nodes.Add(std::move(node));
    }
    std::ranges::stable_sort(nodes, {}, &proto::Node::role);
}

proto::Topology CreateDefaultTopology(bool has_existing_store) {
    proto::Topology topology = GenerateSecrets();
    SetNodeCount(topology, proto::Node::catalog, kCatalogMemberCount);
    SetNodeCount(topology, proto::Node::object_store, has_existing_store ? 0 : 1);
    SetNodeCount(topology, proto::Node::worker, kDefaultWorkerCount);
    SetNodeCount(topology, proto::Node::coordinator, 1);
    return topology;
}

/// Gives `port` to the load balancer or, without one, to the first coordinator. 0 selects a free port.
void SetClientPort(proto::Topology& topology, const ProcessTable& processes, uint32_t port) {
    auto& nodes = *topology.mutable_nodes();
    auto& node = *std::ranges::find(nodes, nodes.rbegin()->role(), &proto::Node::role);
    if (!processes.IsNodeRunning(node.name())) {
        if (!IsLoopbackPortFree(port)) {
            throw Error(ErrorCode::kInvalidArgument, "--port {} is in use; choose another or omit the option", port);
        }
        std::ranges::for_each(nodes, &proto::Node::clear_client_port);
        node.set_client_port(port);
    } else if (port != 0 && GetAddress(node, PortKind::kClient) != std::format("{}:{}", kHost, port)) {
        throw Error(ErrorCode::kInvalidArgument,
                    "--port {} differs from the running cluster's {}; run `cluster down` first", port,
                    GetAddress(node, PortKind::kClient));
    }
}

void AssignPorts(proto::Topology& topology, const ProcessTable& processes, PortAllocator& ports) {
    // Running nodes know each other's ports and hold the reservations.
    const bool can_move_ports = !processes.IsAnyNodeRunning();
    for (auto& node : *topology.mutable_nodes()) {
        if (can_move_ports || node.base_port() == 0) {
            node.set_base_port(ports.ReserveBlock(node.base_port()));
        }
    }
}

void DivideResourcesAmongWorkers(proto::Topology& topology) {
    const size_t worker_count = ListNodes(topology, proto::Node::worker).size();
    const uint64_t memory_bytes = duckdb::DBConfig::GetSystemAvailableMemory(*duckdb::FileSystem::CreateLocal());
    proto::WorkerConfig worker;
    worker.set_thread_count((CountAvailableCores() + worker_count - 1) / worker_count);
    worker.set_memory_limit_bytes(memory_bytes / 100 * kWorkerMemoryPercent / worker_count);
    worker.MergeFrom(topology.settings().worker());
    *topology.mutable_settings()->mutable_worker() = worker;
}

}  // namespace

std::string StartLocalCluster(const LocalClusterOptions& options) {
    ProcessTable processes(options.data_directory);
    const auto topology_path = options.data_directory / kTopologyFileName;
    if (!std::filesystem::exists(topology_path) && !processes.IsEmpty()) {
        throw Error(ErrorCode::kInvalidArgument, "--data-dir \"{}\" belongs to a deployment; use `splitplan deploy up`",
                    options.data_directory.native());
    }
    const bool has_existing_store = !options.settings.object_store().endpoints().empty();
    auto topology = std::filesystem::exists(topology_path) ? ReadJsonFile<proto::Topology>(topology_path)
                                                           : CreateDefaultTopology(has_existing_store);
    if (has_existing_store) {
        if (!ListNodes(topology, proto::Node::object_store).empty()) {
            throw Error(ErrorCode::kInvalidArgument,
                        "--data-dir \"{}\" has its own object store; object_store.endpoints needs a new directory",
                        options.data_directory.native());
        }
        std::ranges::for_each(options.settings.object_store().endpoints(), RequireSecureUrl);
        topology.mutable_settings()->clear_object_store();
    }
    ClearChangedSettings(options.settings_json, *topology.mutable_settings());
    topology.mutable_settings()->MergeFrom(options.settings);
    SetNodeCount(topology, proto::Node::worker, options.worker_count);
    SetNodeCount(topology, proto::Node::coordinator, options.coordinator_count);
    if (options.load_balancer_count) {
        RequireHaproxy();  // No option removes a load balancer from the saved topology.
    }
    SetNodeCount(topology, proto::Node::load_balancer, options.load_balancer_count);
    if (options.client_port) {
        SetClientPort(topology, processes, *options.client_port);
    }
    PortAllocator ports;
    AssignPorts(topology, processes, ports);
    WriteFileAtomically(topology_path, FormatJson(topology));

    DivideResourcesAmongWorkers(topology);
    processes.SetClientAccess(GetClientEndpoint(topology), CreateRootToken(topology));
    const bool was_running = processes.IsAnyNodeRunning();
    if (was_running && processes.HasTcpCatalog()) {
        // The running processes of an earlier release know only these ports.
        spdlog::warn("the catalog accepts any local user until `cluster down` and `cluster up` restart all processes");
        topology.mutable_settings()->clear_data_directory();
    } else {
        topology.mutable_settings()->set_data_directory(processes.GetDataDirectory());
    }
    try {
        LaunchHost(topology, processes, {.host = kHost, .inherited_descriptors = ports.GetDescriptors()});
    } catch (const Error& error) {
        // After a timeout the processes keep running, because `catalog restore` needs them.
        if (!was_running && !error.IsRetryable()) {
            processes.StopAllNodes();
        }
        throw;
    }
    return GetClientEndpoint(topology);
}

}  // namespace splitplan
