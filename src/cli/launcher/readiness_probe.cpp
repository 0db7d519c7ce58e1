#include "cli/launcher/readiness_probe.hpp"

#include <algorithm>
#include <duckdb/main/database.hpp>

#include "base/error.hpp"
#include "catalog/etcd_client.hpp"
#include "cli/catalog_member/member_clients.hpp"
#include "cli/launcher/topology.hpp"
#include "object_store/object_store.hpp"
#include "proto/query.grpc.pb.h"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kCallTimeout{5};

void CheckBucket(const proto::ObjectStoreConfig& config) { CreateS3ObjectStore(config)->ListObjects("readiness", ""); }

}  // namespace

ReadinessProbe::ReadinessProbe(const proto::Topology& topology, const std::string& host)
    : topology_(topology), settings_(GetHostSettings(topology, host)), channels_(settings_.security()) {}

void ReadinessProbe::CheckNode(const proto::Node& node) {
    switch (node.role()) {
        case proto::Node::catalog:
            CheckCatalogMember(node);
            break;
        case proto::Node::worker:
            CheckWorker(node);
            break;
        case proto::Node::coordinator:
        case proto::Node::load_balancer:
            CheckClientEndpoint(node);
            break;
        default:
            CheckObjectStore(node);
    }
}

void ReadinessProbe::CheckStorage() {
    EtcdClient(settings_.catalog(), channels_).GetValue("readiness");
    CheckBucket(settings_.object_store());
}

void ReadinessProbe::CheckObjectStore(const proto::Node& node) const {
    proto::ObjectStoreConfig config = settings_.object_store();
    config.clear_endpoints();
    config.add_endpoints(GetS3Url(node));
    CheckBucket(config);
}

void ReadinessProbe::CheckCatalogMember(const proto::Node& node) {
    const auto phase = FetchMemberState(channels_, GetAddress(node, PortKind::kInternal)).phase();
    if (phase != proto::CatalogMemberState::VOTER) {
        throw Error(ErrorCode::kUnavailable, "phase={}; it needs a quorum of the other members, or all members running",
                    proto::CatalogMemberState::Phase_Name(phase));
    }
    const QuorumClient quorum(channels_, GetAddress(node, PortKind::kClient));
}

void ReadinessProbe::CheckWorker(const proto::Node& node) {
    // The registration of a worker that was killed remains for a few seconds, so it alone proves nothing.
    const std::string address = GetAddress(node, PortKind::kInternal);
    if (!channels_.GetChannel(address)->WaitForConnected(std::chrono::system_clock::now() + kCallTimeout)) {
        throw Error(ErrorCode::kUnavailable, "address {} accepts no connection", address);
    }
    if (!workers_) {
        workers_.emplace(settings_.catalog(), channels_);
    }
    if (std::ranges::count(*workers_->ListNodes(), address, &NodeDescription::address) == 0) {
        throw Error(ErrorCode::kUnavailable, "it has not registered in the catalog");
    }
}

void ReadinessProbe::CheckClientEndpoint(const proto::Node& node) const {
    // A host without a coordinator cannot sign a token. A refusal then shows that a coordinator answered.
    const bool has_token = !settings_.security().token_secret().empty();
    ClusterConnection connection({.endpoints = GetAddress(node, PortKind::kClient),
                                  .token = has_token ? CreateRootToken(topology_) : "none",
                                  .ca_file = settings_.security().ca_file()});
    proto::DescribeDatabaseRequest request;
    request.mutable_session()->set_protocol_version(kProtocolVersion);
    request.mutable_session()->set_duckdb_version(duckdb::DuckDB::LibraryVersion());
    try {
        CallCoordinator(connection, &proto::QueryService::Stub::DescribeDatabase, request, kCallTimeout);
    } catch (const Error& error) {
        if (has_token || error.GetCode() != ErrorCode::kUnauthenticated) {
            throw;
        }
    }
}

}  // namespace splitplan
