// Checks that started nodes serve requests.
#pragma once

#include <string>

#include "proto/cluster.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

/// Each check throws an Error that states what is not ready. Not thread-safe.
class ReadinessProbe {
public:
    ReadinessProbe(const proto::Topology& topology, const std::string& host);

    void CheckNode(const proto::Node& node);
    void CheckCatalogQuorum();
    void CheckBucket() const;

private:
    void CheckCatalogMember(const proto::Node& node);
    void CheckObjectStore(const proto::Node& node) const;
    void CheckWorker(const proto::Node& node);
    void CheckClientEndpoint(const proto::Node& node) const;

    const proto::Topology& topology_;
    proto::NodeConfig settings_;
    ChannelPool channels_;
};

}  // namespace splitplan
