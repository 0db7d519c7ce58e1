// HAProxy configuration files.
#pragma once

#include <string>
#include <vector>

#include "deploy/process.hpp"
#include "proto/cluster.pb.h"

namespace splitplan {

/// Passes TCP connections to the healthy coordinator that has the fewest. TLS ends at the coordinator.
std::string FormatLoadBalancerConfig(const proto::Topology& topology, const proto::Node& node);

/// Terminates TLS in front of the object store on the same host.
std::string FormatObjectStoreProxyConfig(const proto::Node& node);

Command MakeHaproxyCommand(const std::filesystem::path& config_path);

/// Throws INVALID_ARGUMENT unless HAProxy can be run.
void RequireHaproxy();

/// Returns the environment variables through which the files refer to the paths in `security`.
std::vector<std::string> GetHaproxyEnvironment(const proto::SecurityConfig& security);

}  // namespace splitplan
