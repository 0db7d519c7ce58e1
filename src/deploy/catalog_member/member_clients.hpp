// Calls to one catalog member. Each is a single attempt with a timeout, and throws UNAVAILABLE.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "proto/catalog_member.pb.h"
#include "proto/etcd_cluster.pb.h"
#include "rpc/channel.hpp"

namespace splitplan {

proto::CatalogMemberState FetchMemberState(ChannelPool& channels, const std::string& supervisor_address);
/// Like FetchMemberState, but the result describes the log of a running member too.
proto::CatalogMemberState FetchMemberLog(ChannelPool& channels, const std::string& supervisor_address);
void StopMember(ChannelPool& channels, const std::string& supervisor_address, uint64_t start_order);
bool IsLeader(ChannelPool& channels, const std::string& client_address);

/// Reads and changes etcd's member list through a member that is part of a quorum.
class QuorumClient {
public:
    /// Throws unless the member at `client_address` serves a linearizable read.
    QuorumClient(ChannelPool& channels, std::string client_address);

    [[nodiscard]] std::optional<etcdserverpb::Member> FindMember(const std::string& peer_url) const;
    void RemoveMember(uint64_t member_id) const;
    /// Fails while another learner exists, so members join one at a time.
    [[nodiscard]] etcdserverpb::MemberAddResponse AddLearner(const std::string& peer_url) const;
    /// Fails until the learner has caught up.
    void PromoteLearner(uint64_t member_id) const;
    /// Fails unless the called member is the leader.
    void TransferLeadership(uint64_t member_id) const;

private:
    ChannelPool& channels_;
    std::string address_;
};

}  // namespace splitplan
