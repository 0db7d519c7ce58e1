#include "catalog/leader_election.hpp"

namespace splitplan {
namespace {

constexpr std::chrono::seconds kLeaderLeaseTtl(10);

}  // namespace

bool LeaderElection::TryAcquireLeadership() {
    const std::scoped_lock lock(mutex_);
    std::optional<std::string> leader = client_.GetValue(key_);
    if (!leader) {
        lease_ = std::make_unique<RenewedLease>(client_, kLeaderLeaseTtl);
        client_.RunTransaction(EtcdTransaction()
                                   .RequireAbsent({.begin = key_})
                                   .PutValue(key_, std::to_string(lease_->GetId()), lease_->GetId()));
        leader = client_.GetValue(key_);
    }
    return lease_ && leader == std::to_string(lease_->GetId());
}

EtcdTransaction LeaderElection::MakeLeaderTransaction() {
    const std::scoped_lock lock(mutex_);
    return EtcdTransaction().RequireValue(key_, etcdserverpb::Compare::EQUAL, std::to_string(lease_->GetId()));
}

}  // namespace splitplan
