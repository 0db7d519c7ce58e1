// Validation of an operator's cluster file and its conversion into a topology.
#pragma once

#include "proto/cluster.pb.h"

namespace splitplan {

/// Takes the secrets from `previous_topology`, which has no nodes for a new deployment. Throws INVALID_ARGUMENT for an
/// invalid file, or a change that would lose the data of `previous_topology`.
proto::Topology CreateTopology(const proto::ClusterFile& cluster_file, const proto::Topology& previous_topology);

}  // namespace splitplan
