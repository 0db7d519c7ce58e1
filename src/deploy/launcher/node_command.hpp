// The configuration file and command line of each role.
#pragma once

#include <filesystem>

#include "deploy/process.hpp"
#include "proto/cluster.pb.h"

namespace splitplan {

/// Writes the node's configuration under `data_directory`/NAME and returns the command that runs the node.
Command PrepareNode(const proto::Topology& topology, const proto::Node& node,
                    const std::filesystem::path& data_directory);

}  // namespace splitplan
