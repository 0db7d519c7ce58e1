// What a coordinator compares with its peers: its access to the catalog, to a core, and to the other roles.
#pragma once

#include "catalog/etcd_client.hpp"
#include "coordinator/health_monitor.hpp"

namespace splitplan {

/// Other threads must use `catalog_client` several times a second. `core_count` is what the process may use.
std::vector<std::unique_ptr<HealthCheck>> CreateHealthChecks(const proto::NodeConfig& config,
                                                             EtcdClient& catalog_client, const NodeDirectory& workers,
                                                             uint32_t core_count);

}  // namespace splitplan
