// The command line of an etcd member.
#pragma once

#include <string>
#include <vector>

#include "deploy/process.hpp"
#include "proto/catalog_member.pb.h"

namespace splitplan {

/// Returns nullopt if the member serves its clients on a TCP port.
std::optional<std::filesystem::path> FindClientSocketPath(const proto::CatalogMember& member);

/// `joined_peers` has a NAME=URL entry for each other member of the cluster to join. If it is empty, etcd continues
/// from `etcd_directory`, or creates a cluster of one member if that directory has no log.
Command CreateEtcdCommand(const proto::CatalogMember& member, const proto::SecurityConfig& security,
                          const std::filesystem::path& etcd_directory, std::vector<std::string> joined_peers);

}  // namespace splitplan
