#include "deploy/launcher/readiness_probe.hpp"

#include <duckdb/main/database.hpp>

#include "base/error.hpp"
#include "catalog/etcd_client.hpp"
#include "deploy/catalog_member/member_clients.hpp"
#include "deploy/launcher/topology.hpp"
#include "object_store/object_store.hpp"
#include "proto/catalog.grpc.pb.h"
#include "proto/query.grpc.pb.h"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kProbeTimeout{5};

void ListBucket(const proto::ObjectStoreConfig& config) { CreateS3ObjectStore(config)->ListObjects("readiness", ""); }

void RequireMembership(ChannelPool& channels, const proto::Node& server, const proto::NodeRecord& worker) {
    const std::string address = GetAddress(server, PortKind::kInternal);
    try {
        CallUnaryMethod(channels.GetChannel(address), address, &proto::MembershipService::Stub::ConfirmMembership,
                        worker, kProbeTimeout);
    } catch (const Error& error) {
        // A running node of an earlier release does not implement the call.
        if (error.GetCode() != ErrorCode::kVersionMismatch) {
            throw;
        }
    }
}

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

void ReadinessProbe::CheckCatalogQuorum() { EtcdClient(settings_.catalog(), channels_).GetValue("readiness"); }

void ReadinessProbe::CheckBucket() const { ListBucket(settings_.object_store()); }

void ReadinessProbe::CheckObjectStore(const proto::Node& node) const {
    proto::ObjectStoreConfig config = settings_.object_store();
    config.clear_endpoints();
    config.add_endpoints(GetS3Url(node));
    ListBucket(config);
}

void ReadinessProbe::CheckCatalogMember(const proto::Node& node) {
    const auto phase = FetchMemberState(channels_, GetAddress(node, PortKind::kInternal)).phase();
    if (phase != proto::CatalogMemberState::VOTER) {
        throw Error(ErrorCode::kUnavailable, "phase={}; it needs a quorum of the other members, or all members running",
                    proto::CatalogMemberState::Phase_Name(phase));
    }
    const QuorumClient quorum(channels_, GetCatalogAddress(topology_, node));
}

/// Asks the worker and the coordinators on its host. It does not call the catalog, which all hosts share.
void ReadinessProbe::CheckWorker(const proto::Node& node) {
    proto::NodeRecord record;
    record.set_name(node.name());
    record.set_address(GetAddress(node, PortKind::kInternal));
    RequireMembership(channels_, node, record);
    for (const auto& coordinator : ListNodes(topology_, proto::Node::coordinator)) {
        if (coordinator.host() == node.host()) {
            RequireMembership(channels_, coordinator, record);
        }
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
        CallCoordinator(connection, &proto::QueryService::Stub::DescribeDatabase, request, kProbeTimeout);
    } catch (const Error& error) {
        // A coordinator of an earlier release runs until its host is restarted.
        if (error.GetCode() != ErrorCode::kVersionMismatch &&
            (has_token || error.GetCode() != ErrorCode::kUnauthenticated)) {
            throw;
        }
    }
}

}  // namespace splitplan
