// A cluster on several machines: one bundle file per host holds everything that the host needs.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "proto/cluster.pb.h"

namespace splitplan {

/// Writes the bundles, the CA certificate and the root token. Keeps the CA and the secrets of an earlier run in the
/// same `output_directory`. Returns the endpoint for clients.
std::string GenerateDeployment(const proto::ClusterFile& cluster_file, const std::filesystem::path& output_directory);

/// Starts the bundle's missing nodes and waits until they serve requests.
void StartHost(const proto::HostBundle& bundle, const std::filesystem::path& data_directory,
               std::chrono::seconds timeout);

}  // namespace splitplan
