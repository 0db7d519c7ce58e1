// Distinguishes a coordinator's own loss of the catalog from an outage that affects every coordinator.
#pragma once

#include "catalog/etcd_client.hpp"
#include "catalog/membership.hpp"
#include "proto/catalog.grpc.pb.h"

namespace splitplan {

/// Compares the catalog access of `client`, which other threads must use several times a second, with that of its
/// peers, and serves their comparisons. See journal/failover.md. Only one thread may call DetectPartition.
class PartitionDetector final : public proto::CatalogProbeService::Service {
public:
    PartitionDetector(const proto::NodeConfig& config, EtcdClient& client, ChannelPool& channels)
        : config_(config), client_(client), channels_(channels) {}

    /// Returns true if, since the last successful call of `client`, one of `coordinators` has read the catalog and this
    /// node then could not. Performs no I/O while calls succeed.
    bool DetectPartition(std::vector<NodeDescription> coordinators);

    grpc::Status ProbeCatalog(grpc::ServerContext* context, const proto::ProbeCatalogRequest* request,
                              proto::ProbeCatalogResponse* response) override;

private:
    using Clock = std::chrono::steady_clock;

    /// Returns nullopt if `peer` does not answer or cannot read the catalog.
    std::optional<Clock::duration> MeasurePeerLatency(const NodeDescription& peer);

    const proto::NodeConfig& config_;
    EtcdClient& client_;
    ChannelPool& channels_;
    Clock::time_point detection_time_ = Clock::time_point::min();
};

}  // namespace splitplan
