// Addresses and shared settings derived from a cluster's topology.
#pragma once

#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace splitplan {

/// The offset of a port from Node.base_port. Only coordinators have kHealth, and they have no kPeer.
enum class PortKind : uint8_t { kClient = 0, kInternal = 1, kPeer = 2, kHealth = 2, kMetrics = 3 };
inline constexpr uint32_t kPortsPerNode = 4;
inline constexpr const char* kTopologyFileName = "topology.json";

/// Returns a name such as "object-store-SUFFIX".
std::string FormatNodeName(proto::Node::Role role, const std::string& suffix);

std::string GetAddress(const proto::Node& node, PortKind kind);

std::vector<proto::Node> ListNodes(const proto::Topology& topology, proto::Node::Role role);

/// Returns the address of a catalog member's etcd. Without TLS, that is a Unix socket in `settings.data_directory`, if
/// set.
std::string GetCatalogAddress(const proto::Topology& topology, const proto::Node& node);

/// Returns the comma-separated addresses that clients use: the load balancers' or, without any, the coordinators'.
std::string GetClientEndpoint(const proto::Topology& topology);

/// Returns the address of an object store's S3 API. It has no TLS, so it is on loopback.
std::string GetPlaintextS3Address(const proto::Node& node);

/// `node` is an object store or its proxy.
std::string GetS3Url(const proto::Node& node);

/// Returns the shared settings with the catalog and object store endpoints for a node on `host`.
proto::NodeConfig GetHostSettings(const proto::Topology& topology, const std::string& host);

/// Returns a topology without nodes that holds new secrets and the credentials for a bundled object store.
proto::Topology GenerateSecrets();

std::string CreateRootToken(const proto::Topology& topology);

}  // namespace splitplan
