// Extends the listing and cancellation of queries to every coordinator.
#pragma once

#include "catalog/membership.hpp"
#include "coordinator/query_registry.hpp"
#include "proto/query.grpc.pb.h"
#include "rpc/authentication.hpp"

namespace splitplan {

/// Registers this coordinator in the catalog, serves its registry to the others, and calls theirs. Thread-safe.
class QueryRegistryService final : public proto::QueryRegistryService::Service {
public:
    QueryRegistryService(const proto::NodeConfig& config, QueryRegistry& registry, ChannelPool& channels);

    [[nodiscard]] const NodeDirectory& GetCoordinatorDirectory() const { return coordinators_; }

    /// Both skip a coordinator that does not answer, because its clients move their queries to another.
    proto::ListQueriesResponse ListClusterQueries(const Principal& principal);
    proto::CancelQueryResponse CancelClusterQuery(const Principal& principal, const std::string& query_id);

    grpc::Status ListQueries(grpc::ServerContext* context, const proto::QueryRegistryRequest* request,
                             proto::ListQueriesResponse* response) override;
    grpc::Status CancelQuery(grpc::ServerContext* context, const proto::QueryRegistryRequest* request,
                             proto::CancelQueryResponse* response) override;

private:
    using Stub = proto::QueryRegistryService::Stub;

    /// Returns the merged responses of the other coordinators.
    template <typename Response>
    Response CallPeers(grpc::Status (Stub::*method)(grpc::ClientContext*, const proto::QueryRegistryRequest&,
                                                    Response*),
                       const proto::QueryRegistryRequest& request);

    const proto::NodeConfig& config_;
    QueryRegistry& registry_;
    ChannelPool& channels_;
    NodeDirectory coordinators_;
    NodeRegistration registration_;
};

}  // namespace splitplan
