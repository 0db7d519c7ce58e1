// Configuration and initialization of Garage, the bundled object store.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deploy/launcher/garage_repair.hpp"
#include "deploy/process.hpp"
#include "proto/cluster.pb.h"

namespace splitplan {

size_t GetReplicationFactor(size_t store_count);

/// Calls GarageNode::CheckRedundancy for the server that was started in `node_directory`, if it has peers.
void CheckObjectStoreRedundancy(const std::filesystem::path& node_directory);

/// Node keys are derived from the RPC secret, so every host knows its peers' ids before they start.
class GarageNode {
public:
    GarageNode(const proto::Topology& topology, const proto::Node& node, std::filesystem::path node_directory);

    /// Writes the configuration and the node key, and returns the server's command.
    [[nodiscard]] Command PrepareServer() const;

    /// Connects the running server to its peers. The topology's first object store also adds new nodes to the layout
    /// and creates the access key and the bucket. Idempotent; throws until the nodes that it needs are running.
    void InitializeServer();

    /// Lists the layout's hosts in the bucket, for the processes whose configuration predates an added host.
    void RegisterEndpoints();

    /// Throws UNAVAILABLE until the initialized server has copied what it lacks from its running peers. A server that
    /// started with an empty disk needs all of its peers.
    void CatchUpWithPeers();
    /// Throws UNAVAILABLE if the server has not caught up with all peers, lacks a block or has no connection to a peer,
    /// or if a peer lacks objects. Continues a catch-up that CatchUpWithPeers left incomplete.
    void CheckRedundancy();

private:
    GarageRepair& GetRepair();
    [[nodiscard]] std::string PreparePreloadVariable() const;
    [[nodiscard]] std::string DeriveKeyPair(const proto::Node& node) const;
    [[nodiscard]] std::string GetNodeId(const proto::Node& node) const;
    [[nodiscard]] std::string GetPeerAddress(const proto::Node& node) const;
    [[nodiscard]] std::vector<std::string> ListOtherPeers() const;
    [[nodiscard]] Command CreateCommand(const std::vector<std::string>& arguments) const;
    nlohmann::json CallAdminApi(const proto::Node& node, const std::string& method,
                                const nlohmann::json& request) const;
    void AdvanceCatchUp();
    void RemoveCatchUpFiles() const;
    void ReconnectPeers(bool adds_inbound_connections);
    void ReconnectAllPeers();
    void UpdateLayout() const;
    [[nodiscard]] bool HasAnyNodeBucket() const;
    void CreateKeyAndBucket() const;

    const proto::Topology& topology_;
    const proto::Node& node_;
    std::filesystem::path directory_;
    std::vector<proto::Node> stores_;
    std::set<std::string> connected_peer_names_;
    std::optional<GarageRepair> repair_;
};

}  // namespace splitplan
