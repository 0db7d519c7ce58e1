#include "deploy/catalog_member/member_clients.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "proto/catalog_member.grpc.pb.h"
#include "proto/etcd.grpc.pb.h"
#include "proto/etcd_cluster.grpc.pb.h"
#include "rpc/unary_call.hpp"

namespace splitplan {
namespace {

using ClusterStub = etcdserverpb::Cluster::Stub;

constexpr std::chrono::seconds kCallTimeout{2};

template <typename Stub, typename Request, typename Response>
Response CallMember(ChannelPool& channels, const std::string& address, UnaryMethod<Stub, Request, Response> method,
                    const Request& request = {}) {
    return CallUnaryMethod(channels.GetChannel(address), address, method, request, kCallTimeout);
}

etcdserverpb::MemberRequest CreateMemberRequest(uint64_t member_id) {
    etcdserverpb::MemberRequest request;
    request.set_id(member_id);
    return request;
}

}  // namespace

proto::CatalogMemberState FetchMemberState(ChannelPool& channels, const std::string& supervisor_address) {
    return CallMember(channels, supervisor_address, &proto::CatalogMemberService::Stub::GetMemberState);
}

proto::CatalogMemberState FetchMemberLog(ChannelPool& channels, const std::string& supervisor_address) {
    proto::GetMemberStateRequest request;
    request.set_reads_log(true);
    return CallMember(channels, supervisor_address, &proto::CatalogMemberService::Stub::GetMemberState, request);
}

void StopMember(ChannelPool& channels, const std::string& supervisor_address, uint64_t start_order) {
    proto::StopMemberRequest request;
    request.set_start_order(start_order);
    CallMember(channels, supervisor_address, &proto::CatalogMemberService::Stub::StopMember, request);
}

bool IsLeader(ChannelPool& channels, const std::string& client_address) {
    const auto status = CallMember(channels, client_address, &etcdserverpb::Maintenance::Stub::Status);
    return status.leader() == status.header().member_id();
}

QuorumClient::QuorumClient(ChannelPool& channels, std::string client_address)
    : channels_(channels), address_(std::move(client_address)) {
    // MemberList reads local state, which is current only after this read.
    etcdserverpb::TxnRequest request;
    request.add_success()->mutable_request_range()->set_key("quorum");
    CallMember(channels_, address_, &etcdserverpb::KV::Stub::Txn, request);
}

std::optional<etcdserverpb::Member> QuorumClient::FindMember(const std::string& peer_url) const {
    const auto response = CallMember(channels_, address_, &ClusterStub::MemberList);
    for (const auto& member : response.members()) {
        if (std::ranges::count(member.peer_urls(), peer_url) > 0) {
            return member;
        }
    }
    return std::nullopt;
}

void QuorumClient::RemoveMember(uint64_t member_id) const {
    CallMember(channels_, address_, &ClusterStub::MemberRemove, CreateMemberRequest(member_id));
}

etcdserverpb::MemberAddResponse QuorumClient::AddLearner(const std::string& peer_url) const {
    // etcd would refuse a second learner too, but its pending proposal could displace the first one's promotion.
    if (std::ranges::any_of(CallMember(channels_, address_, &ClusterStub::MemberList).members(),
                            &etcdserverpb::Member::is_learner)) {
        throw Error(ErrorCode::kUnavailable, "another member is joining");
    }
    etcdserverpb::MemberAddRequest request;
    request.add_peer_urls(peer_url);
    request.set_is_learner(true);
    return CallMember(channels_, address_, &ClusterStub::MemberAdd, request);
}

void QuorumClient::PromoteLearner(uint64_t member_id) const {
    CallMember(channels_, address_, &ClusterStub::MemberPromote, CreateMemberRequest(member_id));
}

void QuorumClient::TransferLeadership(uint64_t member_id) const {
    etcdserverpb::MoveLeaderRequest request;
    request.set_target_id(member_id);
    CallMember(channels_, address_, &etcdserverpb::Maintenance::Stub::MoveLeader, request);
}

}  // namespace splitplan
