#include "coordinator/query_registry_service.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "rpc/status.hpp"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kPeerTimeout{2};

proto::QueryRegistryRequest MakeRegistryRequest(const Principal& principal) {
    proto::QueryRegistryRequest request;
    request.set_user(principal.user);
    request.set_is_admin(principal.role == Role::kAdmin);
    return request;
}

}  // namespace

QueryRegistryService::QueryRegistryService(const proto::NodeConfig& config, QueryRegistry& registry,
                                           ChannelPool& channels)
    : config_(config),
      registry_(registry),
      channels_(channels),
      coordinators_(config.catalog(), channels, NodeRole::kCoordinator),
      registration_(config.catalog(), channels, {.name = config.name(), .address = config.internal_address()},
                    NodeRole::kCoordinator) {}

template <typename Response>
Response QueryRegistryService::CallPeers(grpc::Status (Stub::*method)(grpc::ClientContext*,
                                                                      const proto::QueryRegistryRequest&, Response*),
                                         const proto::QueryRegistryRequest& request) {
    Response merged_response;
    const auto coordinators = coordinators_.ListNodes();
    for (const NodeDescription& peer : *coordinators) {
        if (peer.name == config_.name()) {
            continue;
        }
        try {
            merged_response.MergeFrom(
                CallUnaryMethod(channels_.GetChannel(peer.address), peer.name, method, request, kPeerTimeout));
        } catch (const Error&) {
            spdlog::warn("skipping the queries of coordinator={}, which did not answer", peer.name);
        }
    }
    return merged_response;
}

proto::ListQueriesResponse QueryRegistryService::ListClusterQueries(const Principal& principal) {
    const proto::QueryRegistryRequest request = MakeRegistryRequest(principal);
    proto::ListQueriesResponse response = CallPeers(&Stub::ListQueries, request);
    std::ranges::move(registry_.ListQueries(request), RepeatedPtrFieldBackInserter(response.mutable_queries()));
    return response;
}

proto::CancelQueryResponse QueryRegistryService::CancelClusterQuery(const Principal& principal,
                                                                    const std::string& query_id) {
    CheckQueryId(query_id);
    proto::QueryRegistryRequest request = MakeRegistryRequest(principal);
    request.set_query_id(query_id);
    proto::CancelQueryResponse response = CallPeers(&Stub::CancelQuery, request);
    response.set_was_running(registry_.CancelQuery(request) || response.was_running());
    return response;
}

grpc::Status QueryRegistryService::ListQueries(grpc::ServerContext* context, const proto::QueryRegistryRequest* request,
                                               proto::ListQueriesResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        std::ranges::move(registry_.ListQueries(*request), RepeatedPtrFieldBackInserter(response->mutable_queries()));
    });
}

grpc::Status QueryRegistryService::CancelQuery(grpc::ServerContext* context, const proto::QueryRegistryRequest* request,
                                               proto::CancelQueryResponse* response) {
    return HandleCall([&] {
        AuthenticateNode(*context, config_.security());
        response->set_was_running(registry_.CancelQuery(*request));
    });
}

}  // namespace splitplan
