// Starts the nodes of one host.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "deploy/launcher/process_table.hpp"
#include "proto/cluster.pb.h"

namespace splitplan {

struct LaunchOptions {
    std::string host;
    std::chrono::seconds timeout{120};
    std::vector<int> inherited_descriptors;
};

/// Makes `processes` match the nodes that `topology` assigns to the host, and returns when all of them serve requests.
/// Running nodes are left alone. On failure, the nodes that have started keep running.
void LaunchHost(const proto::Topology& topology, ProcessTable& processes, const LaunchOptions& options);

}  // namespace splitplan
